package chaos

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

var edgeLog = rig.EdgeLog

// keptImages is how many old images of each disk there are to go back to.
const keptImages = 4

// diskState is what the faults remember of one disk.
type diskState struct {
	plan    plan.Rank // that it holds
	losses  int       // of its edge log
	madeUp  int       // The edge was last ready after so many.
	readyIn int       // It was last ready in this boot.
	judged  int       // the last start that had a verdict
	written unit.Mark // Its edge log has never reached further.

	asMade      *image // by init
	images      []image
	imageWanted bool
	unnoticed   bool      // It is trusted and has gone back, which only the boot mark shows so far.
	aloneIn     plan.Rank // the last plan that was offered with this node as a new steward's only founder
	cloned      bool
	arbiter     unit.Generation // the latest of which its replica has applied an entry
	asked       asking
}

// image is a disk as it once was.
type image struct {
	*world.Image
	logs     []disk.LogID
	edge     []disk.Frame
	losses   int       // how often its edge log had been lost
	written  unit.Mark // Its edge log reaches no further.
	running  bool      // Its node had not been told to stop.
	lonely   bool      // the cluster had been down to one edge
	insists  bool      // it may hold an order to break whatever the other half has
	attested bool      // an operator has since sworn that its replicas are gone
}

// current reports whether the machine's edge log is still as in the image.
func (t *trial) current(m *world.Machine, im *image) bool {
	return im.losses == t.nodes[m.ID].losses && m.Disk.Unsynced(edgeLog) == 0 &&
		slices.EqualFunc(im.edge, m.Disk.Synced(edgeLog), func(a, b disk.Frame) bool { return slices.Equal(a.Data, b.Data) })
}

// orderImage has a disk copied at the end of its node's next step, when the node has heard of all that is synced.
func (t *trial) orderImage() {
	if m := t.anyMachine(); m.Up() {
		t.nodes[m.ID].imageWanted = true
	} else {
		t.takeImage(m)
	}
}

func (t *trial) takeImage(m *world.Machine) {
	n, im := t.nodes[m.ID], t.imageOf(m)
	if n.imageWanted = false; len(n.images) < keptImages {
		n.images = append(n.images, *im)
	} else {
		n.images[t.rand.IntN(keptImages)] = *im
	}
}

func (t *trial) imageOf(m *world.Machine) *image {
	n := t.nodes[m.ID]
	return &image{
		Image: m.Disk.Image(), logs: m.Disk.Logs(), edge: m.Disk.Synced(edgeLog),
		losses: n.losses, written: n.written, running: m.Up() && !m.Stopping(), lonely: t.lonely, insists: t.Check.Insisting(m),
	}
}

func (t *trial) breakDisk(h world.Health) bool {
	m := t.victim()
	t.Logf("n%d has a disk that saves nothing", m.ID)
	t.saw(diskStalled)
	m.Disk.SetHealth(h)
	t.later(t.spell(), func() {
		t.Logf("n%d has a sound disk", m.ID)
		m.Disk.SetHealth(world.Healthy)
	})
	return true
}

func (t *trial) corrupt() bool {
	m := t.victim()
	logs := m.Disk.Logs()
	if len(logs) == 0 || !t.mayLoseDisks(m) {
		return false
	}
	t.takeDown(m, t.spell())
	for range 1 + t.rand.IntN(2) {
		t.corruptLog(m, pick(t.rand, logs...))
	}
	return true
}

func (t *trial) corruptLog(m *world.Machine, log disk.LogID) {
	t.Logf("n%d has %s corrupted", m.ID, world.LogName(log))
	t.lose(m, []disk.LogID{log}, nil)
	m.Disk.Corrupt(log)
}

func (t *trial) wipe() bool {
	m := t.victim()
	if !t.mayLoseDisks(m) {
		return false
	}
	t.takeDown(m, t.spell())
	t.wipeDisk(m)
	return true
}

func (t *trial) wipeDisk(m *world.Machine) {
	t.Logf("n%d is wiped", m.ID)
	t.lose(m, append(m.Disk.Logs(), edgeLog), nil)
	m.Disk.Wipe()
}

func (t *trial) withImage() (*world.Machine, *image) {
	m := t.victim()
	if images := t.nodes[m.ID].images; len(images) > 0 {
		return m, new(pick(t.rand, images...))
	}
	return m, nil
}

func (t *trial) restoreCopy() bool {
	m, im := t.withImage()
	return im != nil && t.copyBack(m, im, t.spell())
}

func (t *trial) copyBack(m *world.Machine, im *image, down time.Duration) bool {
	if im.Founder() || !t.mayLoseDisks(m) {
		return false
	}
	t.takeDown(m, down)
	t.Logf("n%d gets an old copy of its disk", m.ID)
	t.lose(m, append(m.Disk.Logs(), edgeLog), nil)
	t.bringOrders(m, im)
	if im.running && !m.Booted() && t.chance(0.5) {
		m.Disk.Overwrite(im.Image)
	} else {
		m.Disk.Restore(im.Image)
	}
	return true
}

// touchedBy lists the logs, other than the edge's own, that putting an image in place may make old.
func (t *trial) touchedBy(m *world.Machine, im *image) []disk.LogID {
	logs := slices.Concat(im.logs, m.Disk.Logs())
	for s, st := range t.Plan().Stewards {
		if slices.Contains(st.Founders, m.ID) { // it may found the steward again
			logs = append(logs, disk.LogID{Kind: disk.Replica, N: uint32(s)})
		}
	}
	return slices.DeleteFunc(logs, func(l disk.LogID) bool { return l == edgeLog })
}

func (t *trial) rollBack() bool {
	m, im := t.withImage()
	return im != nil && t.rollBackTo(m, im, t.spell())
}

func (t *trial) rollBackTo(m *world.Machine, im *image, down time.Duration) bool {
	if !t.mayPutBackReplicas(m, im) {
		return false
	}
	return t.putBack(m, im, down, false)
}

// putBack reverts a disk in place, across a reboot if the assumptions allow that. In a lull, every node is sure to answer its start.
func (t *trial) putBack(m *world.Machine, im *image, down time.Duration, inLull bool) bool {
	lost := t.touchedBy(m, im)
	if !t.current(m, im) {
		lost = append(lost, edgeLog)
	}
	if !t.caughtAfterReboot(m, lost, im.written, inLull) {
		if !t.marked(m, im) {
			return false
		}
		t.nodes[m.ID].unnoticed = true
	}
	t.end(m, t.chance(0.7) && t.mayReboot(m))
	t.Logf("n%d has its disk put back in place", m.ID)
	t.lose(m, lost, im)
	m.Disk.RollBack(im.Image)
	t.bringOrders(m, im)
	t.startAfter(m, down)
	return true
}

// zeroTail has the end of a log read back as zeros, often after a spell in which nobody heard the edge.
func (t *trial) zeroTail() bool {
	m, unheard := t.target(), t.between(10*time.Millisecond, time.Second)
	if t.chance(0.6) {
		t.later(unheard+pick(t.rand, 0, t.spell()), t.isolate(m.ID))
	}
	t.later(unheard, func() {
		logs := append(slices.DeleteFunc(m.Disk.Logs(), func(l disk.LogID) bool { return l.Kind != disk.Replica }), edgeLog, edgeLog)
		log, im := pick(t.rand, logs...), t.imageOf(m)
		if !t.mayLoseDisks(m) || log != edgeLog && !t.mayPutBackReplicas(m, im) {
			return
		}
		t.end(m, false)
		if t.startAfter(m, t.moment()); !t.caughtAfterReboot(m, []disk.LogID{log}, im.written, false) {
			if !t.marked(m, im) {
				return
			}
			t.nodes[m.ID].unnoticed = true
		} else if t.chance(0.7) && t.mayReboot(m) {
			m.PowerOff()
		}
		if zeroed := m.Disk.ZeroTail(log, 1+t.rand.IntN(8)); zeroed > 0 {
			t.Logf("n%d reads the last %d frames of %s as zeros", m.ID, zeroed, world.LogName(log))
			t.lose(m, []disk.LogID{log}, im)
		}
	})
	return true
}

// replaceDeadDisk has a disk die under a running process, which an operator then stops to put in a new one.
func (t *trial) replaceDeadDisk() bool {
	m := t.victim()
	t.Logf("n%d has a disk that saves nothing", m.ID)
	m.Disk.SetHealth(world.Full)
	t.later(t.spell(), func() {
		t.stopThen(m, func() {
			if t.chance(0.5) && t.mayReboot(m) {
				m.PowerOff()
			}
			if m.Disk.SetHealth(world.Healthy); t.chance(0.8) && t.mayLoseDisks(m) {
				t.wipeDisk(m)
			}
		})
	})
	return true
}

// lose notes that logs of a machine that is down are gone, or as in an image that it will take for current.
func (t *trial) lose(m *world.Machine, logs []disk.LogID, inPlace *image) {
	t.lostData = true
	t.custody.harm(m.ID)
	t.sawIf(inPlace == nil, diskLost)
	t.sawIf(inPlace != nil, diskPutBack)
	if slices.Contains(logs, planLog) {
		t.nodes[m.ID].plan = plan.Rank{}
		t.LostPlan(m) // The boot mark proves nothing without the plan, but the other two proofs stand.
	}
	if slices.Contains(logs, edgeLog) {
		t.Check.Excuse(m.ID)
		t.nodes[m.ID].losses++
	}
	for _, s := range replicasIn(logs) {
		v := t.Check.Ledger(s)
		stillCloned := t.harmed[replica{s, m.ID}].rolledBack && t.runsTwice(m.ID) // This loss does nothing to the other machine.
		h := harm{generation: v.Generation, index: v.Applied, rolledBack: inPlace != nil || stillCloned}
		t.harmed[replica{s, m.ID}], t.emptied[replica{s, m.ID}] = h, true
	}
}

// watchDisk follows a node's edge log, and sees when it has noticed a rollback.
func (t *trial) watchDisk(m *world.Machine) {
	n, e := t.nodes[m.ID], t.Check.Edge(m.ID)
	n.plan = t.Node(m.ID).Plan().Rank()
	for _, half := range t.Halves(m.ID) {
		t.nodes[half.ID].written = later(t.nodes[half.ID].written, e.Written)
	}
	if n.judged != m.Starts && e.Verdict != view.Undecided {
		n.judged = m.Starts
		t.counts[proofPrefix+string(e.Verdict)]++
	}
	if e.Ready || e.Pair != nil && e.Pair.Paired {
		n.madeUp, n.readyIn, n.unnoticed = n.losses, m.Boots, n.unnoticed && !t.hasMadeUp(m)
	}
	if n.imageWanted {
		t.takeImage(m)
	}
}

// hasMadeUp reports whether all of a node's replicas have got over their losses.
func (t *trial) hasMadeUp(m *world.Machine) bool {
	for r := range t.harmed {
		if r.node == m.ID {
			return false
		}
	}
	return true
}
