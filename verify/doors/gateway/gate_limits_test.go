package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/verify/doors/rig"
)

func knock(g *rig.Gateway, query string) string {
	return fetch(http.DefaultClient, g.URL+"/gate?ttl=10m&"+query, "", api.SubscriberHeader, "10.1.0.7")
}

func TestAViewerOfManyPathsHasAnIDForEach(t *testing.T) {
	t.Parallel()
	const channels = 20
	var paths strings.Builder
	for n := range channels {
		fmt.Fprintf(&paths, "channel%d: [up1], ", n)
	}
	c := rig.StartCluster(t, strings.Replace(network, "iptv:", paths.String()+"iptv:", 1))
	g, ids := c.StartGateway(), []string{"tv", strings.Repeat("v", call.MaxIDBytes)}
	for _, id := range ids {
		for n := range 2 * channels {
			rig.Check(t, has(knock(g, fmt.Sprintf("id=%s&kbps=1&path=channel%d", id, n%channels)), "204"))
		}
	}
	rig.Check(t, holds(t, c.Client("e1"), 2*channels))
}

func TestAViewerStepsDownAtAnEdgeWithNoMemoryToNoteIt(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "64MiB")
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	rig.Eventually(t, func() error { return has(knock(g, "id=tv&path=iptv&kbps=8000"), "204") })
	for _, kbps := range []string{"8000", "2000"} {
		rig.Eventually(t, func() error { return has(knock(g, "id=noted&path=p&kbps="+kbps), "204") })
	}
	for n, full := 0, false; !full; {
		batch := new(v1.BatchRequest)
		for range 400 {
			n++
			r := reserveOf(fmt.Sprintf("%0120d", n))
			r.Group, r.Owner = r.Id, r.Id
			batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
		}
		answer, err := edge.Admission.Batch(t.Context(), batch)
		rig.Check(t, err)
		rig.Check(t, rig.Unless(n < 1e6, "the edge's memory does not fill"))
		full = codes.Code(answer.Results[0].GetError().GetCode()) == codes.ResourceExhausted
	}
	rig.Check(t, has(knock(g, "id=tv&path=iptv&kbps=2000"), "204"))

	rig.Check(t, has(knock(g, "id=noted&path=p&kbps=4000"), "204"))
	answer, err := edge.Admission.Get(t.Context(), &v1.GetRequest{Id: "noted"})
	rig.Check(t, err)
	if r := answer.Reservation; r.Kbps != 8000 || strings.Contains(r.Group, "2000 kbps") {
		t.Errorf("a piece at 4000 kbps was allowed, and the booking may fall below that: %v", r)
	}
}

// A gateway that is paused delivers its note late, and a piece at the higher rate may have been allowed just before.
func TestARateStandsForHalfATTLFromWhenItsNoteArrives(t *testing.T) {
	t.Parallel()
	const ttl = 8 * time.Second
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func(kbps int) error {
		return has(fetch(http.DefaultClient, fmt.Sprintf("%s/gate?id=tv&path=iptv&ttl=%s&kbps=%d", g.URL, ttl, kbps), "", api.SubscriberHeader, "10.1.0.7"), "204")
	}
	rig.Check(t, errors.Join(ask(8000), ask(2000)))
	time.Sleep(ttl / 4)
	for r, err := range edge.List(t.Context()) {
		rig.Check(t, err)
		for _, note := range []string{"", r.Group} {
			if _, err := edge.Admission.Modify(t.Context(), &v1.ModifyRequest{Id: r.Id, Group: &note}); status.Code(err) != codes.NotFound {
				rig.Check(t, err)
			}
		}
	}
	rig.Eventually(t, func() error { return errors.Join(ask(2000), holds(t, edge, 2000)) })
	var noted *v1.Event
	for _, e := range eventsOf(t, edge, "tv", v1.Kind_KIND_CHANGED) {
		switch r := e.Reservation; {
		case r.Id != "tv", r.Revision == noted.GetReservation().GetRevision():
		case r.Kbps == 8000:
			noted = e
		case e.At.AsTime().Sub(noted.GetAt().AsTime()) < ttl/2:
			t.Fatalf("the note came at %s, and the rate fell at %s", noted.GetAt().AsTime(), e.At.AsTime())
		}
	}
}

func TestTheGateAllowsNoPieceThatMayOutlastARefusedViewer(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	rig.Eventually(t, func() error { return has(knock(g, "id=tv&path=iptv&kbps=8000"), "204") })
	c.Headroom("link-down", "thin")
	get := func() *v1.Reservation {
		answer, err := edge.Admission.Get(t.Context(), &v1.GetRequest{Id: "tv"})
		rig.Check(t, err)
		return answer.Reservation
	}
	rig.Eventually(t, func() error { return rig.Unless(get().Stranded, "the edge has yet to hear of the cut") })
	rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/gate?id=tv&path=iptv&kbps=8000&ttl=1h", "", api.SubscriberHeader, "10.1.0.7"), `403 e1 rejected on link "thin"`))
	rig.Check(t, has(knock(g, "id=tv&path=iptv&kbps=8000"), "204")) // Over half of this ttl is left.

	// A new gateway has had no admit or extension to tell it the edge's time.
	rig.Check(t, has(knock(c.StartGateway(), "id=tv&path=iptv&kbps=8000"), "204"))
}

func TestAViewerWhoReturnsAtItsExpiryNeedsRoomOnlyOnce(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func() error {
		return has(fetch(http.DefaultClient, g.URL+"/gate?id=tv&path=iptv&kbps=8000&ttl=1s", "", api.SubscriberHeader, "10.1.0.7"), "204")
	}
	rig.Eventually(t, ask)
	for holds(t, edge, 0) != nil {
		time.Sleep(2 * time.Millisecond)
	}
	rig.Check(t, ask())
}

func TestAViewerStepsDownAlthoughItsOldRateIsNotRenewed(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func(kbps int) string {
		return fetch(http.DefaultClient, fmt.Sprintf("%s/gate?id=tv&path=iptv&ttl=30s&kbps=%d", g.URL, kbps), "", api.SubscriberHeader, "10.1.0.7")
	}
	rig.Eventually(t, func() error { return has(ask(8000), "204") })
	rig.Check(t, has(ask(2000), "204"))
	c.Headroom("link-down", "thin")
	rig.Eventually(t, func() error { ask(2000); return holds(t, edge, 2000) })
}
