package pair

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

const (
	own, standby = "e0", "e0b"
	subscriber   = "10.1.0.7"

	standbyKey = ", standby: {id: e0b}"
	topology   = `
max_ttl: 1h
trust_disk: true
links: [{id: l, capacity: 100Gbps}]
edges:
  - {id: e0, subscribers: [10.1.0.0/16], paths: &paths {p: [l], up: [l], down: [l]}` + standbyKey + `}
  - {id: e1, paths: *paths}
  - {id: e2, paths: *paths}
`
)

var other = map[string]string{own: standby, standby: own}

type network struct {
	*rig.Cluster
	t       *testing.T
	gateway string // This is its URL, once ways has started one.
}

func start(t *testing.T, yaml string) *network {
	t.Helper()
	t.Parallel()
	return &network{Cluster: rig.StartCluster(t, yaml), t: t}
}

func (n *network) url(half string) string {
	if half == standby {
		return n.Edges()[0].StandbyAPI
	}
	return n.API(half)
}

func (n *network) eitherHalf() *client.Client {
	return rig.Connect(n.t, n.url(own), client.Options{Standby: n.url(standby), Patience: rig.Hung})
}

func (n *network) view(half string) (*v1.GetEdgeResponse, error) {
	c, err := client.New(n.url(half), client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Status.GetEdge(n.t.Context(), &v1.GetEdgeRequest{})
}

// paired waits until both halves say so, and returns the leader.
func (n *network) paired() (leader string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		first, _ := n.view(own)
		second, _ := n.view(standby)
		a, b := first.GetPair(), second.GetPair()
		leader = a.GetLeader()
		return rig.Unless(a.GetPaired() && b.GetPaired() && leader != "" && leader == b.Leader, "the halves say %v and %v", a, b)
	})
	return leader
}

func (n *network) leads(half string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		_, err := get(n.t.Context(), n.url(half)+"/healthz")
		return err
	})
}

// restart stops a half cleanly, as for an upgrade.
func (n *network) restart(half string) {
	n.t.Helper()
	n.Do(workload.Stop, half)
	n.Do(workload.Restart, half)
	n.paired()
}

// says waits until a command prints a text.
func (n *network) says(text string, command ...string) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		out, _ := rig.Run(rig.Binary, append(command, "--dir", n.Dir)...)
		return rig.Unless(strings.Contains(out, text), "%v lacks %q:\n%s", command, text, out)
	})
}

func request(id string) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "p", Kbps: 1, Ttl: durationpb.New(time.Hour), Owner: "home", Wait: durationpb.New(10 * time.Second)}
}

func get(ctx context.Context, url string) (string, error) { return fetch(ctx, http.MethodGet, url, "") }

func reserveInJSON(ctx context.Context, url, id string) error {
	text, err := fetch(ctx, http.MethodPost, url+v1.AdmissionService_Reserve_FullMethodName, fmt.Sprintf(`{"id":%q,"path":"p","kbps":1,"ttl":"3600s","wait":"10s"}`, id))
	return rig.Unless(strings.Contains(text, `"admitted"`), "%s%v", text, err)
}

func fetch(ctx context.Context, method, url, body string) (string, error) {
	return fetchWith(ctx, method, url, body, api.SubscriberHeader, subscriber)
}

func fetchWith(ctx context.Context, method, url, body, header, value string) (string, error) {
	r, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	r.Header = http.Header{"Content-Type": {"application/json"}, header: {value}}
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return string(text), rig.Unless(err == nil && answer.StatusCode/100 == 2, "%s gives %s: %s%v", url, answer.Status, text, err)
}
