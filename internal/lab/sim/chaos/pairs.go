package chaos

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// Some seeds give a few edges standbys. Every other fault then strikes either half, and the plots here strike beside those.
// A takeover needs a pair and a home that are both in order, so the seeds with the focus couples have few other faults.

const (
	takeovers       = "takeovers by a standby"
	partnersGivenUp = "halves of a pair given up"
)

// HasPairs reports whether a seed is one of those.
func HasPairs(seed uint64) bool { return seed%4 == 3 && !drawFocus(randOf(seed)).longTerms() }

var pairPlots = []fault{
	{"death of a pair's leader", 4, trusted, (*trial).killLeader},
	{"pause of one half in mid-step", 3, trusted, (*trial).pauseHalf},
	{"leader that runs ahead", 3, trusted, (*trial).runAhead},
	{"cut between the halves", 3, trusted, (*trial).cutBetweenHalves},
	{"site cut off", 2, trusted, (*trial).cutSiteOff},
	{"site that loses power", 1, trusted, (*trial).blackSiteOut},
	{"hand-over", 2, trusted, (*trial).handOver},
	{"standby added or removed", 1, trusted, func(t *trial) bool { return t.applyEdit(t.toggleStandby) }},
	{"reboot of a half that is cut off", 1, trusted, (*trial).rebootApart},
	{"lost disks of both halves", 1, 0, (*trial).wipeSite},
	{"one half put back", 1, 0, (*trial).putHalfBack},
	{"lost disk of one half", 2, 0, (*trial).wipeHalf},
	{"takeover that is forgotten", 2, 0, (*trial).forgetTakeover},
	{"leader that dies alone", 1, 0, (*trial).dieAlone},
	{"replaced leader that runs on", 2, 0, (*trial).outliveLeader},
	{"replaced standby that runs on", 1, 0, (*trial).outliveStandby},
}

func (t *trial) drawStandbys(net *topology.Topology) {
	for i := range net.Edges[:min(len(net.Edges), 3)] {
		if i == 0 || t.chance(0.3) {
			net.Edges[i].Standby = &topology.Edge{ID: t.name("standby")}
		}
	}
}

func (t *trial) toggleStandby(net *topology.Topology) {
	e := t.hotEdge(net)
	switch draining, has := t.Plan().Partner(t.hot); {
	case e.Standby != nil:
		e.Standby = nil
	case has:
		e.Standby = &topology.Edge{ID: t.Plan().Nodes[draining].Name}
	case len(t.Machines) < maxMachines:
		e.Standby = &topology.Edge{ID: t.name("standby")}
	}
}

func (t *trial) startPairPlots() {
	var mix []fault
	for _, f := range pairPlots {
		if t.focus != trusted || f.focus == trusted {
			mix = append(mix, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	t.every(t.millis(150, 400, 1000), &t.calm, func() {
		if v := t.Check.View(t.Serving(t.hot)).Pair; v != nil && v.Paired || t.chance(0.15) {
			t.inflict(pick(t.rand, mix...))
		}
	})
	if !t.beginsGrown() { // It is refused until the upgrade is finished.
		t.every(time.Second, &t.calm, func() {
			if !t.isPaired(t.hot) {
				t.applyEdit(t.toggleStandby)
			}
		})
	}
	if t.chance(0.5) {
		t.every(time.Second, &t.calm, t.retireDrained)
	}
}

func (t *trial) edgeOf(m *world.Machine) unit.NodeID { return t.Plan().EdgeOf(m.ID) }

func (t *trial) backupIDs(m *world.Machine) []unit.NodeID { return t.Plan().Nodes[t.edgeOf(m)].Backups }

func (t *trial) isPaired(id unit.NodeID) bool { return len(t.Halves(id)) > 1 }

// half returns a machine of a node's edge, which is mostly the one that leads.
func (t *trial) half(id unit.NodeID) *world.Machine {
	if !t.isPaired(id) {
		return t.Machines[id]
	}
	return pick(t.rand, t.Serving(id), pick(t.rand, t.Halves(id)...))
}

// rememberAt has the clients of a machine come back to a request, at either half.
func (t *trial) rememberAt(m *world.Machine, r request) {
	t.states[m].remember(r)
	for _, half := range t.Halves(m.ID) {
		if half.ID != m.ID {
			t.states[half].remember(r)
		}
	}
}

// noteHangUp sees a half being told that its other half has gone, although that runs. The news is a fault's, which has delayed it.
// The two must then part, and their order is demanded again once they have paired.
func (t *trial) noteHangUp(m *world.Machine, from unit.NodeID, message wire.Message) {
	if _, is := message.(*wire.HungUp); !is {
		return
	}
	if other, paired := t.Plan().Partner(m.ID); paired && other == from && t.Machines[from].Up() {
		t.nodes[m.ID].hungUpAt, t.nodes[from].hungUpAt = t.Now(), t.Now()
	}
}

// An edge's site is its one machine, or both halves.

func (t *trial) mayRebootSite(id unit.NodeID) bool {
	return !slices.ContainsFunc(t.Halves(id), func(m *world.Machine) bool { return !t.mayReboot(m) })
}

func (t *trial) atSite(id unit.NodeID, do func(*world.Machine)) {
	for _, m := range t.Halves(id) {
		do(m)
	}
}

func (t *trial) endSite(id unit.NodeID)      { t.atSite(id, func(m *world.Machine) { t.end(m, true) }) }
func (t *trial) powerSiteOff(id unit.NodeID) { t.atSite(id, (*world.Machine).PowerOff) }
func (t *trial) startSite(id unit.NodeID)    { t.atSite(id, t.StartOn) }

func (t *trial) startSiteAfter(id unit.NodeID, d time.Duration) {
	t.atSite(id, func(m *world.Machine) { t.startAfter(m, d) })
}

// hotPair returns the machines of the busiest edge, if that has two.
func (t *trial) hotPair() (leader, other *world.Machine, paired bool) { return t.pairOf(t.hot) }

func (t *trial) pairOf(edge unit.NodeID) (leader, other *world.Machine, paired bool) {
	halves := t.Halves(edge)
	if leader, other = halves[0], halves[len(halves)-1]; t.Serving(edge) == other {
		leader, other = other, leader
	}
	return leader, other, leader != other
}

// killLeader often strikes again in the middle of the takeover.
func (t *trial) killLeader() bool {
	leader, other, paired := t.hotPair()
	if !paired {
		return false
	}
	if t.takeDown(leader, pick(t.rand, t.moment(), t.spell())); t.chance(0.3) {
		t.later(t.between(time.Millisecond, time.Second), func() { t.takeDown(other, t.moment()) })
	}
	t.later(t.between(50*time.Millisecond, time.Second), func() { t.audit(other) })
	return true
}

// runAhead holds a standby back for less time than its leader waits for it. The leader writes releases meanwhile, which
// would leave it slack to hand back, and then fails with many frames that only its own disk has.
func (t *trial) runAhead() bool {
	leader, other, paired := t.hotPair()
	if !paired || other.Disk.Health() != world.Healthy {
		return false
	}
	behind := t.between(20*time.Millisecond, 350*time.Millisecond)
	if t.chance(0.5) {
		t.saw(partitioned)
		t.later(behind+t.moment(), t.Cut([]unit.NodeID{leader.ID}, []unit.NodeID{other.ID}))
	} else {
		t.saw(diskStalled)
		other.Disk.SetHealth(pick(t.rand, world.Stalled, world.Full))
		t.later(behind+t.moment(), func() {
			if t.chance(0.5) {
				t.takeDown(other, t.moment())
			}
			other.Disk.SetHealth(world.Healthy)
		})
	}
	for _, r := range t.states[leader].recent {
		t.later(t.between(time.Microsecond, behind), func() { t.AskOn(leader, request{Op: call.Release, ID: r.ID}, nil) })
	}
	t.later(behind, func() {
		if !t.chance(0.2) || !t.stopThen(leader, func() {}) {
			t.takeDown(leader, pick(t.rand, t.moment(), t.spell()))
		}
	})
	t.later(behind+time.Second, func() { t.audit(other) })
	return true
}

func (t *trial) pauseHalf() bool {
	m := t.half(t.hot)
	return t.isPaired(m.ID) && t.trapOn(m, func(m *world.Machine) { t.pauseFor(m, t.between(200*time.Millisecond, 2*time.Second)) })
}

func (t *trial) cutBetweenHalves() bool {
	leader, other, paired := t.hotPair()
	if !paired {
		return false
	}
	t.saw(partitioned)
	ends := []unit.NodeID{leader.ID, other.ID}
	for _, from := range pick(t.rand, []int{0}, []int{1}, []int{0, 1}) {
		t.later(t.between(200*time.Millisecond, 4*time.Second), t.Cut(ends[from:from+1], ends[1-from:2-from]))
	}
	return true
}

// cutSiteOff often has one half crash meanwhile, with a frame that only the other has.
func (t *trial) cutSiteOff() bool {
	leader, other, paired := t.hotPair()
	if !paired {
		return false
	}
	lasts := t.between(500*time.Millisecond, 5*time.Second)
	t.later(lasts, t.isolate(leader.ID, other.ID))
	if t.chance(0.7) {
		t.later(t.between(time.Millisecond, lasts), func() {
			t.admitLittle(t.edgeOf(leader))
			t.takeDown(pick(t.rand, leader, leader, other), t.moment())
		})
	}
	return true
}

func (t *trial) blackSiteOut() bool {
	if !t.isPaired(t.hot) {
		return false
	}
	for _, m := range t.Halves(t.hot) {
		t.end(m, t.mayReboot(m))
		t.startAfter(m, t.between(time.Millisecond, 2*time.Second))
	}
	return true
}

// rebootApart reboots one half or both where neither reaches anybody, often just as they pair or part. Only a leader that home lists alone may then answer.
func (t *trial) rebootApart() bool {
	leader, other, paired := t.hotPair()
	if !paired {
		return false
	}
	away := t.between(100*time.Millisecond, time.Second)
	if t.chance(0.7) {
		t.takeDown(other, away)
	}
	t.later(pick(t.rand, t.between(time.Millisecond, away), away+t.between(time.Millisecond, 1500*time.Millisecond)), func() {
		t.saw(partitioned)
		for _, m := range pick(t.rand, []*world.Machine{leader}, []*world.Machine{other}, []*world.Machine{leader, other}) {
			t.later(t.between(aloneWithin, 2*aloneWithin), t.isolate(m.ID))
			t.end(m, t.mayReboot(m))
			t.startAfter(m, t.moment())
		}
	})
	return true
}

func (t *trial) handOver() bool {
	leader, other, paired := t.hotPair()
	if paired && t.chance(0.2) {
		t.later(t.between(100*time.Microsecond, 100*time.Millisecond), func() { t.stopThen(other, func() {}) })
	}
	return paired && t.stopThen(leader, func() {})
}

func (t *trial) wipeHalf() bool { return t.isPaired(t.hot) && t.wipeBriefly(t.half(t.hot)) }

func (t *trial) wipeSite() bool {
	leader, other, paired := t.hotPair()
	if paired && t.wipeBriefly(leader) {
		t.later(t.between(100*time.Microsecond, time.Second), func() { t.wipeBriefly(other) })
		return true
	}
	return false
}

// putHalfBack gives one half its disk of a moment ago, and often kills the other before that can have refilled it.
func (t *trial) putHalfBack() bool {
	m := t.half(t.hot)
	if !t.isPaired(m.ID) {
		return false
	}
	im := t.imageOf(m)
	t.later(t.between(10*time.Millisecond, 2*time.Second), func() {
		if t.rollBackTo(m, im, t.moment()) && t.chance(0.5) {
			t.later(t.moment(), func() { t.takeDown(t.half(m.ID), t.moment()) })
		}
	})
	return true
}

// bringOrders notes what a machine is told to do by the image that it gets.
func (t *trial) bringOrders(m *world.Machine, im *image) {
	if im.insists {
		t.Check.Insists(m)
	}
}

func (t *trial) wipeBriefly(m *world.Machine) bool {
	if !t.mayLoseDisks(m) {
		return false
	}
	t.takeDown(m, t.moment())
	t.wipeDisk(m)
	return true
}

// forgetTakeover lets a leader hear nothing while its standby takes over. The standby or their home then loses what it knew of that,
// and the old leader comes back to just the one that has.
func (t *trial) forgetTakeover() bool {
	leader, other, paired := t.hotPair()
	if !paired {
		return false
	}
	t.saw(partitioned)
	leader.Shuns = t.Others(leader.ID)
	t.later(t.between(700*time.Millisecond, 1500*time.Millisecond), func() {
		if t.chance(0.6) {
			t.wipeBriefly(other)
			leader.Shuns = t.Others(leader.ID, other.ID)
		} else {
			t.refoundStewardsOf(t.edgeOf(leader))
			leader.Shuns = append([]unit.NodeID{other.ID}, t.backupIDs(leader)...)
		}
		t.later(t.between(500*time.Millisecond, 3*time.Second), func() { leader.Shuns = nil })
	})
	return true
}

// dieAlone has a leader go on without its standby and then die, until an operator may give it up.
func (t *trial) dieAlone() bool {
	leader, other, paired := t.hotPair()
	alone := t.between(300*time.Millisecond, time.Second)
	if !paired || !t.pauseFor(other, alone) {
		return false
	}
	t.later(alone, func() { t.takeDown(leader, t.between(time.Second, 4*time.Second)) })
	t.later(alone+time.Second, func() { t.giveUp(other, leader.ID) })
	return true
}

// giveUpHalf has an operator read what one half shows, power the other off, and give it up.
// The order may come late, and the other half may have been started again by then.
func (t *trial) giveUpHalf(m, other *world.Machine) {
	shown := t.Check.View(m)
	if !slices.Contains(shown.Awaited, other.ID) || !t.mayReboot(other) || m.Replaced() {
		return
	}
	basis := shown.Pair.Newest
	other.PowerOff()
	t.startAfter(other, t.spell())
	t.later(pick(t.rand, 0, 0, t.between(time.Millisecond, 2*time.Second)), func() {
		m.Do(func() {
			if err := rig.NodeOn(m).GiveUpHalf(basis); err == nil {
				t.Logf("an operator has %v give up its other half, after run %d", m, basis)
				t.Check.GivesUp(m, basis)
				t.counts[partnersGivenUp]++
			}
		})
	})
}

// takeTurns has the leader of a pair that is in order fail several times under load, each time as soon as the two are paired again.
// The other half must take over with no command and no break. Among other faults, a pair is seldom whole for long enough.
func (t *trial) takeTurns() {
	const eager = 5 * time.Millisecond
	i := slices.IndexFunc(t.Active(), t.Plan().WantsPair)
	if i < 0 {
		return
	}
	edge, breaks := t.Active()[i], t.Check.Counts.Breaks
	t.unaided, t.quiet = true, false
	defer func() { t.unaided, t.quiet = false, true }()
	t.startClients()
	for range 2 + t.rand.IntN(3) {
		t.hot = edge
		t.Run(t.between(time.Millisecond, 300*time.Millisecond))
		leader, other, _ := t.pairOf(edge)
		if t.Check.Violation() != nil || !t.homeOutlives(leader) || !t.InOrder(leader.ID) || !t.InOrder(other.ID) {
			break
		}
		starts, mend := leader.Starts, t.failLeader(leader)
		leads := func(m *world.Machine) bool { v := t.Check.View(m).Pair; return v != nil && v.Leads }
		served := func() bool { return leads(other) || leader.Starts > starts && leads(leader) } // An earlier fault may have a start pending.
		if !t.Await(bareMajorityPatience, eager, served) {
			t.Check.Fail(check.Stuck, "%v has not taken over: it waits for %s", other, t.Waiting(other.ID))
		}
		t.audit(other)
		t.Run(t.between(time.Millisecond, 200*time.Millisecond))
		mend()
		t.await(patience, "the pair", func() string {
			if !leader.Up() {
				t.StartOn(leader)
			}
			return cmp.Or(t.stopUnderWay(), t.Disorder(), t.Weakness())
		})
	}
	t.quiet = true
	if t.awaitOrder(); t.Check.Counts.Breaks > breaks {
		t.Check.Fail(check.NeedlessBreak, "the leaders of n%d have failed one at a time, and that has cost a break", edge)
	}
}

// homeOutlives reports whether the home of a machine's edge has a majority without that machine.
func (t *trial) homeOutlives(m *world.Machine) bool {
	home, has := t.Plan().Home(t.edgeOf(m))
	return has && (len(t.voters(home)) >= 3 || !slices.Contains(t.voters(home), m.ID))
}

// failLeader returns how to end its fault. The process may then have to be started.
func (t *trial) failLeader(m *world.Machine) (mend func()) {
	kind := pick(t.rand, "crashes", "loses power", "is paused", "is cut off", "stops", "loses its disk")
	t.Logf("FAULT the leader %v %s", m, kind)
	switch kind {
	case "is paused":
		m.Pause()
		return m.Resume
	case "is cut off":
		return t.isolate(m.ID)
	case "stops":
		m.Stop(nil)
	default:
		if t.end(m, kind != "crashes"); kind == "loses its disk" && !t.isMember(m.ID) && t.mayLoseDisks(m) {
			t.wipeDisk(m)
		}
	}
	return func() {}
}

// replaceHalf gives one half of a pair that is in order an empty disk on a new machine. That must cost no break, and need no command.
func (t *trial) replaceHalf(old *world.Machine) {
	breaks := t.Check.Counts.Breaks
	if !t.Plan().WantsPair(old.ID) || t.isMember(old.ID) || !t.mayReboot(old) || !t.replace(old, nil) {
		return
	}
	t.Logf("FAULT %v is replaced", old)
	old.PowerOff()
	t.StartOn(t.Machines[old.ID])
	t.awaitOrder()
	if t.audit(t.Serving(old.ID)); t.Check.Counts.Breaks > breaks {
		t.Check.Fail(check.NeedlessBreak, "one half of a pair was replaced, and that has cost a break")
	}
}

// rebootHalfCutOff is rebootAlone for a pair that is in order. The half must not go on alone.
func (t *trial) rebootHalfCutOff(m *world.Machine) {
	t.Logf("FAULT %v loses power while it is cut off", m)
	heal := t.isolate(m.ID)
	m.PowerOff()
	t.StartOn(m)
	t.Run(aloneWithin)
	if a := t.answerTo(m, request{Op: call.Release, ID: t.name("id")}); a.Outcome != call.NotLeader && a.Outcome != call.Unavailable {
		t.Check.Fail(check.Usurper, "%v is paired, has rebooted cut off, and answers %+v", m, *a)
	}
	heal()
	t.awaitOrder()
}

func (c *custody) syncedOwn(m *world.Machine, added []disk.Frame) {
	for _, stored := range added {
		f := c.of(m.ID).of(stored)
		f.syncedOn = append(f.syncedOn, m.ID)
	}
}

// checkMirrored holds a paired leader's synced position to the disks. All that leaves the leader waits for that position.
func (c *custody) checkMirrored(m *world.Machine, shown *view.Edge) {
	e := c.of(m.ID)
	switch {
	case shown.Verdict == view.Undecided, shown.Written.Number < e.pairedTo.Number:
		return
	case shown.Pair == nil || !shown.Pair.Paired:
		e.pairedTo = unit.Mark{}
		return
	}
	if e.pairedTo = shown.Saved; !check.HasSaved(shown) {
		return
	}
	e.witness = witness{on: m, starts: m.Starts, confirmed: shown.Saved, saw: e.witness.saw}
	for _, stored := range slices.Backward(m.Disk.Synced(edgeLog)) {
		if f := e.of(stored); shown.Saved == shown.Saved.At(f.position()) {
			if !slices.ContainsFunc(f.syncedOn, func(id unit.NodeID) bool { return id != m.ID }) {
				c.cluster.Check.Fail(check.Unmirrored, "%v is paired and has confirmed %+v, which no other disk has had", m, shown.Saved)
			}
			return
		}
	}
}

func (t *trial) heardOtherHalf(m *world.Machine, said *wire.Mirrored) {
	if s := t.custody.starts[m]; s != nil && said.Heard != 0 {
		s.answeredAt, s.toldOf = t.Now(), later(s.toldOf, said.End)
	}
	if said.PutBack != nil && !t.custody.of(m.ID).witness.sawGoBack(m, t.Check.View(m), said) { // It is the operator's word, passed on.
		t.Check.Insists(m)
	}
}

// witness is the process that has last led an edge while that was paired.
type witness struct {
	on        *world.Machine
	starts    int
	confirmed unit.Mark
	saw       wire.Shift // This shift of the other half has shown it less than that.
}

// sawGoBack reports whether that process is still in its run, and is shown that the other half's disk has gone back without its own.
func (w *witness) sawGoBack(m *world.Machine, shown *view.Edge, said *wire.Mirrored) bool {
	if w.on != m || w.starts != m.Starts || shown.Verdict == view.Undecided || shown.Written.Run != w.confirmed.Run {
		return false
	}
	if said.End != (unit.Mark{}) && said.End.In(said.End.Run) < w.confirmed.In(w.confirmed.Run) {
		w.saw = said.Shift
	}
	return w.saw == said.Shift
}

// firstWord is a half's first answer to a start that has its number. What a superseded leader adds to that half's log
// afterwards is tail, which a sealed backup would have refused.
type firstWord struct {
	seal
	run unit.RunNumber
}

func (c *custody) answeredOtherHalf(half *world.Machine, said *wire.Mirrored) {
	partner, paired := c.cluster.Plan().Partner(half.ID)
	if !paired || said.Heard == 0 {
		return
	}
	for m, s := range c.starts {
		if m.ID != partner || !m.Up() {
			continue
		}
		if run := c.cluster.Check.View(m).Run; run != s.numbered.run {
			s.numbered = firstWord{seal{processOn(half), c.of(half.ID).ownLog(half)}, run}
		}
	}
}

// checkOtherHalf fails a break that passes over a better log on the other half's disk. If that half is silent, it fails
// one that undoes what a paired leader has confirmed.
func (c *custody) checkOtherHalf(s *start, shown *view.Edge) {
	const silentAfter = 300 * time.Millisecond
	e := c.of(s.on.ID)
	inReach := s.answeredAt != 0 && c.cluster.Now()-s.answeredAt < silentAfter && rig.NodeOn(s.on).Plan().Allows(plan.MendedFeatures)
	wasPaired := !c.checkedInSince(s.on.ID, e.pairedTo.Number) // A later run is unpaired, though the old leader may have stepped on after it.
	for _, other := range c.cluster.Halves(s.on.ID) {
		has := e.ownLog(other)
		answers := !slices.Contains(s.harmed, other.ID) && !c.cluster.Check.Insisting(s.on)
		first := s.numbered
		isTail := first.run == shown.Run && first.by == processOn(other) && later(first.end, s.toldOf).Compare(shown.From) <= 0
		if other.ID != s.on.ID && answers && has.Compare(shown.From) > 0 && has.Number < shown.Run && (inReach && !isTail || wasPaired && has.Compare(e.pairedTo) <= 0) {
			c.cluster.Check.Fail(check.WorseLog, "%v starts from %+v, though its other half %v has %+v", s.on, shown.From, other, has)
		}
	}
}

// checkedInSince reports whether the home of a node's edge has checked in a later run.
func (c *custody) checkedInSince(id unit.NodeID, run unit.RunNumber) bool {
	p := c.cluster.Plan()
	home, has := p.Home(p.EdgeOf(id))
	return has && slices.ContainsFunc(c.cluster.Check.Ledger(home).Edges, func(s view.Standing) bool { return s.Node == p.EdgeOf(id) && s.Heard.Number > run })
}
