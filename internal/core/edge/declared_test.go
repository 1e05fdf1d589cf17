package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// images is a snapshot of some machines.
type images map[*world.Machine]*world.Image

func (all images) take(machines ...*world.Machine) images {
	for _, m := range machines {
		all[m] = m.Disk.Image()
	}
	return all
}

func (all images) putBack() {
	for m, image := range all {
		m.PowerOff()
		m.Disk.RollBack(image)
	}
}

func (c *cluster) startFleet() {
	c.Run(c.Net.Hop.Max) // No message from before the power went is still on its way.
	for _, m := range c.Machines {
		c.start(m.ID)
	}
	c.Run(5 * time.Second)
}

func (c *cluster) declare(machines ...*world.Machine) {
	for _, m := range machines {
		m.Do(c.node(m.ID).DeclarePutBack)
	}
	c.Run(3 * time.Second)
}

// refoundFrom refounds every steward, from a plan that the cluster's folder has kept.
func (c *cluster) refoundFrom(p *plan.Plan) {
	c.t.Helper()
	c.refoundStewards(p)
	c.ready(0)
}

func (c *cluster) refoundStewards(p *plan.Plan, away ...unit.NodeID) {
	c.t.Helper()
	for id := range unit.StewardID(len(p.Stewards)) {
		var err error
		if p, err = placement.Refound(p, id, away, c.Time()); err != nil {
			c.t.Fatal(err)
		}
		for _, m := range c.Machines {
			if m.Running() {
				m.Do(func() { c.node(m.ID).TakeOrder(p) })
			}
		}
		c.onLeader("the refounding is ordered", func(n *node.Node) error { return n.ProposePlan(p) })
		c.Run(3 * time.Second)
	}
}

const briefTTL = 10 * time.Second

func briefCluster(t *testing.T) *cluster {
	net := network{untrusted: true, edges: 5}.parse(t)
	net.MaxTTL, net.Lease = briefTTL, 2*time.Second
	return foundCluster(t, net, 0, 1)
}

// loseARaise puts the fleet back to before max_ttl was raised and a long reservation admitted.
func (c *cluster) loseARaise() (kept *plan.Plan, lost call.Reservation) {
	snapshot := images{}.take(c.Machines...)
	c.apply(network{untrusted: true, edges: len(c.Machines)})
	c.Run(time.Second)
	kept, lost = c.node(0).Plan(), c.must(0, c.reserve("bare", 600*mbps))
	snapshot.putBack()
	c.startFleet()
	return kept, lost
}

func (c *cluster) expectAbsence(r call.Reservation, want call.Outcome) {
	c.t.Helper()
	c.expectOutcome(call.Request{Op: call.Get, ID: r.ID}, want)
}

func (c *cluster) expectFenced(lost call.Reservation) {
	c.t.Helper()
	c.expectAbsence(lost, call.MaybeLost)
	if len(c.node(0).Edge().Fences) == 0 {
		c.t.Fatal("nothing holds the bandwidth of the lost reservation")
	}
}

func TestADeclaredDoubtLastsByTheMaxTTLThatARefoundingBringsBack(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		c := briefCluster(t)
		kept, lost := c.loseARaise()
		c.declare(c.Machines[0])
		c.Run(2 * call.DeadTime)
		released := c.must(0, c.reserve("alt", mbps, lasting(briefTTL)))
		c.release(0, released)
		c.Run(2 * call.DeadTime)
		if crashes {
			c.Machines[0].Kill()
			c.start(0)
			c.ready(0)
		}
		c.declare(c.Machines[1:]...)
		c.refoundFrom(kept)
		c.expectFenced(lost)
		c.expectOutcome(regaining(released), call.MaybeLost)
	}
}

// No node knows that max_ttl was raised, so by their plan each declaration is long past at the next.
func TestDeclarationsOutlastTheSnapshotsMaxTTL(t *testing.T) {
	c := briefCluster(t)
	kept, lost := c.loseARaise()
	for _, m := range c.Machines {
		c.declare(m)
		c.Run(3 * briefTTL)
	}
	for _, m := range c.Machines {
		for _, id := range c.node(m.ID).Hosted() {
			if books, _ := c.node(m.ID).Steward(id, false); books.Leading {
				t.Fatalf("steward %d goes on with its old books", id)
			}
		}
	}
	c.refoundFrom(kept)
	c.expectFenced(lost)
}

// declareInTurn declares each machine while it is away, long after the one before. They have gone back together, or each by itself.
// It reports whether the links' steward and the idle Arbiter then have leaders.
func declareInTurn(t *testing.T, away time.Duration, together bool, meanwhile ...func(*cluster)) (busy, idle bool) {
	net := network{untrusted: true, edges: 7}.parse(t)
	net.MaxTTL, net.Lease = briefTTL, 2*time.Second
	c := foundCluster(t, net, 0, 1)
	goBack := func(machines ...*world.Machine) {
		snapshot := images{}.take(machines...)
		c.Run(briefTTL)
		snapshot.putBack()
	}
	if together {
		goBack(c.Machines...)
		c.startFleet()
	}
	for _, m := range c.Machines {
		if together {
			m.PowerOff()
		} else {
			goBack(m)
		}
		for _, do := range meanwhile {
			do(c)
		}
		c.Run(away)
		m.Disk.PutBack = true
		c.start(m.ID)
		c.Run(3 * briefTTL)
	}
	led := func(id unit.StewardID) bool {
		return slices.ContainsFunc(c.Machines, func(m *world.Machine) bool {
			books, _ := c.node(m.ID).Steward(id, false)
			return books.Leading
		})
	}
	return led(c.node(0).Plan().Links[mainLink].Steward), led(plan.Arbiter)
}

func TestPutBacksThatALeaderHasWitnessedDoNotAddUp(t *testing.T) {
	for _, together := range []bool{true, false} {
		if led, _ := declareInTurn(t, time.Second, together); led == together {
			t.Errorf("put back together = %v, and the steward has a leader = %v", together, led)
		}
	}
}

func TestSeparatePutBacksDoNotStopAnIdleSteward(t *testing.T) {
	for _, together := range []bool{true, false} {
		if _, led := declareInTurn(t, time.Second, together); led == together {
			t.Errorf("put back together = %v, and the steward has a leader = %v", together, led)
		}
	}
}

// This is expected to fail. No process that hears a declaration has seen that disk go back, so all may have gone back with it.
func TestKnownIssueSeparatePutBacksThatNoLeaderSawStopASteward(t *testing.T) {
	restartOthers := func(c *cluster) {
		for _, m := range c.Machines {
			if m.Running() {
				m.Kill()
				c.start(m.ID)
			}
		}
	}
	if led, _ := declareInTurn(t, time.Second, false, restartOthers); led {
		t.Error("it has a leader, so this may no longer be a known issue")
	}
}

// This is expected to fail. A member that is away for 13 s has been removed, and counts only as long as its set of voters does.
func TestKnownIssueDeclarationsOfReplacedMembersLapseByTheSnapshotsMaxTTL(t *testing.T) {
	if _, led := declareInTurn(t, 13*time.Second, true); !led {
		t.Error("it has stopped, so this may no longer be a known issue")
	}
}

// goBackToAClose leaves the fleet off, and the first edge's backups with a closed copy that a later run has followed.
func (c *cluster) goBackToAClose() (lost call.Reservation) {
	snapshot := images{}.take(c.Machines[0])
	c.stopCleanly()
	c.Run(time.Second)
	snapshot.take(c.Machines[1:]...)
	c.start(0)
	c.ready(0)
	lost = c.must(0, c.reserve("bare", 600*mbps))
	snapshot.putBack()
	return lost
}

func TestAnOldClosedCopyDoesNotUndoADeclaration(t *testing.T) {
	c := newCluster(t, network{untrusted: true, edges: 5})
	lost := c.goBackToAClose()
	c.Machines[0].Disk.PutBack = true
	c.startFleet()
	c.declare(c.Machines[1:]...)
	c.refoundFrom(c.node(0).Plan())
	c.expectFenced(lost)
}

// This is expected to fail. The edge has taken over the old copy, and its steward has confirmed that, before anyone is declared.
func TestKnownIssueANewDiskThatIsNotDeclaredWithItsFleetBelievesAnOldClosedCopy(t *testing.T) {
	c := newCluster(t, network{untrusted: true, edges: 5})
	lost := c.goBackToAClose()
	c.Machines[0].Disk.Wipe()
	c.startFleet()
	c.declare(c.Machines[1:]...)
	c.refoundFrom(c.node(0).Plan())
	c.expectAbsence(lost, call.NotFound)
}

func TestADeclarationStandsAtEveryMomentOfTakingOverAClosedCopy(t *testing.T) {
	for after, inherited := time.Duration(0), false; !inherited; after += tick / 2 {
		c := newCluster(t, network{untrusted: true, edges: 3})
		crowd := make([]call.Request, 5000)
		for i := range crowd {
			crowd[i] = c.reserve("bare", 1)
		}
		c.askAll(0, crowd...)
		c.stopCleanly()
		c.Run(time.Second)
		c.Machines[0].Disk.Wipe()
		c.start(0)
		c.Run(after)
		inherited = c.node(0).Edge().Ready
		c.declare(c.Machines[0])
		c.ready(0)
		c.expectAbsence(call.Reservation{ID: "unknown"}, call.MaybeLost)
	}
}

func TestAnOldDeclarationDoesNotReopenALaterDoubt(t *testing.T) {
	c := briefCluster(t)
	c.declare(c.Machines[0])
	c.Run(3 * time.Minute)
	c.Machines[0].PowerOff()
	c.start(0)
	c.ready(0)
	c.Run(time.Minute)
	raised := network{untrusted: true, edges: 5}.parse(t)
	raised.MaxTTL, raised.Lease = 2*time.Minute, 2*time.Second
	c.applyTopology(raised)
	c.refoundFrom(c.node(0).Plan())
	c.expectAbsence(call.Reservation{ID: "never admitted"}, call.NotFound)
}

// The first refounding has brought back any max_ttl that was lost.
func TestARaiseThatNoSnapshotLostDoesNotReopenADeclaredDoubt(t *testing.T) {
	c := briefCluster(t)
	c.declare(c.Machines...)
	c.refoundFrom(c.node(0).Plan())
	c.Run(time.Minute)
	c.apply(network{untrusted: true, edges: 5})
	c.refoundFrom(c.node(0).Plan())
	c.expectAbsence(call.Reservation{ID: "never admitted"}, call.NotFound)
}
