package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/dating"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
)

// A site's link has room for exactly this many viewers.
const (
	viewerKbps = 10_000
	seats      = 100
)

// The edge that a test does things to, and another that shares its link.
const (
	victim = "n1"
	rival  = "n2"
	north  = workload.RegionPrefix + "north"
)

// siteNetwork has three regions. Only the northern edges cross the link "shared".
func siteNetwork(northern int, settings string) string {
	text := settings + "\nmax_ttl: 1h\nlinks: [{id: shared, capacity: 1Gbps}, {id: other, capacity: 1Gbps}]\nedges:\n"
	for i := 1; i <= northern; i++ {
		text += fmt.Sprintf("  - {id: n%d, region: north, paths: {p: [shared]}}\n", i)
	}
	for i := 1; i <= 3; i++ {
		text += fmt.Sprintf("  - {id: s%d, region: south, paths: {p: [other]}}\n  - {id: w%[1]d, region: west, paths: {p: [other]}}\n", i)
	}
	return text
}

const (
	trusted   = "trust_disk: true"
	untrusted = "trust_disk: false"
)

// site is a cluster with one small link that matters, and its callers' own list of what they were
// promised on it. None of that is ever released, so the list is the link's true load.
type site struct {
	console
	plan    *plan.Plan
	viewers []viewer
	asked   int
}

// viewer is an acknowledged admit.
type viewer struct{ edge, id string }

func startSite(t *testing.T, northern int, settings string) *site {
	t.Helper()
	t.Parallel()
	return startSiteOf(t, binary, siteNetwork(northern, settings))
}

func startSiteOf(t *testing.T, program, text string) *site {
	t.Helper()
	network, err := topology.Parse("site", []byte(text))
	check(t, err)
	return siteOn(startClusterIn(t, t.TempDir(), program, network))
}

func siteOn(c *cluster) *site {
	folder, err := nodedir.OpenCluster(c.dir)
	check(c.t, err)
	return &site{console: console{c}, plan: folder.Plan}
}

// reserveOnce has a new request decided, with no retry.
func reserveOnce(ctx context.Context, edge *client.Client, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	return new(dating.Clock).Reserve(r, time.Now(), func(r *v1.ReserveRequest) (*v1.ReserveResponse, error) { return edge.Admission.Reserve(ctx, r) })
}

// ask makes one try for one more viewer, and fails the test if that overbooks the link.
func (s *site) ask(edge string) (*v1.ReserveResponse, error) {
	s.t.Helper()
	s.asked++
	id := fmt.Sprint("viewer-", s.asked)
	ctx, cancel := context.WithTimeout(s.t.Context(), hung)
	defer cancel()
	answer, err := reserveOnce(ctx, s.clients[edge], &v1.ReserveRequest{Id: id, Path: "p", Kbps: viewerKbps, Ttl: durationpb.New(30 * time.Minute)})
	if answer.GetAdmitted() == nil {
		return answer, errors.Join(err, fmt.Errorf("%s answered %v, with %d viewers on the link", edge, answer, len(s.viewers)))
	}
	if s.viewers = append(s.viewers, viewer{edge, id}); len(s.viewers) > seats {
		s.t.Fatalf("%s overbooked the link", edge)
	}
	return answer, nil
}

// admit gets some more viewers onto an edge.
func (s *site) admit(edge string, viewers int) {
	s.t.Helper()
	for range viewers {
		eventually(s.t, func() error { _, err := s.ask(edge); return err })
	}
}

// press asks edges for viewers until none has admitted one for a second, and returns how many they did.
func (s *site) press(edges ...string) int {
	s.t.Helper()
	before := len(s.viewers)
	for last := time.Now(); time.Since(last) < time.Second; time.Sleep(5 * time.Millisecond) {
		for _, edge := range edges {
			if _, err := s.ask(edge); err == nil {
				last = time.Now()
			}
		}
	}
	return len(s.viewers) - before
}

// fillsUp wants one edge to be able to take the link to 95%, so that nothing of it is frozen.
func (s *site) fillsUp(edge string) {
	s.t.Helper()
	s.admit(edge, seats*95/100-len(s.viewers))
	s.press(edge)
}

// read returns a viewer's reservation, or the edge's definite word that it has none.
func (s *site) read(v viewer) (found *v1.Reservation, code codes.Code) {
	s.t.Helper()
	eventually(s.t, func() error {
		answer, err := s.clients[v.edge].Admission.Get(s.t.Context(), &v1.GetRequest{Id: v.id})
		found, code = answer.GetReservation(), status.Code(err)
		return unless(code != codes.Unavailable, "reading %v: %v", v, err)
	})
	return found, code
}

// nothingDenied wants no edge to say of a live reservation that it does not exist. One whose record
// went with a disk may be unknown, and the edge must then say that.
func (s *site) nothingDenied() {
	s.t.Helper()
	for _, v := range s.viewers {
		if _, code := s.read(v); code != codes.OK && code != codes.DataLoss {
			s.t.Errorf("%v is live, but reads as %v", v, code)
		}
	}
}

// nothingLost wants every viewer's reservation to be an ordinary one, and no running edge to be fenced.
func (s *site) nothingLost() {
	s.t.Helper()
	for _, v := range s.viewers {
		if s.PID(v.edge) == 0 {
			continue
		}
		if found, code := s.read(v); code != codes.OK || found.Unconfirmed {
			s.t.Fatalf("%v is live, but reads as %v: %v", v, code, found)
		}
	}
	for _, edge := range s.names {
		if s.PID(edge) != 0 && s.fenced(edge) {
			s.t.Errorf("%s is fenced", edge)
		}
	}
}

func (s *site) fenced(edge string) bool {
	s.t.Helper()
	var state *v1.GetEdgeResponse
	eventually(s.t, func() (err error) { state, err = s.state(edge); return err })
	return slices.ContainsFunc(state.Shares, (*v1.Share).GetFenced)
}

func (s *site) backupsOf(edge string) (names []string) { //nolint:unparam // its callers read better for naming the edge
	for _, b := range s.plan.Nodes[slices.Index(s.names, edge)].Backups {
		names = append(names, s.names[b])
	}
	return names
}

func (s *site) doAll(action workload.Action, targets ...string) {
	s.t.Helper()
	for _, target := range targets {
		s.do(action, target)
	}
}

// restart returns once every edge can admit.
func (s *site) restart(targets ...string) {
	s.t.Helper()
	s.doAll(workload.Restart, targets...)
	check(s.t, s.awaitReady())
}
