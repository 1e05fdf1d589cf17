package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
)

const hostile = "<script>&\x1b[2J"

// results are a run that overbooks and has hostile names, and one in which nothing happened.
func results() (failed, empty *judge.Result) {
	rec := &record.Record{Header: record.Header{Name: hostile, Network: record.Network{
		Links: []record.Link{{Name: hostile, Capacity: 10}}, Edges: []record.Edge{{Name: hostile}},
		Paths: []record.Path{{Links: []unit.LinkID{0}}},
	}}}
	empty = judge.Judge(rec)
	r := record.NewRequest(time.Second, 0, 11, time.Minute, record.Never)
	r.Send(r.Due)
	r.Answer(r.Due, record.Reply{Outcome: call.OK, Expires: time.Hour})
	rec.Duration, rec.Requests, rec.Parts = 5*time.Second, []record.Request{r}, []record.Part{{}}
	rec.Events = []record.Event{{At: time.Second, Action: record.Shift, Target: hostile}}
	rec.Samples = []record.Sample{{}, {At: time.Second, Moved: 1}}
	rec.LinkSamples = []record.LinkSample{{Pool: 5, Fenced: 1}}
	return judge.Judge(rec), empty
}

func render(t *testing.T, res *judge.Result, write func(io.Writer, *judge.Result) error) string {
	t.Helper()
	var b bytes.Buffer
	if err := write(&b, res); err != nil {
		t.Fatal(err)
	}
	if out := b.String(); strings.Contains(out, "NaN") || strings.Contains(out, "Inf") || strings.Contains(out, "%!") {
		t.Errorf("a figure is not a number:\n%s", out)
	}
	return b.String()
}

func TestEveryFormNamesTheViolationAndKeepsNamesAsText(t *testing.T) {
	res, empty := results()
	if text := render(t, res, Text); !strings.HasSuffix(text, "FAIL: overbooked (1)\n") || strings.Contains(text, "\x1b") {
		t.Errorf("text:\n%q", text)
	}
	page := render(t, res, HTML)
	if !strings.Contains(page, "FAIL: overbooked") || strings.Contains(page, "<script") || strings.Count(page, "<svg") != len(Plots()) {
		t.Errorf("page:\n%s", page)
	}
	var back judge.Result
	if err := json.Unmarshal([]byte(render(t, res, JSON)), &back); err != nil || !back.Has(judge.Overbooked) || back.Name != hostile {
		t.Errorf("JSON: %v, %+v", err, back)
	}
	for _, write := range []func(io.Writer, *judge.Result) error{Text, HTML, JSON} {
		if out := render(t, empty, write); !strings.Contains(out, "short run") {
			t.Errorf("an empty run:\n%s", out)
		}
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	failed, empty := results()
	for _, res := range []*judge.Result{failed, empty} {
		for _, name := range Plots() {
			var svg struct {
				Title string   `xml:"title"`
				Texts []string `xml:"text"`
			}
			out := render(t, res, func(w io.Writer, res *judge.Result) error { return SVG(w, res, name) })
			if err := xml.Unmarshal([]byte(out), &svg); err != nil || svg.Title == "" {
				t.Errorf("%s: %v\n%s", name, err, out)
			}
			if res == failed && svg.Texts[len(svg.Texts)-1] != Printable(hostile) {
				t.Errorf("%s does not mark the event: %q", name, svg.Texts)
			}
		}
	}
}

func TestCount(t *testing.T) {
	for n, want := range map[int]string{0: "0", 999: "999", 1000: "1,000", -123456: "-123,456", 15000000: "15,000,000"} {
		if got := Count(n); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestTheLinkToUpgradeComesFirstAndIsOneThatWasFull(t *testing.T) {
	res, _ := results()
	res.PerLink = []judge.Link{
		{Name: "cut", Refused: 90, IdealPeak: 0.5},
		{Name: "badly shared", Refused: 80, Full: 80, False: 80, IdealPeak: 1},
		{Name: "class at its limit", Refused: 70, Full: 70, IdealPeak: 0.5},
	}
	if second := strings.Split(render(t, res, Text), "\n")[1]; !strings.HasPrefix(second, "Upgrade first: class at its limit") {
		t.Error(second)
	}
	if top, _, _ := strings.Cut(render(t, res, HTML), "<svg"); !strings.Contains(top, "Upgrade first: class at its limit") {
		t.Error(top)
	}
	res.PerLink = res.PerLink[:2]
	if said := upgrade(res); !strings.HasPrefix(said, "No link") {
		t.Error(said)
	}
}
