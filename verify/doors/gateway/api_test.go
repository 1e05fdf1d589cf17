package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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

// In this network the edge eN serves 10.N.0.0/16, and its paths begin with the link upN.
const network = `
max_ttl: 1h
trust_disk: true
links:
  - {id: up1, capacity: 100Gbps}
  - {id: up2, capacity: 100Gbps}
  - {id: up3, capacity: 100Gbps}
  - {id: core, capacity: 300Gbps}
  - {id: thin, capacity: 11Mbps}
edges:
  - {id: e1, region: a, subscribers: [10.1.0.0/16, 127.0.0.0/8], paths: {p: [up1, core], iptv: [up1, thin]}}
  - {id: e2, region: b, subscribers: [10.2.0.0/16], paths: {p: [up2, core]}}
  - {id: e3, region: c, subscribers: [10.3.0.0/16], paths: {p: [up3, core]}}
`

func homeAt(edge int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(edge), 0, 7}) }

func reserveOf(id string) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "p", Kbps: 64, Owner: "home", Ttl: durationpb.New(time.Hour), Wait: durationpb.New(time.Second)}
}

// fetch makes a GET, or with a body a POST of JSON, and returns "STATUS EDGE BODY". Headers are names and values in turn.
func fetch(web *http.Client, url, body string, headers ...string) string {
	r, _ := http.NewRequest(http.MethodGet, url, strings.NewReader(body))
	if body != "" {
		r.Method, headers = http.MethodPost, append(headers, "Content-Type", "application/json")
	}
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	answer, err := web.Do(r)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s %s", answer.StatusCode, answer.Header.Get(api.EdgeHeader), text)
}

func has(text string, parts ...string) error {
	return rig.Unless(!slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) }), "want %q in: %.3000s", parts, text)
}

func TestTheWholeAPIAndTheCommandsWorkThroughAGateway(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	command := func(line string, want ...string) {
		t.Helper()
		rig.Check(t, has(c.Headroom(strings.Fields(line+" --api "+g.URL)...), want...))
	}
	command("reserve a --subscriber 10.1.0.7 --path p --rate 1Mbps --ttl 1m --owner home", "up1")
	command("modify a --edge e1 --rate 2Mbps", "2Mbps")
	command("extend a --edge e1 --ttl 1h")
	command("events --edge e1", "admitted")
	command("status", "core")
	command("status e2", "e2")
	command("link core", "e1")
	command("token add support --role read")
	command("token list --edge e3", "support")
	rig.Check(t, has(c.Headroom("get", "a", "--subscriber", "10.1.0.7"), "2Mbps"))
	out, _ := rig.Run(rig.Binary, "get", "a", "--api", g.URL)
	rig.Check(t, has(out, "--edge or --subscriber"))

	rig.Check(t, has(fetch(http.DefaultClient, g.URL+v1.AdmissionService_Reserve_FullMethodName,
		`{"id":"b","path":"p","kbps":64,"ttl":"3600s","owner":"home","wait":"10s"}`, api.SubscriberHeader, "10.2.0.7"), "200 e2", "up2"))
	rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/", ""), "200", "page.js"))
	rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/metrics", ""), "headroom_gateway_call_seconds_count"))
	rig.Check(t, has(fetch(http.DefaultClient, g.URL+"/metrics", "", api.EdgeHeader, "e2"), "200 e2", "headroom_reservations"))

	third := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(3), Patience: rig.Hung})
	_, err := third.Reserve(t.Context(), reserveOf("c"))
	rig.Check(t, err)
	stream, err := third.Stream(t.Context())
	rig.Check(t, err)
	const gets = 100_000 // They fill every window many times.
	found := 0
	for range gets {
		rig.Check(t, stream.Submit(&v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: "c"}}}, func(r *v1.Result, _ error) {
			found += len(r.GetReservation().GetId())
		}))
	}
	rig.Check(t, errors.Join(stream.Close(), rig.Unless(found == gets, "the stream gave %d answers", found)))

	command("list --owner home", "e1", "e2", "e3")
	c.Do(workload.Pause, "e2")
	command("list --owner home", "up1", "up3", "did not answer, so some reservations may be missing: e2.")
	rig.Check(t, has(c.Headroom("list", "--owner", "home", "--json"), "up1", "up3", "missing: e2.", `"incomplete": true`))
	c.Do(workload.Resume, "e2")

	var kinds []v1.Kind
	for page, err := range third.WatchEvents(t.Context(), "") {
		rig.Check(t, err)
		for _, e := range page.Events {
			kinds = append(kinds, e.Kind)
		}
		if len(kinds) > 1 {
			break
		}
		if g.Running() {
			rig.Check(t, g.Stop(syscall.SIGTERM))
			c.StartGatewayAt(g.Address)
			rig.Check(t, third.Release(t.Context(), "c"))
		}
	}
	rig.Check(t, rig.Unless(slices.Equal(kinds, []v1.Kind{v1.Kind_KIND_ADMITTED, v1.Kind_KIND_RELEASED}), "a watch across a restart saw %v", kinds))
}

func TestAGatewayFollowsTheTopologyAndOutlastsTheStewards(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network+"stewards: [{id: m1, region: a}, {id: m2, region: b}, {id: m3, region: c}]\n")
	g := c.StartGateway()
	moved := "10.1.9.9"
	get := func(url string) string {
		return fetch(http.DefaultClient, url+v1.AdmissionService_Get_FullMethodName, `{"id":"x"}`, api.SubscriberHeader, moved)
	}
	rig.Check(t, has(get(g.URL), "404 e1"))
	c.Headroom("apply", "--yes", rig.WriteFile(t, "next.yaml", strings.Replace(c.Headroom("topology"), "10.2.0.0/16", "10.1.9.0/24", 1)))
	rig.Eventually(t, func() error { return has(get(g.URL), "404 e2") })

	for _, machine := range []string{"m1", "m2", "m3"} {
		c.Do(workload.Kill, machine)
	}
	g.AwaitOutput("going on with the last topology")
	address := rig.FreeAddress(t)
	rig.Start(t, rig.Binary, "gateway", "--listen", address, "--api", "http://"+rig.FreeAddress(t)+","+c.API("e3")).AwaitListening(address)
	for _, url := range []string{g.URL, "http://" + address} {
		rig.Check(t, has(get(url), "404 e2"))
	}
}

func TestTheReleasedClientsSessionOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	source := rig.ReleasedSource(t, "36f29d99")
	text, err := os.ReadFile("testdata/session.go.txt")
	rig.Check(t, errors.Join(err, os.WriteFile(filepath.Join(source, "session.go"), text, 0o600), rig.Build(source, "session", "session.go")))

	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	caller := rig.Start(t, filepath.Join(source, "session"), "e2", g.Address)
	caller.AwaitOutput("started on up2")
	_ = g.Stop(syscall.SIGKILL)
	edge := c.Client("e2")
	before, err := edge.Get(t.Context(), "s")
	rig.Check(t, err)
	c.StartGatewayAt(g.Address)
	caller.Await(func() error {
		r, err := edge.Get(t.Context(), "s")
		return errors.Join(err, rig.Unless(r.GetExpiresAt().AsTime().After(before.ExpiresAt.AsTime()), "it has not been renewed"))
	})
}
