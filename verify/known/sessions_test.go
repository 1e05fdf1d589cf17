package known

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// Each edge has a link to itself, and its disk is not trusted.
const uplinks = `
max_ttl: 1h
links: [{id: up0, capacity: %[1]s}, {id: up1, capacity: %[1]s}, {id: up2, capacity: %[1]s}]
edges: [{id: e0, paths: {p: [up0]}}, {id: e1, paths: {p: [up1]}}, {id: e2, paths: {p: [up2]}}]
`

// renewAfter does a fault to e0 and starts it again. The sessions then try to renew, four times a ttl, until the first ttl is well over.
func (e *edge) renewAfter(c *rig.Cluster, fault workload.Action, ids []string) (lapses error) {
	e.t.Helper()
	until := time.Now().Add(e.ttl + 6*time.Second)
	time.Sleep(2 * time.Second)
	c.Do(fault, "e0")
	c.Do(workload.Restart, "e0")
	awaitReady(e.t, c, "e0")
	if lost := len(ids) - e.reads(codes.OK, ids); lost > 0 {
		e.t.Fatalf("%d sessions were gone before they could try to renew", lost)
	}
	for due := map[string]time.Time{}; time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
		for _, id := range ids {
			if time.Now().Before(due[id]) {
				continue
			}
			// A failure shows at the end, as a session that has lapsed.
			answer, _ := e.client.Admission.Extend(e.t.Context(), &v1.ExtendRequest{Id: id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(e.ttl)}})
			if answer.GetAdmitted() != nil {
				due[id] = time.Now().Add(e.ttl / 4)
			}
		}
	}
	lapsed := len(ids) - e.reads(codes.OK, ids)
	return rig.Unless(lapsed == 0, "%d of %d sessions could not renew, and have lapsed", lapsed, len(ids))
}

// The control kills the process, and keeps the boot.
func TestKnownIssueAPowerLossEndsSessionsOnAFullUplink(t *testing.T) {
	t.Parallel()
	rig.KnownIssue(t, func(t *testing.T, losesPower bool) error {
		t.Parallel()
		c, fault := rig.StartCluster(t, fmt.Sprintf(uplinks, "1Gbps")), workload.Kill
		if losesPower {
			fault = workload.PowerOff
		}
		e := callerOf(t, c, "e0", 12*time.Second)
		return e.renewAfter(c, fault, e.open(90))
	})
}

// The link is 40% full, which leaves room to renew every session unless their class is limited.
func TestKnownIssueAPowerLossEndsSessionsAtHalfOfTheirClassLimit(t *testing.T) {
	t.Parallel()
	rig.KnownIssue(t, func(t *testing.T, limited bool) error {
		t.Parallel()
		classes := "classes: [{id: call}, {id: tv}]"
		if limited {
			classes = "classes: [{id: call}, {id: tv, up_to: 80%}]"
		}
		c := rig.StartCluster(t, fmt.Sprintf(uplinks, "10Gbps")+classes)
		e := callerOf(t, c, "e0", 25*time.Second)
		e.class = "tv"
		return e.renewAfter(c, workload.PowerOff, e.open(400))
	})
}
