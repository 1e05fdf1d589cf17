package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
)

const (
	rankedTTL  = 9 * time.Second
	rankedKbps = 100_000
)

// rankedNetwork has three edges whose path "p" is protected by the link that their path "side" takes.
func rankedNetwork(work string) string {
	text := "max_ttl: 1h\nclasses: [{id: call}, {id: tv}]\nlinks: [{id: work, capacity: " + work + "}, {id: spare, capacity: 10Gbps}]\nedges:\n"
	for i := range 3 {
		text += fmt.Sprintf("  - {id: e%d, paths: {p: {links: [work], protect: [spare]}, side: [spare]}}\n", i)
	}
	return text
}

func startRanked(t *testing.T) console {
	t.Helper()
	network, err := topology.Parse("network", []byte(rankedNetwork("10Gbps")))
	check(t, err)
	return console{startCluster(t, network)}
}

// sessions starts so many of the Go client's, on some edges in turn.
func (c console) sessions(count int, class, path string, edges ...string) (started []*client.Session) {
	c.t.Helper()
	for i := range count {
		s, err := c.clients[edges[i%len(edges)]].StartSession(c.t.Context(), &v1.ReserveRequest{
			Id: fmt.Sprint(class, i), Class: class, Path: path, Kbps: rankedKbps, Ttl: durationpb.New(rankedTTL), Wait: durationpb.New(time.Second),
		})
		check(c.t, err)
		started = append(started, s)
	}
	return started
}

func lost(sessions []*client.Session) []*client.Session {
	return slices.DeleteFunc(slices.Clone(sessions), func(s *client.Session) bool { return s.Err() == nil })
}

// expectGivingWay fails unless just so many of the television's sessions and none of the calls end, for a reason, within two ttls of
// some moment. It goes by the stated expiries, and returns once all of the others have been renewed beyond that.
func (c console) expectGivingWay(calls, tv []*client.Session, count int, reason v1.Reason, since time.Time) {
	c.t.Helper()
	all, deadline := slices.Concat(calls, tv), since.Add(2*rankedTTL)
	outlasts := func(s *client.Session) bool { return s.Reservation().ExpiresAt.AsTime().After(deadline) }
	eventually(c.t, func() error {
		open := slices.ContainsFunc(all, func(s *client.Session) bool { return s.Err() == nil && !outlasts(s) })
		return unless(!open, "some sessions are neither renewed nor lost")
	})
	if len(lost(calls)) > 0 || len(lost(tv)) != count {
		c.t.Errorf("%d calls and %d of the television have ended, want none and %d", len(lost(calls)), len(lost(tv)), count)
	}
	for _, s := range lost(all) {
		if rejection, ok := errors.AsType[*client.RejectedError](s.Err()); !ok || rejection.Reason != reason {
			c.t.Errorf("%s has ended with %v", s.Reservation().Id, s.Err())
		}
	}
}

func TestALoweredLinkFitsItsSessionsWithinTwoTTLs(t *testing.T) {
	t.Parallel()
	c := startRanked(t)
	calls, tv := c.sessions(20, "call", "p", "e0", "e1"), c.sessions(70, "tv", "p", "e1", "e2")
	began := time.Now()
	succeeds(t, c.args("apply --yes", writeFile(t, rankedNetwork("6Gbps")))...)
	c.expectGivingWay(calls, tv, 30, v1.Reason_REASON_LINK_FULL, began)
	eventually(t, func() error {
		books, err := c.link("e0", "work")
		return errors.Join(err, unless(books.GetLink().GetExcessKbps() == 0, "the link is still over its capacity"))
	})
}

func TestCallsOutliveTelevisionAfterACut(t *testing.T) {
	t.Parallel()
	c := startRanked(t)
	calls, tv := c.sessions(30, "call", "p", "e0"), c.sessions(90, "tv", "side", "e1", "e2")
	began := time.Now()
	succeeds(t, c.args("link-down work")...)
	c.expectGivingWay(calls, tv, 20, v1.Reason_REASON_KEPT, began)
	eventually(t, func() error {
		stranded := slices.ContainsFunc(calls, func(s *client.Session) bool { return s.Reservation().Stranded })
		return unless(!stranded && len(lost(calls)) == 0, "some calls have not moved")
	})
}
