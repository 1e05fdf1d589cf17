package peer

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func (n *testNode) lanesIn() int {
	n.incoming.mu.Lock()
	defer n.incoming.mu.Unlock()
	return len(n.incoming.lanes)
}

// shipAnyway writes on a lane that its edge may know to be closed.
func shipAnyway(lane *conn, m wire.Message) {
	_ = lane.write(appendFrame(nil, shapeWhole, *encode(m)))
}

func TestAnOpenLaneIsClosedWithItsNode(t *testing.T) {
	for name, change := range map[string]func(*plan.Plan){
		"revoked": func(p *plan.Plan) { p.Keys.Revocations = []plan.Revocation{{Node: 0, Count: 1}} },
		"retired": func(p *plan.Plan) { p.Nodes[0].State = plan.Retired },
	} {
		t.Run(name, func(t *testing.T) {
			c, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
			openLane(t, edge, backup)
			out := edge.link(1).lanes.out.Load()
			out.mu.Lock()
			lane := out.conns[0]
			out.mu.Unlock()
			later := c.changed(func(nodes []plan.Node) []plan.Node { return nodes })
			later.Features = plan.GrowthFeatures
			change(later)
			backup.SetPlan(later)
			shipAnyway(lane, shipment(1, 10))
			if backup.SweepAll(backup.Receive); len(backup.arrivals) > 0 || backup.lanesIn() > 0 {
				t.Errorf("%d shipments came, and %d lanes are open", len(backup.arrivals), backup.lanesIn())
			}
		})
	}
}

func TestACutStopsAnOpenLaneAtEitherEnd(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	openLane(t, edge, backup)
	edge.Block([]unit.NodeID{1})
	edge.Send(1, shipment(1, 10))
	edge.Block(nil)
	backup.Block([]unit.NodeID{0})
	edge.Send(1, shipment(2, 10))
	await(t, "the kernel had it", func() bool { return sentAll(edge) })
	backup.SweepAll(backup.Receive)
	backup.Block(nil)
	edge.Send(1, shipment(3, 10))
	expectShipments(t, backup, 3, 3)
}

func TestALaneCarriesNothingButShipments(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	openLane(t, edge, backup)
	shipAnyway(edge.link(1).lanes.out.Load().conns[0], &wire.Seal{})
	await(t, "the lane was closed", func() bool { return backup.lanesIn() == 0 })
	if len(backup.arrivals) > 0 {
		t.Error("a seal came by a lane")
	}
}

func TestLanesThatTheirEdgeHasForgottenDoNotPileUp(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	for range 2 * maxConns {
		shipUntil(t, edge, backup, "a shipment took a new lane", func() bool {
			return edge.link(1).lanes.onLane.Load() && edge.link(1).lanes.out.Load().connections() == 1
		})
		out := edge.link(1).lanes.out.Load()
		lane := out.conns[0]
		out.forget(lane)
		t.Cleanup(lane.close)
	}
	await(t, "the oldest were closed", func() bool { return backup.lanesIn() == maxConns })
}
