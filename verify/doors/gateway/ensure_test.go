package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/verify/doors/rig"
)

func TestABoxChangesChannelInJSONThroughAGateway(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	post := func(method, body string) string {
		return fetch(http.DefaultClient, g.URL+"/headroom.v1.AdmissionService/"+method, body, api.SubscriberHeader, "10.1.0.7")
	}
	wish := func(sequence int, group string, kbps int) string {
		return fmt.Sprintf(`{"id":"box-17","sequence":"%d","path":"iptv","options":[{"kbps":25000},{"kbps":%d}],"group":%q,"ttl":"90s","wait":"2s"}`, sequence, kbps, group)
	}
	rig.Eventually(t, func() error {
		return has(post("Ensure", wish(10, "news", 8000)), `200 e1 {"admitted":{"id":"box-17"`, `"kbps":8000`, `"expiresIn":"`)
	})
	for _, step := range [][]string{
		{"Ensure", wish(12, "sport", 9000), `{"admitted":`, `"group":"sport"`},
		{"Ensure", wish(11, "film", 8000), `"standing":{`, `"group":"sport"`, `"outdated":true,"sequence":"12"`},
		{"Ensure", wish(12, "film", 8000), "409", "already_exists"},
		{"Ensure", wish(13, "film", 12000), `{"rejected":{"reason":"REASON_LINK_FULL"`, `"standing":{`, `"group":"sport"`, `"expiresIn":"`},
		{"Batch", `{"operations":[{"ensure":` + wish(13, "film", 12000) + `}]}`, "REASON_REJECTED_BEFORE", `"standing":{`},
		{"Batch", `{"operations":[{"release":{"id":"box-17","sequence":"12"}},{"ensure":` + wish(12, "sport", 9000) + `}]}`, `"outdated":true`, `"sequence":"13"`, `"standing":{`},
		{"Release", `{"id":"box-17","sequence":"13"}`, "200 e1 {}"},
		{"Ensure", wish(13, "film", 12000), `200 e1 {"outdated":true,"sequence":"13"}`},
		{"Batch", `{"operations":[{"ensure":` + wish(14, "news", 8000) + `}]}`, `{"admitted":`, `"expiresIn":"`},
		{"Ensure", `{"id":"box-17","path":"iptv","kbps":1,"ttl":"90s"}`, "400", "sequence must be above zero"},
		{"ListRejections", `{}`, `"call":"ensure"`},
	} {
		rig.Check(t, has(post(step[0], step[1]), step[2:]...))
	}
	rig.Check(t, holds(t, c.Client("e1"), 8000))
}

func TestTheGoClientEnsuresAndSaysWhatStands(t *testing.T) {
	t.Parallel()
	edge := rig.StartCluster(t, network).Client("e1")
	wish := func(sequence uint64, kbps uint32) *v1.EnsureRequest {
		return &v1.EnsureRequest{Id: "box", Sequence: sequence, Path: "iptv", Kbps: kbps, Group: fmt.Sprint("channel-", sequence), Ttl: durationpb.New(time.Minute)}
	}
	rig.Eventually(t, func() error { _, err := edge.Ensure(t.Context(), wish(1, 10)); return err })
	_, err := edge.Ensure(t.Context(), wish(2, 10_000)) // The edge has to fetch quota, and decides a change only once.
	rig.Check(t, err)

	_, err = edge.Ensure(t.Context(), wish(3, 12_000))
	if rejected, ok := errors.AsType[*client.RejectedError](err); !ok || !rejected.NeverFits() || rejected.Standing.Reservation.GetKbps() != 10_000 || rejected.Standing.ExpiresIn < 50*time.Second {
		t.Errorf("too high a rate gives %#v", err)
	}
	_, alone := edge.Ensure(t.Context(), wish(2, 10_000))
	_, together := edge.Atomic(t.Context(), &v1.Operation{Call: &v1.Operation_Ensure{Ensure: wish(2, 10_000)}})
	for _, err := range []error{alone, together} {
		if outdated, ok := errors.AsType[*client.OutdatedError](err); !ok || outdated.Sequence != 3 || outdated.Standing.Reservation == nil {
			t.Errorf("a late copy gives %#v", err)
		}
	}
	rig.Check(t, errors.Join(edge.ReleaseSequence(t.Context(), "box", 2), holds(t, edge, 10_000)))
	rig.Check(t, errors.Join(edge.ReleaseSequence(t.Context(), "box", 3), holds(t, edge, 0)))
}

var timedCalls = regexp.MustCompile(`headroom_call_duration_seconds_count\S* (\d+)`)

func TestTheGateAdmitsANewViewerInOneCallAndWritesNothingForItsNextPiece(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	calls := func() int {
		found := timedCalls.FindStringSubmatch(fetch(http.DefaultClient, c.API("e1")+"/metrics", ""))
		rig.Check(t, rig.Unless(found != nil, "the edge counts no calls"))
		n, err := strconv.Atoi(found[1])
		rig.Check(t, err)
		return n
	}
	rig.Eventually(t, func() error { return has(knock(g, "id=first&path=p&kbps=1"), "204") })
	before := calls()
	const pieces = 3
	for range pieces {
		rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/gate?id=tv&path=p&kbps=1", "", api.SubscriberHeader, "10.1.0.7"), "204"))
	}
	if made := calls() - before; made > pieces {
		t.Errorf("%d pieces took %d calls", pieces, made)
	}
	if changes := eventsOf(t, edge, "tv", v1.Kind_KIND_CHANGED); len(changes) > 0 {
		t.Errorf("they wrote %v", changes)
	}
}

// The edge forgets an id a minute after its end, and would then take the viewer for a new one.
func TestAViewerUnderAnotherIDIsNotBookedAgainUnderItsOwn(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	ask := func(query string) error {
		return has(fetch(http.DefaultClient, g.URL+"/gate?id=tv&kbps=1&"+query, "", api.SubscriberHeader, "10.1.0.7"), "204")
	}
	rig.Eventually(t, func() error { return ask("path=p&ttl=1s") })
	for end := time.Now().Add(call.DeadTime + 3*time.Second); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		rig.Check(t, ask("path=iptv&ttl=20s"))
	}
	if admits := eventsOf(t, edge, "tv", v1.Kind_KIND_ADMITTED); len(admits) != 2 {
		t.Errorf("two paths took these admits: %v", admits)
	}
}

// A gateway of 0.8.0 gives a viewer another id without keeping its own dead.
func TestAViewerWhoIsBookedPassesWhateverItsOwnIDIsRejectedFor(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g, edge := c.StartGateway(), c.Client("e1")
	rig.Eventually(t, func() error {
		_, err := edge.Reserve(t.Context(), &v1.ReserveRequest{Id: "tv~again-1", Path: "iptv", Kbps: 1, Owner: "10.1.0.7", Ttl: durationpb.New(time.Hour)})
		return err
	})
	c.Headroom("link-down", "thin")
	rig.Eventually(t, func() error { return has(knock(g, "id=new&path=iptv&kbps=1"), "REASON_LINK_DOWN") })
	rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/gate?id=tv&path=iptv&kbps=1", "", api.SubscriberHeader, "10.1.0.7"), "204"))
}
