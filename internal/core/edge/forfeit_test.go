package edge_test

import (
	"errors"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// forfeit cuts the first edge's power, and frees its quota.
func (c *cluster) forfeit() {
	steward := c.node(0).Plan().Links[mainLink].Steward
	c.Machines[0].PowerOff()
	c.Run(15 * time.Second)
	c.cutOff[0] = true
	c.onLeader("its quota is freed", func(n *node.Node) error {
		books, _ := n.Steward(steward, false)
		for _, e := range books.Edges {
			if e.Node == 0 {
				return n.Forfeit(steward, 0, e.Epoch, disk.NeverAgain)
			}
		}
		return errors.ErrUnsupported
	})
	c.cutOff[0] = false
	c.Run(time.Second)
}

func TestAForfeitIsCarriedOutOnADiskTooSmallToCompact(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	ids := c.holdTightBook(hour)
	fitted := c.limitDisk(c.logBytes() + 65*tightBook)
	c.askEach(ids, call.Request{Op: call.Extend, TTL: hour})
	c.forfeit()
	c.start(0)
	c.ready(0)
	if live := c.node(0).Edge().Live; live > 0 {
		t.Errorf("%d reservations are live", live)
	}
	fitted()
}

func TestAForfeitEndsReservationsOnLinksThatTheEdgesPlanLacks(t *testing.T) {
	c := newCluster(t, network{})
	grown := network{}.parse(t)
	added := grown.Links[spare]
	added.ID = "added"
	grown.Links = append(grown.Links, added)
	path := grown.Edges[0].Paths[0]
	path.Name, path.Links, path.Protect = "zed", []unit.LinkID{spare + 1}, nil
	grown.Edges[0].Paths = append(grown.Edges[0].Paths, path)
	c.applyTopology(grown)
	c.Run(time.Second)
	held := c.must(0, c.reserve("zed", mbps))
	c.Run(time.Second)
	c.forfeit()
	c.Machines[0].Disk.Wipe()
	c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		_, isPlan := m.(*wire.NewPlan)
		return isPlan && to == 0
	}
	c.start(0)
	c.Run(20 * time.Second)
	c.Net.Blocked = nil
	c.Run(20 * time.Second)
	if a := c.ask(0, about(held, call.Get)); a.Outcome == call.OK || !c.node(0).Edge().Ready {
		t.Errorf("it reads as %+v, and the edge waits for %q", a, c.node(0).Edge().Waiting)
	}
}
