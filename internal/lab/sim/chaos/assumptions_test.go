package chaos

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// withMachines plays a story on the first cluster that has so many steward machines.
func withMachines(t *testing.T, count int, story func(run *trial, edge *world.Machine)) {
	for seed := uint64(0); ; seed++ {
		run := newTrial(seed, nil)
		if run.first = run.Plan(); !run.first.MachinesOnly || len(run.first.Hosts()) != count || run.first.Nodes[1].StewardMachine {
			continue
		}
		v := run.Play(func() {
			run.enrol(run.Machines, 0)
			run.awaitOrder()
			story(run, run.Machines[0])
		})
		if v != nil {
			t.Error(v)
		}
		return
	}
}

func TestAnEdgeMustHeedOnlyASenderWithAuthority(t *testing.T) {
	withMachines(t, 3, func(run *trial, edge *world.Machine) {
		home, _ := run.Plan().Home(edge.ID)
		news := &wire.Standing{Group: wire.Group{Steward: home}, Term: run.roster(home).Term}
		for _, from := range run.Others(edge.ID) {
			if got := run.mustHeed(edge, from, news); got != run.Plan().Nodes[from].StewardMachine {
				t.Errorf("from n%d it is %v", from, got)
			}
		}
	})
}

func TestWhatOnlyALoneMembersOriginalHeardCatchesNoPutBack(t *testing.T) {
	withMachines(t, 1, func(run *trial, edge *world.Machine) {
		home := run.Machines[run.Plan().Hosts()[0]]
		before, end := run.imageOf(home), run.Check.Edge(edge.ID).Written
		run.reserveLeast(edge, "r")
		if !run.Await(patience, poll, func() bool { return run.homeHasHeardPast(edge.ID, end) }) {
			t.Fatal("home has not heard of the admit")
		}
		run.giveNodeAway(home, before, true)
		run.loneCloned = true
		down := run.homeHasHeardPast(edge.ID, end)
		if run.Start(home.ID); down || run.homeHasHeardPast(edge.ID, end) {
			t.Error("the clone is taken to have heard of it")
		}
	})
}

func TestABootMarkShowsOnlyTheReplicasThatItsBootHasHad(t *testing.T) {
	withMachines(t, 3, func(run *trial, _ *world.Machine) {
		m := run.Machines[run.Plan().Hosts()[0]]
		run.nodes[m.ID].readyIn = m.Boots
		im := run.imageOf(m)
		if len(replicasIn(im.logs)) == 0 || !run.marked(m, im) {
			t.Error("an image of this boot's own replicas may not be put back")
		}
		if im.logs = append(im.logs, disk.LogID{Kind: disk.Replica, N: uint32(len(run.Plan().Stewards))}); run.marked(m, im) {
			t.Error("an image with a replica that this boot has never had may be put back")
		}
	})
}

func TestALoneMembersOriginalMayLeadAgainOnlyIfAnEdgeHasSavedItsClonesPlan(t *testing.T) {
	for _, spreads := range []bool{false, true} {
		withMachines(t, 1, func(run *trial, edge *world.Machine) {
			home, _ := run.Plan().Home(edge.ID)
			original := run.Machines[run.Plan().Hosts()[0]]
			run.giveNodeAway(original, run.imageOf(original), true)
			run.loneCloned = true
			original.Kill()
			run.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { // An edge that has witnessed a commit of the clone would end the original.
				switch m.(type) {
				case *wire.Ping, *wire.Pong, wire.RaftMessage:
					return false
				case *wire.NewPlan:
					return !spreads
				}
				return from == original.ID
			}
			run.Start(original.ID)
			run.Run(time.Second)
			run.propose(placement.Amend(run.Plan(), func(p *plan.Plan) { p.Wait += time.Millisecond }))
			if run.Run(time.Second); run.Plan().Version != 2 || !original.Booted() {
				t.Fatalf("the plan has version %d, and the original runs: %v", run.Plan().Version, original.Booted())
			}
			run.Machines[original.ID].PowerOff()
			run.Net.Blocked = nil
			run.StartOn(original)
			steered, led := false, false
			run.Watch = func(m *world.Machine) {
				run.watch(m)
				if m == original {
					own, _ := rig.NodeOn(m).Steward(home, false)
					steered, led = steered || run.undoesClonesPlan(m), led || own.Leading && own.Term >= run.roster(home).Term
				}
			}
			if run.Run(5 * time.Second); !led || steered == spreads || original.Booted() != spreads {
				t.Errorf("the plan has spread: %v; the original has led: %v, must lose power: %v, and runs: %v", spreads, led, steered, original.Booted())
			}
		})
	}
}
