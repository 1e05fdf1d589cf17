package replay_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/sim/replay"
	"headroom/internal/lab/workload"
)

func TestClientsGoOnAtTheStandby(t *testing.T) {
	t.Parallel()
	w := small(t, "steady", 5*time.Second)
	w.Topology.Edges[0].Standby = &topology.Edge{ID: "standby"}
	w.Events = []workload.Event{{At: time.Second, Action: workload.Kill, Target: w.Topology.Edges[0].ID, Edges: []unit.NodeID{0}}}
	rec := play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true})
	decided := 0
	for _, r := range rec.Requests {
		if rec.Network.Paths[r.Path].Edge != 0 || r.Due < 2*time.Second {
			continue
		}
		if decided++; r.First != call.OK && r.First != call.Rejected {
			t.Fatalf("a request at %v got the outcome %d", r.Due, r.First)
		}
	}
	if res := judge.Judge(rec); !res.Pass || decided == 0 {
		t.Errorf("the standby decided %d requests, and the judge found %+v", decided, res.Violations)
	}
}
