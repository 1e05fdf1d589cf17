package clients

import (
	"cmp"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// inEachCluster plays a known issue's story in each language, on a cluster of its own.
func inEachCluster(t *testing.T, story func(t *testing.T, l language, c *rig.Cluster, triggered bool) error) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		rig.KnownIssue(t, func(t *testing.T, triggered bool) error {
			return story(t, l, rig.StartCluster(t, "trust_disk: true"+network), triggered)
		})
	})
}

// ensureNews has another caller take the boxes' id, with a sequence that is not the time.
func ensureNews(t *testing.T, edge *client.Client, owner string) error {
	_, err := edge.Ensure(t.Context(), &v1.EnsureRequest{
		Id: "box", Sequence: 7, Owner: owner, Path: "iptv", Group: "news", Kbps: 8000, Ttl: durationpb.New(time.Minute), Wait: durationpb.New(5 * time.Second),
	})
	return err
}

// unanswered returns a box whose only wish has never reached north, which is up again.
func unanswered(t *testing.T, l language, c *rig.Cluster, address string) *box {
	c.Do(workload.Kill, "north")
	b := startBox(t, l, settings{Addresses: []string{address}, ID: "box", TTLMs: time.Minute.Milliseconds()})
	b.tune("news", 8000)
	for b.expect("trying"); b.await().Trying; {
	}
	c.Do(workload.Restart, "north")
	rig.Eventually(t, func() error {
		_, err := c.Client("north").Admission.List(t.Context(), new(v1.ListRequest))
		return err
	})
	return b
}

func TestKnownIssueAnUnansweredSessionReleasesAnothersWithTheSameOwnerAndTerms(t *testing.T) {
	inEachCluster(t, func(t *testing.T, l language, c *rig.Cluster, triggered bool) error {
		north := c.Client("north")
		rig.Check(t, ensureNews(t, north, map[bool]string{false: "ann"}[triggered]))
		unanswered(t, l, c, c.API("north")).call("off", "{}")
		_, err := north.Get(t.Context(), "box")
		return err
	})
}

// Another owner takes the id while the session's Release is on its way, or in the control before the session looks.
func TestKnownIssueASessionReleasesWhatAnotherHasMadeSinceItLooked(t *testing.T) {
	inEachCluster(t, func(t *testing.T, l language, c *rig.Cluster, triggered bool) error {
		north := c.Client("north")
		edge, err := url.Parse(c.API("north"))
		rig.Check(t, err)
		proxy, transport := httputil.NewSingleHostReverseProxy(edge), &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		proxy.Transport, proxy.ErrorHandler = transport, func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		take := sync.OnceValue(func() error { return ensureNews(t, north, "ann") })
		b := unanswered(t, l, c, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == v1.AdmissionService_Release_FullMethodName {
				_ = take() // It is checked below.
			}
			proxy.ServeHTTP(w, r)
		})))
		if !triggered {
			rig.Check(t, take())
		}
		b.call("off", "{}")
		rig.Check(t, take())
		_, err = north.Get(t.Context(), "box")
		return err
	})
}

// The box is north's. In the control its second address still is too.
func TestKnownIssueAClientThatStartsWhileItsFirstAddressIsDeadBelievesTheSecond(t *testing.T) {
	inEachCluster(t, func(t *testing.T, l language, c *rig.Cluster, triggered bool) error {
		second := map[bool]string{false: "north", true: "south"}[triggered]
		b := startBox(t, l, settings{Addresses: []string{"http://" + rig.FreeAddress(t), c.API(second)}, ID: "box", TTLMs: time.Minute.Milliseconds()})
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
		_, err := c.Client("north").Get(t.Context(), "box")
		return err
	})
}

// In the control the file is replaced before the program starts.
func TestKnownIssueAGoClientKeepsTheCAThatItBeganWith(t *testing.T) {
	t.Parallel()
	edge, current := rig.StartSecuredEdge(t)
	_, former := rig.StartSecuredEdge(t)
	rig.KnownIssue(t, func(t *testing.T, triggered bool) error {
		before, err := os.ReadFile(map[bool]string{false: current, true: former}[triggered])
		after, other := os.ReadFile(current)
		rig.Check(t, cmp.Or(err, other))
		file := rig.WriteFile(t, "client.json", string(before))
		b := startBox(t, languages[0], settings{Addresses: []string{edge}, Credential: file, ID: "box", TTLMs: time.Minute.Milliseconds()})
		b.call("get", `{"id":"box"}`) // It has read the file.
		rig.Check(t, os.WriteFile(file, after, 0o600))
		b.tune("news", 8000)
		b.expect("trying")
		return rig.Unless(b.expect("news@8000|stopped UNAVAILABLE").Playing != "", "it does not trust the edge")
	})
}
