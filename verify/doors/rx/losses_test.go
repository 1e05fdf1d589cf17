package rx

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// inTail has home's edge lose its disk, with backups that have all but what the requests did.
func (n *network) inTail(requests func()) {
	n.t.Helper()
	do := func(actions ...workload.Action) {
		for _, action := range actions {
			n.Do(action, "e1")
		}
	}
	paths := []string{"up", "down"}
	release := func() {
		for _, path := range paths {
			rig.Check(n.t, n.edge.Release(n.t.Context(), path))
		}
	}
	do(workload.Stop, workload.Restart) // A clean stop brings the backups up to date.
	for _, path := range paths {        // These leave it quota to spend while it is cut off.
		_, err := n.edge.Reserve(n.t.Context(), &v1.ReserveRequest{Id: path, Path: path, Kbps: 1000, Ttl: durationpb.New(time.Hour), Wait: durationpb.New(10 * time.Second)})
		rig.Check(n.t, err)
	}
	do(workload.Cut)
	release()
	requests()
	do(workload.Kill, workload.Wipe, workload.Heal, workload.Restart)
	release()
}

func TestALostDiskEndsOnlyTheCallsThatItLeavesUncovered(t *testing.T) {
	n := startNetwork(t)
	g := n.gateway()
	p := g.connect()
	for _, id := range []string{"untouched", "raised", "ended"} {
		p.gets(diam.Success, p.AAR(id, rxpeer.Subscriber(home), rxpeer.Media(1, 80, 80)))
	}
	n.inTail(func() {
		p.gets(diam.Success, p.STR("ended"))
		p.gets(diam.Success, p.AAR("raised", rxpeer.Media(1, 100, 100)))
		p.gets(diam.Success, p.AAR("new", rxpeer.Subscriber(home), rxpeer.Media(1, 50, 50)))
	})
	p.agreesToAbort()
	p.agreesToAbort()
	n.holds("down=80 up=80")
	g.counts(`aborts_total{cause="lost"} 2`)
	p.soonSucceeds(func() *diam.Message { return p.AAR("untouched", rxpeer.Media(2, 500, 500)) })
	n.holds("down=580 up=580")
}

func TestFreeingADeadEdgesQuotaAbortsItsCalls(t *testing.T) {
	n := startNetwork(t)
	g := n.gateway()
	p := g.connect()
	p.opens()
	n.Do(workload.Kill, "e1")
	rig.Check(t, n.isNotForfeited())
	n.Headroom("fence", "end", "e1", "--yes", "--never-again")
	g.counts(`aborts_total{cause="lost"} 1`)
	p.agreesToAbort()
	n.Do(workload.Restart, "e1")
	rig.Eventually(t, n.isNotForfeited)
}

func TestARestartedGatewayWithATenantsTokenAbortsADeadEdgesCalls(t *testing.T) {
	n := startNetwork(t, "tenants: [{id: calls}]")
	credential, address := filepath.Join(t.TempDir(), "rx.json"), rig.FreeAddress(t)
	n.Headroom("token", "add", "rx", "--role", "reserve", "--tenant", "calls", "--out", credential)
	g := n.gatewayAt(address, "--credential", credential)
	g.connect().opens()
	n.Do(workload.Kill, "e1")
	rig.Check(t, g.Stop(syscall.SIGTERM))
	p := n.gatewayAt(address, "--credential", credential).connect()
	n.Headroom("fence", "end", "e1", "--yes", "--never-again")
	p.agreesToAbort()
}

func TestAnUpdateAtANewGatewayHidesNoLostRaise(t *testing.T) {
	n := startNetwork(t)
	address := rig.FreeAddress(t)
	g := n.gatewayAt(address)
	p := g.connect()
	p.opens()
	n.inTail(func() {
		p.gets(diam.Success, p.AAR(session, rxpeer.Media(2, 100, 100)))
		rig.Check(t, g.Stop(syscall.SIGTERM))
	})
	other := n.gateway().connect()
	other.soonSucceeds(func() *diam.Message { return p.AAR(session, rxpeer.Media(1, 70, 70)) })
	n.holds("down=70 up=70")
	n.gatewayAt(address).connect().agreesToAbort()
	n.holds("")
}

func TestARetiringEdgesCallGoesOnUntilItsLinkIsDown(t *testing.T) {
	n := startNetwork(t, "  - {id: e3, paths: *paths}")
	g := n.gateway()
	p := g.connect()
	p.opens()
	rig.Start(t, rig.Binary, "retire", "e1", "--dir", n.Dir)
	rig.Eventually(t, func() error {
		page, err := n.edge.Admission.ListEvents(t.Context(), &v1.ListEventsRequest{})
		isStranding := func(e *v1.Event) bool { return e.Kind == v1.Kind_KIND_STRANDED }
		return errors.Join(err, rig.Unless(slices.ContainsFunc(page.GetEvents(), isStranding), "the events are %v", page))
	})
	time.Sleep(time.Second) // An abort would come in this time.
	p.soonSucceeds(func() *diam.Message { return p.AAR(session, rxpeer.Media(1, 40, 40)) })
	g.counts(`aborts_total{cause="stranded"} 0`)
	n.Headroom("link-down", "inward")
	p.agreesToAbort()
}

func (n *network) isNotForfeited() error {
	cluster, err := n.Client("e0").Status.GetCluster(n.t.Context(), &v1.GetClusterRequest{Fresh: true})
	return errors.Join(err, rig.Unless(!slices.ContainsFunc(cluster.GetEdges(), (*v1.EdgeSummary).GetForfeited), "the edges are %v", cluster.GetEdges()))
}
