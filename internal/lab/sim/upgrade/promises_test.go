package upgrade

import (
	"slices"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// The folders of 36f29d99-bars are those of three edges and one steward machine, e3, whose disk is not trusted. That lost
// power, so the edges promised to heed no leader of its earlier terms. All were stopped cleanly.
func TestBarsStandAfterTheUpgrade(t *testing.T) {
	const machine, originalsTerm = 3, 900
	c := unpack(t, "36f29d99-bars")
	barred := map[unit.NodeID]bool{}
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { // The machine would ask for new bars.
		isBarred := func(part wire.Message) bool { _, is := part.(*wire.Barred); return is }
		barred[from] = barred[from] || slices.ContainsFunc(wire.Parts(m), isBarred)
		return from == machine || to == machine
	}
	c.restart((*world.Machine).PowerOff)
	for id := range unit.NodeID(machine) {
		home, _ := c.node(id).Plan().Home(id)
		c.Machines[id].Do(func() {
			c.node(id).Receive(machine, &wire.Standing{Group: wire.Group{Steward: home}, Term: originalsTerm, Voters: []unit.NodeID{machine}})
		})
		if c.Run(c.Sync.Min); !barred[id] {
			t.Errorf("e%d heeds a leader that it has barred", id)
		}
	}
	c.Net.Blocked = nil
	c.restart((*world.Machine).Kill)
	for id := range unit.NodeID(machine) {
		c.expectListed(id, false)
		c.expect(id, reserve("new", "p", unit.Gbps), call.OK)
	}
}

// The folders of 36f29d99-forfeits are those of four edges, each with a reservation, and three steward machines. An operator
// freed the quota of e1, e2 and e3 while they were stopped. Then e1 returned, the stewards were refounded, and e2 returned.
// Each of those two admitted one more, once its fences had been ended. e3 was freed again, and never returned. All were stopped cleanly.
func TestEachForfeitIsObeyedOnceAcrossTheUpgrade(t *testing.T) {
	c := unpack(t, "36f29d99-forfeits")
	for id, want := range []bool{false, true, true, false} {
		log := store.NewImage(store.Memory{})
		for _, f := range c.Machines[id].Disk.Synced(commitlog.ID) {
			check(t, log.Replay(f))
		}
		obeyed := func(d record.Dealings) bool { return d.Forfeit.Made || d.Cleared != unit.Mark{} }
		if slices.ContainsFunc(log.State.Stewards, obeyed) != want {
			t.Errorf("e%d remembers %+v", id, log.State.Stewards)
		}
	}
	for _, end := range []func(*world.Machine){(*world.Machine).PowerOff, (*world.Machine).Kill} {
		c.restart(end)
		for id := range unit.NodeID(3) {
			c.expectListed(id, false)
		}
		c.expect(3, call.Request{Op: call.Get, ID: "before"}, call.NotFound)
	}
}
