package page_test

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/page"
)

var screenshot = flag.String("screenshot", "", "save a picture of the page at 1,000 edges to this `FILE`")

// render returns the document once the page's script has run in Chromium. If there is a user, that script
// uses the page in a frame as wide as a phone, and the document holds only what it returns.
func render(t *testing.T, service http.HandlerFunc, user string, args ...string) string {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium on the PATH")
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", page.Handler())
	mux.Handle("POST /headroom.v1.StatusService/", service)
	mux.HandleFunc("GET /user", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, phone, user) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		if policy := w.Header().Get("Content-Security-Policy"); policy != "" {
			w.Header().Set("Content-Security-Policy", strings.Replace(policy, "frame-ancestors 'none'", "", 1))
		}
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	defer server.Close()
	address, budget := server.URL, "2500"
	if user != "" {
		address, budget = address+"/user", "60000"
	}

	args = append(args, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir="+t.TempDir(),
		"--window-size=1440,1000", "--virtual-time-budget="+budget, "--dump-dom")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root otherwise
	}
	document, err := exec.CommandContext(t.Context(), browser, append(args, address)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}

const phone = `<!doctype html><iframe src="/" width="390" height="800"></iframe><script>
const sleep = (seconds) => new Promise((done) => setTimeout(done, 1000 * seconds));
const use = async (page, byId) => { await sleep(1); %s };
onload = async () => {
  const page = frames[0].document;
  document.documentElement.textContent = await use(page, (id) => page.getElementById(id)).catch(String);
};
</script>`

// serve answers GetCluster with what look makes of the request and its number, and GetLink with 25 holders.
func serve(look func(r *v1.GetClusterRequest, n int) *v1.GetClusterResponse) http.HandlerFunc {
	var looks atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		var answer proto.Message = &v1.GetLinkResponse{Link: &v1.Link{}, Holders: append([]*v1.Holder{
			{Edge: "a", QuotaKbps: 9e3, ReservedKbps: 8e3, Health: v1.Health_HEALTH_OK},
			{Edge: markup, QuotaKbps: 5e3, Health: v1.Health_HEALTH_SILENT},
		}, slices.Repeat([]*v1.Holder{{Edge: "idle", Health: v1.Health_HEALTH_OK}}, 23)...)}
		if r.URL.Path == v1.StatusService_GetCluster_FullMethodName {
			request := new(v1.GetClusterRequest)
			body, _ := io.ReadAll(r.Body)
			_ = protojson.Unmarshal(body, request)
			answer = look(request, int(looks.Add(1)))
		}
		body, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(answer)
		_, _ = w.Write(body)
	}
}

func wantAll(t *testing.T, document string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(document, want) {
			t.Errorf("%s is missing from %.1500s", want, document)
		}
	}
}

const markup = `<img src=x onerror=alert(1)>`

func bigCluster() *v1.GetClusterResponse {
	random := rand.New(rand.NewPCG(1, 1))
	c := &v1.GetClusterResponse{
		SeenFrom: markup, GatheredAt: timestamppb.Now(), PlanVersion: 3, LinkCount: 5000, MatchingLinks: 5000, FrozenKbps: 90e6, FrozenLinks: 1,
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
	c.Edges[251].Health, c.Edges[251].AdmitsNothing = v1.Health_HEALTH_FENCED, true
	for i := range 30 {
		reserved, slack := float64(380-5*i)*1e6, float64(random.IntN(8+2*i))*1e6
		c.Links = append(c.Links, &v1.Link{
			Id: fmt.Sprint("link-", i), Steward: "core", CapacityKbps: 400e6, ReservedKbps: reserved, SlackKbps: slack, PoolKbps: 400e6 - reserved - slack,
		})
	}
	c.Links[0] = &v1.Link{Id: markup, CapacityKbps: 400e6, ReservedKbps: 300e6, FrozenKbps: 90e6, SlackKbps: 6e6, PoolKbps: 4e6}
	c.Links[1] = &v1.Link{Id: "lowered", CapacityKbps: 100e6, ReservedKbps: 141e6, ExcessKbps: 41e6, RefusedKbps: 25e6}
	c.Links[2].Id = strings.Repeat("long", 30)
	c.Edges = append(c.Edges, &v1.EdgeSummary{Id: "machine-1", StewardMachine: true, Health: v1.Health_HEALTH_OK, Rejects: &v1.Rejects{}})
	c.MostRefused = c.Links[1:2]
	c.Problems = []*v1.Problem{{Text: "Silent: " + markup + ".", Remedy: "Power it up.", Critical: true}}
	return c
}

func TestShowsAThousandEdgesAndKeepsNamesAsText(t *testing.T) {
	var args []string
	if *screenshot != "" {
		args = append(args, "--screenshot="+*screenshot)
	}
	document := render(t, serve(func(*v1.GetClusterRequest, int) *v1.GetClusterResponse { return bigCluster() }), "", args...)

	const escaped = "&lt;img src=x onerror=alert(1)&gt;"
	wantAll(t, strings.ReplaceAll(document, ` class="figure"`, ""),
		"1,000 edges, 5,000 links, 2 stewards on 1 machine", "996 ok", "1 silent", "1 fenced", "1 admits-nothing", "<td>machine-1</td>", "1 problem to mend",
		escaped+"</button>", `class="frozen" style="width: 22.5%;"`, "<td>75.0%</td><td>22.5%</td>", "90 Gbps on 1 link", "Showing 30 of 5,000 links",
		"<td>Link full</td><td>12,345</td>", "Silent: "+escaped+".</strong> Power it up.", "<td>lowered</td><td>25 Gbps</td><td>141.0%</td>")
	if tiles := strings.Count(document, `<i class="ok" title=`); tiles != 996 {
		t.Errorf("%d tiles are ok", tiles)
	}
	if strings.Contains(document, `<img src="x"`) {
		t.Error("a name became an element")
	}
}

func TestAsksForTheToken(t *testing.T) {
	document := render(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }, "")
	if !strings.Contains(document, `<form id="login">`) || !strings.Contains(document, "needs a token") {
		t.Errorf("got %s", document)
	}
}

func smallCluster() *v1.GetClusterResponse {
	return &v1.GetClusterResponse{
		SeenFrom: "a", GatheredAt: timestamppb.Now(), Rejects: &v1.Rejects{}, MatchingLinks: 1,
		Edges: []*v1.EdgeSummary{{Id: "a", Health: v1.Health_HEALTH_OK, Version: "v1", Rejects: &v1.Rejects{}}},
		Links: []*v1.Link{{Id: "idle", CapacityKbps: 100, SlackKbps: 75, PoolKbps: 25}},
	}
}

func TestAnIdleNetworkIsHealthyAndItsBarsAreEmpty(t *testing.T) {
	document := render(t, serve(func(*v1.GetClusterRequest, int) *v1.GetClusterResponse { return smallCluster() }), "")
	wantAll(t, document, "Healthy:", `<div class="bar free"><i class="reserved" style="width: 0%;"></i><i class="frozen" style="width: 0%;"></i></div>`)
}

func halfUnreached(refuses bool) http.HandlerFunc {
	return serve(func(r *v1.GetClusterRequest, _ int) *v1.GetClusterResponse {
		c := smallCluster()
		if r.UnreachedAreDown {
			c.Problems = []*v1.Problem{{Text: "These edges are silent: b.", Critical: true}}
		} else {
			c.CutOff, c.Unreached = true, []*v1.Address{{Id: "b", Url: "https://b.example:7101", Refuses: refuses}}
		}
		return c
	})
}

func TestANodeThatMayBeCutOffShowsItsLinksButJudgesNoNode(t *testing.T) {
	wantAll(t, render(t, halfUnreached(false), ""),
		"Either it is cut off, or they are down", `<a href="https://b.example:7101/">b</a>`, `<main id="cluster">`, "idle</button>", `<div id="nodes" hidden`)
}

func TestNodesThatRefuseConnectionsAreShownAsDead(t *testing.T) {
	wantAll(t, render(t, halfUnreached(true), ""), "These edges are silent: b.", "taken to be stopped", `aria-label="Other nodes"></nav>`, `<div id="nodes">`)
}

func TestEveryRefusalAndHolderCanBeSeenAndTheKeyboardKeepsItsPlace(t *testing.T) {
	document := render(t, serve(func(_ *v1.GetClusterRequest, n int) *v1.GetClusterResponse {
		c := bigCluster()
		c.Edges, c.MostRefused = c.Edges[990:], slices.Clone(c.Links)
		c.Links[29].RefusedKbps, c.Links[29].Down = 7e3, true
		if n%2 == 0 {
			slices.Reverse(c.Links)
		}
		return c
	}), `const link = () => page.querySelector("button[value=link-29]");
		link().focus();
		link().click();
		await sleep(4);
		const kept = page.activeElement === link();
		page.querySelector("[data-list=holders]")?.click();
		await sleep(1);
		return ["focus " + kept, link().closest("tr").textContent, link().nextSibling.className,
			byId("refused").rows.length + " refuse", page.querySelector(".holders table").rows.length - 1 + " hold"].join("|")`)
	wantAll(t, document, "focus true|", "7 Mbps|bar down|", "|30 refuse|", "|25 hold")
}

func TestWhatIsNotKnownIsNotShownAsNothing(t *testing.T) {
	c := smallCluster()
	c.Stewards, c.Stranded = []*v1.Steward{{Id: "core", Leader: "a"}}, &v1.Stranded{}
	look := serve(func(*v1.GetClusterRequest, int) *v1.GetClusterResponse { return c })
	wantAll(t, render(t, look, ""), "fences: nothing<", "stranded: nothing<", `<td class="figure">unknown</td>`)

	c.Stewards, c.Stranded = append(c.Stewards, &v1.Steward{Id: "north"}), &v1.Stranded{Reservations: 2, Kbps: 5e6, UnknownEdges: 1}
	c.Edges = append(c.Edges, &v1.EdgeSummary{Id: "b", Health: v1.Health_HEALTH_SILENT, Rejects: &v1.Rejects{}}, &v1.EdgeSummary{Id: "c", Health: v1.Health_HEALTH_NO_PATH, Rejects: &v1.Rejects{}})
	wantAll(t, render(t, look, ""), "fences: unknown for the links of 1 steward<", "stranded: 2 reservations of 5 Gbps, and unknown for 1 edge<",
		"leaves out the links of 1 steward", "leaves out 1 edge", "1 no-path")

	c.Edges[2].Stranded = 1 // An edge of 0.8.0 gives no bandwidth.
	wantAll(t, render(t, look, ""), "stranded: 2 reservations, and unknown for 1 edge<")
}

func TestEachListThatIsCutShortCanBeShownWhole(t *testing.T) {
	document := render(t, serve(func(r *v1.GetClusterRequest, _ int) *v1.GetClusterResponse {
		c := smallCluster()
		for i := range 12 {
			c.Problems = append(c.Problems, &v1.Problem{Text: "Wrong.", Remedy: fmt.Sprint("Mend ", i)})
		}
		c.Problems[11].AllNamed = []string{"first", markup}
		if c.RefusingLinks, c.MostRefused = 45, slices.Repeat(c.Links, 30); r.AllRefused {
			c.MostRefused = slices.Repeat(c.Links, 45)
		}
		return c
	}), `for (const list of ["problems", "Mend 11", "refused"]) {
			page.querySelector("[data-list='" + list + "']").click();
			await sleep(2);
		}
		return [byId("problems").children.length + " items", byId("problems").querySelector("p").textContent, byId("refused").rows.length + " refuse"].join("|")`)
	wantAll(t, document, "13 items|first, &lt;img", "|45 refuse")
}

func TestOnAPhoneALinkIsFoundAndOpenedAndACommandStaysSelected(t *testing.T) {
	document := render(t, serve(func(r *v1.GetClusterRequest, n int) *v1.GetClusterResponse {
		c := bigCluster()
		c.Edges = c.Edges[990:]
		c.Problems = []*v1.Problem{{Text: fmt.Sprint("Look ", n), Remedy: "Run 'headroom link-up x'."}}
		if n%2 == 0 {
			c.Problems = append([]*v1.Problem{{Text: "Another comes and goes."}}, c.Problems...)
		}
		if r.LinkFilter != "" {
			c.Links[0].Id = "found " + r.LinkFilter
		}
		return c
	}), `byId("search").value = "x";
		byId("search").dispatchEvent(new Event("input"));
		await sleep(1);
		byId("links").querySelector("button").click();
		page.getSelection().selectAllChildren(byId("problems").querySelector("code"));
		await sleep(5);
		const over = page.documentElement.scrollWidth - page.documentElement.clientWidth;
		return ["over " + over, "selected " + page.getSelection(), byId("links").rows[0].textContent, page.querySelector(".holders").textContent].join("|")`)
	wantAll(t, document, "over 0|", "selected headroom link-up x|", "found x", "(silent)5 Mbpsunknowna9 Mbps8 Mbps")
}

func TestRejectsFromBeforeAHealAreNotShownAsRecent(t *testing.T) {
	document := render(t, serve(func(_ *v1.GetClusterRequest, n int) *v1.GetClusterResponse {
		c := smallCluster()
		switch edge := c.Edges[0]; {
		case n > 30:
			edge.Rejects = &v1.Rejects{CutOff: 9000, LinkFull: 7}
		case n > 12: // Its first report after the heal.
			edge.Rejects.CutOff = 9000
		case n > 2 && n < 6:
			edge.Health = v1.Health_HEALTH_SILENT
		}
		c.Rejects = c.Edges[0].Rejects
		return c
	}), `await sleep(45); return [...byId("rejects").rows].map((row) => [...row.cells].map((cell) => cell.textContent).join(" ")).join("|")`)
	wantAll(t, document, "Link full 7 7 a", "Cut off 9,000 0 a")
}
