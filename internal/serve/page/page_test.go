package page_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/page"
)

var screenshot = flag.String("screenshot", "", "save a picture of the page at 1,000 edges to this `FILE`")

// render returns the document once the page's script has run in Chromium.
func render(t *testing.T, getCluster http.HandlerFunc, args ...string) string {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium on the PATH")
	}
	mux := http.NewServeMux()
	page.Register(mux)
	mux.Handle("POST "+v1.StatusService_GetCluster_FullMethodName, getCluster)
	server := httptest.NewServer(mux)
	defer server.Close()

	args = append(args, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir="+t.TempDir(),
		"--window-size=1440,1000", "--virtual-time-budget=2500", "--dump-dom")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root otherwise
	}
	document, err := exec.CommandContext(t.Context(), browser, append(args, server.URL)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}

const markup = `<img src=x onerror=alert(1)>`

func bigCluster() *v1.GetClusterResponse {
	random := rand.New(rand.NewPCG(1, 1))
	c := &v1.GetClusterResponse{
		SeenFrom: markup, GatheredAt: timestamppb.Now(), PlanVersion: 3, LinkCount: 5000,
		Stewards: []*v1.Steward{{Id: "core", Leader: "edge-0001"}, {Id: markup}},
		Rejects:  &v1.Rejects{LinkFull: 12345},
	}
	for i := range 1000 {
		c.Edges = append(c.Edges, &v1.EdgeSummary{
			Id: fmt.Sprintf("edge-%04d", i), Region: fmt.Sprint("region-", i/100), Health: v1.Health_HEALTH_OK,
			QuotaKbps: 1e6, Horizon: timestamppb.Now(), Rejects: &v1.Rejects{},
		})
	}
	c.Edges[7].Id, c.Edges[7].Region, c.Edges[7].Rejects = markup, markup, c.Rejects
	c.Edges[7].Health, c.Edges[250].Health, c.Edges[600].Health = v1.Health_HEALTH_SILENT, v1.Health_HEALTH_FENCED, v1.Health_HEALTH_DRAINING
	for i := range 30 {
		reserved, slack := float64(380-5*i)*1e6, float64(random.IntN(8+2*i))*1e6
		c.Links = append(c.Links, &v1.Link{
			Id: fmt.Sprint("link-", i), Steward: "core", CapacityKbps: 400e6, ReservedKbps: reserved, SlackKbps: slack, PoolKbps: 400e6 - reserved - slack,
		})
	}
	c.Links[0] = &v1.Link{Id: markup, CapacityKbps: 400e6, ReservedKbps: 300e6, FrozenKbps: 90e6, SlackKbps: 6e6, PoolKbps: 4e6}
	c.Links[1] = &v1.Link{Id: "lowered", CapacityKbps: 100e6, ReservedKbps: 141e6, ExcessKbps: 41e6, RefusedKbps: 25e6}
	c.MostRefused = c.Links[1:2]
	c.Problems = []*v1.Problem{{Text: "Silent: " + markup + ".", Remedy: "Power it up.", Critical: true}}
	return c
}

func TestShowsAThousandEdgesAndKeepsNamesAsText(t *testing.T) {
	var args []string
	if *screenshot != "" {
		args = append(args, "--screenshot="+*screenshot)
	}
	body, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(bigCluster())
	if err != nil {
		t.Fatal(err)
	}
	document := render(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(body) }, args...)

	const escaped = "&lt;img src=x onerror=alert(1)&gt;"
	for _, want := range []string{
		"1,000 edges, 5,000 links", "997 ok", "1 silent", "1 fenced",
		"<td>" + escaped + "</td>", `class="frozen" style="width: 22.5%;"`, "<td>75.0%</td><td>22.5%</td><td>1.5%</td><td>1.0%</td>",
		"<td>Link full</td><td>12,345</td>", "Silent: " + escaped + ".</strong> Power it up.", "<td>lowered</td><td>25 Gbps</td><td>141.0%</td>",
	} {
		if !strings.Contains(document, want) {
			t.Errorf("the page lacks %s", want)
		}
	}
	if tiles := strings.Count(document, `<i class="ok" title=`); tiles != 997 {
		t.Errorf("%d tiles are ok", tiles)
	}
	if strings.Contains(document, `<img src="x"`) {
		t.Error("a name became an element")
	}
}

func TestAsksForTheToken(t *testing.T) {
	document := render(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	if !strings.Contains(document, `<form id="login">`) || !strings.Contains(document, "needs a token") {
		t.Errorf("got %s", document)
	}
}
