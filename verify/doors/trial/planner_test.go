package trial

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

type event struct {
	Type, Edge, Subject string
	Time                time.Time
	Data                struct {
		Links               []string
		Link, Class, Reason string
		Kbps                int
		Advisory            bool
	}
}

// rejectedIn describes the rejections among some CloudEvents, and the notices of missing ones.
func rejectedIn(t *testing.T, lines string) string {
	t.Helper()
	var found []string
	for line := range strings.Lines(lines) {
		var e event
		rig.Check(t, json.Unmarshal([]byte(line), &e))
		switch {
		case strings.HasPrefix(e.Type, "headroom.reservation."):
		case time.Since(e.Time).Abs() > time.Hour:
			t.Errorf("the time is wrong in %s", line)
		case e.Type == "headroom.request.rejected":
			found = append(found, fmt.Sprintf("%s %s %v", e.Edge, e.Subject, e.Data))
		default:
			found = append(found, e.Edge+" "+e.Type)
		}
	}
	slices.Sort(found)
	return strings.Join(found, "\n")
}

func (n *network) export(to, state string) string {
	n.t.Helper()
	out, err := exec.CommandContext(n.t.Context(), rig.Binary, "export", "--rejections", "--once", "--to", to, "--state", state, "--dir", n.Dir).Output()
	rig.Check(n.t, err)
	return string(out)
}

func TestEveryTargetGetsEachRefusedIDOnce(t *testing.T) {
	n := start(t, strings.Replace(enforced, "{id: tv}", "{id: tv, enforce: false}", 1))
	n.fill(10_000)
	state := filepath.Join(t.TempDir(), "state.json")
	n.export("-", state) // The filler may have had to wait for quota.
	// Both rates are above the capacity. For a lower one, an edge may say that quota is on its way until it hears from the steward.
	for range 20 {
		byLinks := request("by-links", 10_700, time.Minute)
		byLinks.Path, byLinks.Links, byLinks.Class = "", []string{"outward"}, "call"
		_, first := n.edge.Reserve(t.Context(), request("film", 18_000, time.Minute))
		_, second := n.Client("e0").Reserve(t.Context(), byLinks)
		rig.Check(t, rig.Unless(first != nil && second != nil, "a full link admitted"))
	}
	const want = "e0 by-links {[outward] outward call REASON_LINK_FULL 10700 false}\ne1 film {[core outward] outward tv REASON_LINK_FULL 18000 true}"
	saved, err := os.ReadFile(state)
	rig.Check(t, err)
	fromSaved := func() string { return rig.WriteFile(t, "state.json", string(saved)) }
	expect := func(target, lines, want string) {
		t.Helper()
		if got := rejectedIn(t, lines); got != want {
			t.Errorf("%s has\n%s\nand not\n%s", target, got, want)
		}
	}
	lines := n.export("-", state)
	expect("the output", lines, want)
	expect("the next run's output", n.export("-", state), "")
	answersTheManualsQuestion(t, lines)

	posted := make(chan string, 100)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		posted <- string(body) + "\n"
	}))
	defer hook.Close()
	n.export(hook.URL, fromSaved())
	for lines = ""; len(posted) > 0; {
		lines += <-posted
	}
	expect("the webhook", lines, want)
	expect("the stream", strings.Join(slices.DeleteFunc(n.throughNATS(), func(line string) bool { return strings.Contains(line, "filler") }), ""), want)

	n.Do(workload.Kill, "e0")
	n.Do(workload.Restart, "e0")
	expect("after a crash, the output", n.export("-", state), "e0 headroom.rejections.missing")
}

func (n *network) throughNATS() (lines []string) {
	address := rig.FreeAddress(n.t)
	host, port, _ := strings.Cut(address, ":")
	rig.Start(n.t, rig.Installed(n.t, "nats-server"), "--jetstream", "--store_dir", n.t.TempDir(), "--addr", host, "--port", port).AwaitListening(address)
	n.export("nats://"+address, filepath.Join(n.t.TempDir(), "state.json"))
	conn, err := nats.Connect(address)
	rig.Check(n.t, err)
	defer conn.Close()
	streams, err := conn.JetStream()
	rig.Check(n.t, err)
	for sequence := uint64(1); ; sequence++ {
		m, err := streams.GetMsg("HEADROOM_EVENTS", sequence)
		if errors.Is(err, nats.ErrMsgNotFound) {
			return lines
		}
		rig.Check(n.t, err)
		lines = append(lines, string(m.Data)+"\n")
	}
}

// answersTheManualsQuestion runs the manual's jq commands, about today.
func answersTheManualsQuestion(t *testing.T, lines string) {
	rig.Installed(t, "jq")
	manual, err := os.ReadFile("../../../docs/operating/planning.md")
	rig.Check(t, err)
	script := strings.Join(regexp.MustCompile("(?s)jq -.*?events.jsonl[^\n]*").FindAllString(string(manual), -1), "\n")
	var first event
	rig.Check(t, json.NewDecoder(strings.NewReader(lines)).Decode(&first))
	notice := `{"type":"headroom.rejections.missing","edge":"e2","data":{"since":"2020-01-01T00:00:00Z","until":"2999-01-01T00:00:00Z"}}`
	script = strings.NewReplacer("2027-01-09", first.Time.UTC().Format(time.DateOnly), "events.jsonl", rig.WriteFile(t, "events.jsonl", lines+lines+notice)).Replace(script)
	out, err := rig.Run("sh", "-ec", script)
	rig.Check(t, err)
	has(t, out, "1\t18000\toutward\ttv\tREASON_LINK_FULL\n", "1\t10700\toutward\tcall\tREASON_LINK_FULL\n", "e2\t2020")
}

type dashboard struct {
	Panels []struct {
		Title   string
		Targets []struct{ Expr string }
	}
}

// ask returns a query's values by the values of their labels.
func ask(prometheus, query string) (map[string]float64, error) {
	query = strings.NewReplacer("$__range", "10m", "$__interval_ms", "600000", "$__interval", "10m", "$class", ".*").Replace(query)
	response, err := http.PostForm(prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	values := map[string]float64{}
	for _, r := range answer.Data.Result {
		values[strings.Join(slices.Sorted(maps.Values(r.Metric)), " ")], _ = strconv.ParseFloat(fmt.Sprint(r.Value[1]), 64)
	}
	return values, errors.Join(err, rig.Unless(answer.Error == "", "%s: %s", query, answer.Error))
}

func TestTheDashboardNamesTheLinkToUpgrade(t *testing.T) {
	program := rig.Installed(t, "prometheus")
	n := start(t, onTrial)
	n.fill(9900)
	n.Headroom("link-down", "inward")
	// A burst before the first scrape makes series whose first value is most of their whole.
	const burst, later = 1000, 200
	refuse := func(ctx context.Context, id string, count int, pause time.Duration) {
		var edges sync.WaitGroup
		for _, edge := range []string{"e0", "e1"} {
			c := n.Client(edge)
			edges.Go(func() {
				for i := range count / 2 {
					r := request(fmt.Sprint(id, i), 4000, time.Minute)
					_, _ = c.Reserve(ctx, r)
					_, _ = c.Reserve(ctx, r)
					r.Id, r.Path = "up-"+r.Id, "up"
					_, _ = c.Reserve(ctx, r)
					time.Sleep(pause)
				}
			})
		}
		edges.Wait()
	}
	refuse(t.Context(), "burst", burst, 0)
	address := rig.FreeAddress(t)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	rig.Check(t, err)
	// Nothing is frozen here. That rule records its zeros too, since a broken query also gives nothing.
	quick := strings.NewReplacer("interval: 1m", "interval: 2s", "offset 1m", "offset 2s", "offset 2m", "offset 4s", `"frozen"}) > 0`, `"frozen"}) >= 0`).Replace(string(rules))
	config := fmt.Sprintf("global: {scrape_interval: 1s}\nrule_files: [%q]\nscrape_configs: [{job_name: headroom, http_sd_configs: [{url: %q}]}]",
		rig.WriteFile(t, "rules.yml", quick), n.API("e0")+"/targets")
	rig.Start(t, program, "--config.file", rig.WriteFile(t, "prometheus.yml", config), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address)
	rig.Eventually(t, func() error {
		up, err := ask("http://"+address, "count(count_over_time(headroom_edge_info[1m]) > 1)")
		return errors.Join(err, rig.Unless(up[""] == 3, "Prometheus has scraped %v", up))
	})
	refuse(t.Context(), "later", later, 30*time.Millisecond)

	text, err := os.ReadFile("../../../deploy/grafana.json")
	rig.Check(t, err)
	var d dashboard
	rig.Check(t, json.Unmarshal(text, &d))
	type row struct {
		labels      string
		least, most float64
	}
	about := func(labels string, value float64) row { return row{labels, value * 0.97, value * 1.03} }
	const all = burst + later
	want := []row{
		about("outward", all), about("outward", 4000*all), {"outward", 2000 * all, 8000 * all}, about("outward", 10_000), {"outward", 0.5, 1}, {"outward", 0, 0},
		{"outward", 1, 8000 * all}, about("outward", 0.99), about("link_full", all/10), about("true tv", 2*all/10), about("e0 tv", all/2), about("inward link_down", all),
	}
	for _, panel := range d.Panels {
		for _, target := range panel.Targets {
			var w row
			w, want = want[0], want[1:]
			if strings.Contains(target.Expr, "reserved:full") { // It counts evaluations, so it is judged as a share of all of them.
				target.Expr = "(" + target.Expr + ") / on (link) count_over_time(link:headroom_link_reserved:top10[$__range])"
			}
			rig.Eventually(t, func() error {
				got, err := ask("http://"+address, target.Expr)
				value, found := got[w.labels]
				right := found && w.least <= value && value <= w.most && (panel.Title != d.Panels[0].Title || len(got) == 1)
				return errors.Join(err, rig.Unless(right, "%s: %s gives %v, and not %v", panel.Title, target.Expr, got, w))
			})
		}
	}
	rig.Check(t, rig.Unless(len(want) == 0, "the dashboard lacks %d queries", len(want)))
}

func TestAStandbyThatTakesOverAdvisesAndIsExported(t *testing.T) {
	n := start(t, strings.Replace(enforced, "{id: e1,", "{id: e1, enforce: false, standby: {id: e1b},", 1))
	state := filepath.Join(t.TempDir(), "state.json")
	refuse := func(id string) string {
		rig.Eventually(t, func() error {
			_, err := n.edge.Reserve(t.Context(), request(id, 20_000, time.Minute))
			rejected, ok := errors.AsType[*client.RejectedError](err)
			return rig.Unless(ok && rejected.Advisory && rejected.NeverFits(), "a request above the capacity gives %v", err)
		})
		return rejectedIn(t, n.export("-", state))
	}
	has(t, refuse("before"), "e1 before {[core outward]", "20000 true}")
	rig.Eventually(t, func() error {
		edge, err := n.edge.Status.GetEdge(t.Context(), new(v1.GetEdgeRequest))
		return errors.Join(err, rig.Unless(edge.GetPair().GetPaired(), "the pair is %v", edge.GetPair()))
	})
	n.Do(workload.Kill, "e1")
	has(t, refuse("after"), "e1 after {[core outward]", "20000 true}", "e1 headroom.rejections.missing")
}
