package pair

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"headroom/api"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// The edge's home is one of these links' stewards, and checks a new leader in before the other does.
const twoStewards = `
max_ttl: 1h
trust_disk: true
links: [{id: near, capacity: 100Gbps}, {id: far, capacity: 100Gbps}]
edges:
  - {id: e0, region: a, paths: &paths {p: [near, far]}` + standbyKey + `}
  - {id: e1, region: a, paths: *paths}
  - {id: e2, region: a, paths: *paths}
  - {id: e3, region: b, paths: {p: [far]}}
`

// The other tests' requests have a wait, which would hide a rejection by a leader that has yet to check in.
func TestAHandOverRejectsNoCallThatDoesNotWait(t *testing.T) {
	n := start(t, twoStewards)
	n.reserve("first")
	edge, leader := n.eitherHalf(), n.paired()
	tr := n.startTraffic(map[string]way{"hasty": func(ctx context.Context, id string) error {
		r := request(id)
		r.Wait = nil
		answer, err := edge.Admission.Reserve(ctx, r)
		return rig.Unless(answer.GetAdmitted() != nil, "%v, %v", answer, err)
	}})
	n.Headroom("fault", "slow", "all", "10ms") // A check-in then outlasts the pause between two calls.
	for _, half := range []string{leader, other[leader]} {
		n.restart(half)
		tr.flows()
	}
	tr.metNoRefusal()
}

func TestALeaderThatStopsGoesOnTurningCallersAway(t *testing.T) {
	const atLeast = 500 * time.Millisecond
	n := start(t, topology)
	n.reserve("first")
	leader := n.paired()
	url, began, stopped := n.url(leader), time.Now(), make(chan error, 1)
	go func() { stopped <- n.Fault(t.Context(), workload.Event{Action: workload.Stop, Target: leader}) }()
	var err error
	for err == nil || strings.Contains(err.Error(), api.NotLeader) {
		err = reserveInJSON(t.Context(), url, "again")
		time.Sleep(time.Millisecond)
	}
	lasted := time.Since(began)
	rig.Check(t, errors.Join(<-stopped, rig.Unless(lasted >= atLeast, "after only %v, a caller got %v", lasted, err)))
}
