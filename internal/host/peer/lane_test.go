package peer

import (
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// edgeAndBackup returns a cluster of two at a feature version. Node 0 is the edge.
func edgeAndBackup(t *testing.T, version plan.Features) (c *testCluster, edge, backup *testNode) {
	c = newCluster(t, 2)
	c.plan = &plan.Plan{Nodes: c.plan.Nodes, Features: version}
	for _, n := range c.nodes {
		n.SetPlan(c.plan)
	}
	return c, c.nodes[0], c.nodes[1]
}

func shipment(n, bytes int) *wire.Ship {
	return &wire.Ship{SentAt: unit.Mono(n), Parts: []wire.Part{{Frame: disk.Frame{Data: make([]byte, bytes)}}}}
}

func expectShipments(t *testing.T, at *testNode, from, to int) {
	t.Helper()
	for want := from; want <= to; want++ {
		m := next(t, at.arrivals).message
		if got, ok := m.(*wire.Ship); !ok || got.SentAt != unit.Mono(want) {
			t.Fatalf("a %T came in place of shipment %d", m, want)
		}
	}
}

// shipUntil sends one shipment at a time until a condition holds.
func shipUntil(t *testing.T, edge, backup *testNode, what string, done func() bool) {
	t.Helper()
	await(t, what, func() bool {
		edge.Send(1, shipment(0, 1))
		expectShipments(t, backup, 0, 0)
		return done()
	})
}

func openLane(t *testing.T, edge, backup *testNode) {
	t.Helper()
	shipUntil(t, edge, backup, "a shipment took the lane", edge.link(1).lanes.onLane.Load)
}

func (n *testNode) hushed() bool {
	n.incoming.mu.Lock()
	defer n.incoming.mu.Unlock()
	return slices.ContainsFunc(n.incoming.lanes, func(l *inLane) bool { return l.hushed })
}

func TestShipmentsOfAllSizesKeepTheirOrderOnALane(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	openLane(t, edge, backup)
	sizes := []int{1, 100, pieceBytes - 100, 3, 5 * pieceBytes, 7, 1000}
	for n := 1; n <= 210; n++ {
		edge.Send(1, shipment(n, sizes[n%len(sizes)]))
	}
	expectShipments(t, backup, 1, 210)
}

func TestNoLaneIsMadeBeforeTheUpgradeIsFinished(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures-1)
	sent := 0
	shipUntil(t, edge, backup, "100 shipments came", func() bool { sent++; return sent == 100 })
	if n := edge.Traffic().Connections; n != 1 {
		t.Errorf("there are %d connections", n)
	}
}

func TestShipmentsDoWithoutALaneThatCannotBeDialled(t *testing.T) {
	c, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	gone := listen()
	nodes := []plan.Node{c.plan.Nodes[0], {PeerAddr: gone.Addr().String()}}
	_ = gone.Close()
	edge.SetPlan(&plan.Plan{Nodes: nodes, Features: plan.GrowthFeatures})
	reach(t, backup, 0, edge)
	for n := 1; n <= 100; n++ {
		edge.Send(1, shipment(n, 10))
		expectShipments(t, backup, n, n)
	}
}

func TestTheAlarmSweepsAHushedLaneAndThenEndsTheHush(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	shipUntil(t, edge, backup, "the lane was hushed", backup.hushed)
	edge.Send(1, shipment(1, 10))
	expectShipments(t, backup, 1, 1)
	await(t, "the hush ended", func() bool { return !backup.hushed() })
}

// hushForGood leaves a lane hushed, and its backup without an alarm.
func hushForGood(t *testing.T, edge, backup *testNode) {
	t.Helper()
	openLane(t, edge, backup)
	_ = backup.incoming.alarm.Close()
	await(t, "the lane was hushed", func() bool {
		if time.Sleep(2 * sweepEvery); backup.hushed() {
			return true
		}
		edge.Send(1, shipment(0, 1))
		expectShipments(t, backup, 0, 0)
		return false
	})
}

func TestAHushedLaneWakesItsBackupOnlyForWhatIsAwaited(t *testing.T) {
	for name, awaited := range map[string]*wire.Ship{"a question": {Confirm: true}, "a close": {Sync: true}, "evidence": {Commits: []wire.Commit{{}}}} {
		t.Run(name, func(t *testing.T) {
			_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
			hushForGood(t, edge, backup)
			edge.Send(1, shipment(1, 10))
			edge.Send(1, &wire.Ping{})
			if m := next(t, backup.arrivals).message; m.Class() == wire.ClassBackup {
				t.Fatal("a plain shipment woke the backup")
			}
			awaited.SentAt = 2
			edge.Send(1, awaited)
			expectShipments(t, backup, 1, 2)
		})
	}
}

// sluggard is a backup whose sweeping goroutine can be held up, as it may be when a paused process goes on.
type sluggard struct {
	*testNode
	hold atomic.Bool
	held chan struct{}
	done <-chan struct{}
}

func (s *sluggard) Sweep(sweep func(Receiver)) {
	if s.hold.Swap(false) {
		close(s.held)
		<-s.done
	}
	sweep(s.Receive)
}

func heldUpBackup(t *testing.T) (c *testCluster, edge, backup *testNode) {
	c, edge, backup = edgeAndBackup(t, plan.GrowthFeatures)
	backup.Close()
	l := listen()
	c.plan = &plan.Plan{Nodes: []plan.Node{c.plan.Nodes[0], {PeerAddr: l.Addr().String()}}, Features: plan.GrowthFeatures}
	edge.SetPlan(c.plan)
	backup = &testNode{must(New(Config{Identity: c.identity(1), Plan: c.plan, Log: edge.log})), make(chan arrival, 1<<14), make(chan unit.NodeID, 1<<10)}
	t.Cleanup(backup.Close)
	s := &sluggard{testNode: backup, held: make(chan struct{}), done: t.Context().Done()}
	backup.Start(l, s)
	openLane(t, edge, backup)
	s.hold.Store(true)
	backup.incoming.ring()
	next(t, s.held)
	return c, edge, backup
}

func TestWhatHasReachedABackupsKernelComesBeforeASeal(t *testing.T) {
	const count = 40 // That is more than one sweep takes.
	c, edge, backup := heldUpBackup(t)
	for n := 1; n <= count; n++ {
		edge.Send(1, shipment(n, 1000))
	}
	await(t, "the kernel had all", func() bool { return sentAll(edge) })
	_ = edge.link(1).lanes.out.Load().conns[0].socket.Conn.(*net.TCPConn).SetLinger(0)
	edge.Close()
	await(t, "a receipt could not be written", func() bool {
		backup.Send(0, &wire.Receipt{})
		return backup.linkFor(0, roleLaneIn).connections() == 0
	})

	c.start(0, c.plan, listen()).Send(1, &wire.Seal{Number: 2})
	expectShipments(t, backup, 1, count)
	if m, ok := next(t, backup.arrivals).message.(*wire.Seal); !ok {
		t.Errorf("a %T came in place of the seal", m)
	}
}

func TestABackupThatReadsNothingNeverHoldsUpItsEdge(t *testing.T) {
	_, edge, backup := heldUpBackup(t)
	sent := make(chan int)
	go func() {
		n := 0
		for ; edge.Traffic().Dropped[wire.ClassBackup] == 0; n++ {
			edge.Send(1, shipment(n+1, 4000))
		}
		sent <- n - 1
	}()
	count := next(t, sent)
	await(t, "all that was not dropped came", func() bool {
		backup.SweepAll(backup.Receive)
		return len(backup.arrivals) == count
	})
	expectShipments(t, backup, 1, count)
}

func TestAReceiptGoesToTheCloneThatShipped(t *testing.T) {
	c, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	openLane(t, edge, backup)
	c.start(0, c.plan, listen()).Send(1, &wire.Ping{})
	next(t, backup.arrivals)
	backup.Send(0, &wire.Receipt{})
	next(t, edge.arrivals)
}

func TestAPausedBackupsReapersLeaveUnreadShipmentsAlone(t *testing.T) {
	_, edge, backup := heldUpBackup(t)
	backup.Send(0, &wire.Receipt{})
	next(t, edge.arrivals)
	edge.Send(1, shipment(1, 10))
	for range 3 {
		lane := backup.linkFor(0, roleLaneIn)
		lane.closeIdle()
		lane.closeStalled()
	}
	await(t, "the shipment was swept up", func() bool {
		backup.SweepAll(backup.Receive)
		return len(backup.arrivals) > 0
	})
}

func TestShipmentsLeaveAnOldLaneOnceTheirBackupConnectsAnew(t *testing.T) {
	c, edge, _ := heldUpBackup(t)
	successor := c.start(1, c.plan, listen())
	reach(t, successor, 0, edge)
	edge.Send(1, shipment(1, 10))
	expectShipments(t, successor, 1, 1)
}

// TLS answers a record that was damaged on its way with an alert, from within the read. A sweep reads within a step of the node.
func TestASweepNeverWaitsForAnEdgeThatReadsNothing(t *testing.T) {
	_, edge, backup := edgeAndBackup(t, plan.GrowthFeatures)
	openLane(t, edge, backup)
	lane, in := edge.link(1).lanes.out.Load().conns[0], backup.linkFor(0, roleLaneIn).conns[0]
	if lane.socket.Unwatch(); runtime.GOOS != "linux" {
		t.Skip("only Linux stops reading a connection that is no longer watched")
	}
	edge.link(1).lanes.out.Load().forget(lane) // An edge that hangs reaps nothing either.
	defer lane.close()
	await(t, "the edge's window was closed", func() bool {
		for range 1000 {
			backup.Send(0, &wire.Receipt{})
		}
		state := sending
		_ = in.socket.Control(func(fd uintptr) { state = sendStateOf(int(fd)) })
		return state == windowClosed && backup.Traffic().Dropped[wire.ClassBackup] > 0
	})
	const applicationData = 23
	must(lane.spool.Write(append([]byte{applicationData, 3, 3, 0, 32}, make([]byte, 32)...)))
	await(t, "the damaged lane was closed", func() bool { return backup.linkFor(0, roleLaneIn).connections() == 0 })
}

func TestAQuestionWaitsOnlyForItsOwnEdgesLane(t *testing.T) {
	c, edge, backup := heldUpBackup(t)
	edge.Send(1, shipment(1, 10))
	await(t, "the kernel had it", func() bool { return sentAll(edge) })

	other := c.start(2, c.plan, listen())
	reach(t, other, 1, backup)
	await(t, "another edge had a lane", func() bool {
		other.link(1).wayToShip()
		return backup.incoming.has(2)
	})
	other.Send(1, &wire.Fetch{})
	for asked := false; !asked; {
		a := next(t, backup.arrivals)
		if _, asked = a.message.(*wire.Fetch); a.from != 2 {
			t.Fatalf("another edge's %T came first", a.message)
		}
	}
}

func sentAll(edge *testNode) bool {
	lane, state := edge.link(1).lanes.out.Load(), sending
	_ = lane.conns[0].socket.Control(func(fd uintptr) { state = sendStateOf(int(fd)) })
	return !lane.busy() && lane.conns[0].spool.Empty() && state == allSent
}
