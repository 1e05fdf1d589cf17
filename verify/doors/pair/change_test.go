package pair

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/loopback"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestAStandbyIsAddedAndRemovedWhileItsEdgeRuns(t *testing.T) {
	without := strings.Replace(topology, standbyKey, "", 1)
	n := start(t, without)
	tr := n.startTraffic(n.ways())
	n.says("add    standby e0b: for e0", "apply", "--yes", rig.WriteFile(t, "with.yaml", topology))
	n.paired()
	edges, err := loopback.ReadEdges(n.Dir)
	rig.Check(t, errors.Join(err, rig.Unless(len(edges) == 3 && edges[0].StandbyAPI != "", "cluster.json has %v", edges)))
	rig.Eventually(t, func() error { // A gateway learns of a change within seconds.
		_, err := rig.Connect(t, n.gateway, client.Options{Edge: standby}).Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
		return err
	})
	tr.flows() // A request that it took before then knows of no standby.
	n.restart(own)
	tr.flows()

	n.says("'headroom retire e0b' finishes", "apply", "--yes", rig.WriteFile(t, "without.yaml", without))
	n.says("e0b is retired", "retire", standby)
	tr.flows()
	n.check(tr)
	tr.metNoRefusal()
	n.isUntroubled()
}

func TestAClientHearsOfANewStandbyBeforeItsEdgeFallsSilent(t *testing.T) {
	n := start(t, strings.Replace(topology, standbyKey, "", 1))
	var learnt atomic.Bool
	edge := rig.Connect(t, n.API(own), client.Options{Patience: rig.Hung, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if !strings.HasSuffix(n.API(own), address) {
			learnt.Store(true)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}})
	rig.Check(t, once(edge)(t.Context(), "kept"))
	n.Headroom("apply", "--yes", rig.WriteFile(t, "with.yaml", topology))
	n.paired()
	rig.Eventually(t, func() error { return rig.Unless(learnt.Load(), "the client has not dialled the standby") })
	n.Do(workload.Pause, own)
	defer n.Do(workload.Resume, own)
	_, err := edge.Get(t.Context(), "kept")
	rig.Check(t, err)
}
