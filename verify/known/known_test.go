package known

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const sessionKbps = 10_000

// edge is the caller of one edge. All its sessions have one rate, and are on the path p.
type edge struct {
	t      *testing.T
	client *client.Client
	class  string
	ttl    time.Duration
	asked  int
}

func callerOf(t *testing.T, c *rig.Cluster, name string, ttl time.Duration) *edge {
	return &edge{t: t, client: c.Client(name), ttl: ttl}
}

// reserve makes one try for a new session.
func (e *edge) reserve() (id string, _ error) {
	e.asked++
	id = fmt.Sprint("session-", e.asked)
	answer, err := e.client.Admission.Reserve(e.t.Context(), &v1.ReserveRequest{
		Id: id, Path: "p", Kbps: sessionKbps, Class: e.class, Ttl: durationpb.New(e.ttl), Wait: durationpb.New(200 * time.Millisecond),
	})
	return id, errors.Join(err, rig.Unless(answer.GetAdmitted() != nil, "the answer is %v", answer))
}

func (e *edge) open(sessions int) []string {
	e.t.Helper()
	ids := make([]string, sessions)
	for i := range ids {
		rig.Eventually(e.t, func() (err error) { ids[i], err = e.reserve(); return err })
	}
	return ids
}

// reads counts the sessions for which Get gives a code.
func (e *edge) reads(code codes.Code, ids []string) (count int) {
	for _, id := range ids {
		if _, err := e.client.Admission.Get(e.t.Context(), &v1.GetRequest{Id: id}); status.Code(err) == code {
			count++
		}
	}
	return count
}

func awaitReady(t *testing.T, c *rig.Cluster, name string) {
	t.Helper()
	edge := c.Client(name)
	rig.Eventually(t, func() error {
		state, err := edge.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
		return errors.Join(err, rig.Unless(state.GetReady(), "%s is not ready", name))
	})
}
