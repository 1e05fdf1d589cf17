package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"headroom/internal/core/unit"
)

const (
	sampleTopology = `max_ttl: 1h
links: [{id: core, capacity: 1Gbps}]
edges:
  - {id: a, region: north, paths: {tv: [core], call: [core]}}
  - {id: b, region: north, paths: {tv: [core]}}
  - {id: c, region: south, paths: {tv: [core]}}
`
	sampleTrace = `at_ms,edge,path,kbps,ttl_s,hold_s
-1,a,tv,8000,3600,0.25
0.5,b,tv,2000,60,
12.125,a,call,64,3600,10
`
	sampleEvents = `at_ms,action,target,amount
10,shift,kick-off,
20,cut,region:north,
30,clock,c,-90s
40,heal,all,
`
)

var (
	sampleRows = []Row{
		{At: -time.Millisecond, Edge: 0, Path: 1, Rate: 8000, TTL: time.Hour, Hold: 250 * time.Millisecond},
		{At: 500 * time.Microsecond, Edge: 1, Rate: 2000, TTL: time.Minute, Hold: Never},
		{At: 12125 * time.Microsecond, Edge: 0, Seq: 1, Rate: 64, TTL: time.Hour, Hold: 10 * time.Second},
	}
	parsedEvents = []Event{
		{At: 10 * time.Millisecond, Action: Shift, Target: "kick-off"},
		{At: 20 * time.Millisecond, Action: Cut, Target: "region:north", Edges: []unit.NodeID{0, 1}},
		{At: 30 * time.Millisecond, Action: Clock, Target: "c", Edges: []unit.NodeID{2}, Amount: -90 * time.Second},
		{At: 40 * time.Millisecond, Action: Heal, Target: All, Edges: []unit.NodeID{0, 1, 2}},
	}
)

func folder(t testing.TB, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func load(t testing.TB, trace, events string) (*Workload, error) {
	t.Helper()
	return Load(folder(t, map[string]string{topologyFile: sampleTopology, traceFile: trace, eventsFile: events}))
}

func rowsOf(t testing.TB, w *Workload, edges ...unit.NodeID) (all []Row) {
	t.Helper()
	rows, err := w.OpenEdges(func(e unit.NodeID) bool { return edges == nil || slices.Contains(edges, e) })
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		all = append(all, row)
	}
	if err := rows.Err(); err != nil {
		t.Fatal(err)
	}
	return all
}

func replacing(pairs ...string) func(string) string { return strings.NewReplacer(pairs...).Replace }

func byLine(change func(fields []string) []string) func(string) string {
	return func(text string) string {
		var out strings.Builder
		for line := range strings.Lines(text) {
			fmt.Fprintln(&out, strings.Join(change(strings.Split(strings.TrimSpace(line), ",")), ","))
		}
		return out.String()
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	for name, change := range map[string]func(string) string{
		"clean": replacing(),
		"BOM":   func(s string) string { return "\ufeff" + s },
		"UTF-16 with tabs": func(s string) string {
			s, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replacing(",", "\t")(s))
			return s
		},
		"CR":               replacing("\n", "\r"),
		"CRLF":             replacing("\n", "\r\n"),
		"no final newline": strings.TrimSpace,
		"blank rows":       replacing("\n", "\n\n  \n,,,\n"),
		"comments":         replacing("\n", "\n# at_ms,edge,path\n#1,a,tv,1,1,1\n"),
		"title":            func(s string) string { return "\nsep=,\nFriday's peak,,\n" + s },
		"spaces":           replacing(",", " , "),
		"letter case":      func(s string) string { return replacing("KICK-OFF", "kick-off")(strings.ToUpper(s)) },
		"typed header":     replacing("at_ms", "At ms", "hold_s", "hold-s"),
		"semicolons":       replacing(",", ";"),
		"decimal commas":   replacing(",", ";", ".", ","),
		"whole as decimal": replacing("8000", "8000.0", "3600", "3.6e3"),
		"column order":     byLine(func(f []string) []string { slices.Reverse(f); return f }),
		"extra columns":    byLine(func(f []string) []string { return slices.Concat([]string{"n"}, f, []string{`"a, b"`, ""}) }),
		"quotes":           byLine(func(f []string) []string { return []string{`"` + strings.Join(f, `","`) + `"`} }),
	} {
		w, err := load(t, change(sampleTrace), change(sampleEvents))
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if rows := rowsOf(t, w); !slices.Equal(rows, sampleRows) || !reflect.DeepEqual(w.Events, parsedEvents) {
			t.Errorf("%s: got %v and %v", name, rows, w.Events)
		}
		if rows := rowsOf(t, w, 0); !slices.Equal(rows, []Row{sampleRows[0], sampleRows[2]}) {
			t.Errorf("%s: edge a has %v", name, rows)
		}
		if w.Size != (Size{1, 2}) || w.Duration != 40*time.Millisecond || w.Largest != 8000 {
			t.Errorf("%s: got %+v", name, w)
		}
	}
}

func TestALaterNumberSettlesTheDecimalMark(t *testing.T) {
	w, err := load(t, "at_ms;edge;path;kbps;ttl_s;hold_s\n1,250;a;tv;1;1;\n2,5;a;tv;1;1;\n", "")
	if err != nil || rowsOf(t, w)[0].At != 1250*time.Microsecond {
		t.Errorf("got %v, %v", w, err)
	}
}

func TestBadTraces(t *testing.T) {
	header := strings.Join(traceColumns, ",")
	for want, change := range map[string]func(string) string{
		"the file is empty":                             func(string) string { return "\n" },
		"no rows below the header":                      func(string) string { return header },
		"line 1: there is no header":                    replacing(header, ""),
		"line 1: there is no column hold_s":             replacing("hold_s", "hold_ms"),
		"line 1: there are two columns named kbps":      replacing("hold_s", "hold_s,kbps"),
		"line 1: this is not UTF-8":                     replacing("_", "_\x00"),
		`line 3: edge "z" is not in the topology`:       replacing(",b,", ",z,"),
		`line 3: edge b has no path "call"`:             replacing("b,tv", "b,call"),
		"line 4: at_ms 0.4 is earlier":                  replacing("12.125", "0.4"),
		"line 4: at_ms -1 is earlier":                   replacing("12.125", "-1"),
		`line 4: at_ms "1e300" is too large`:            replacing("12.125", "1e300"),
		`line 4: at_ms "NaN" is not a plain number`:     replacing("12.125", "NaN"),
		`line 2: kbps "0" is not a whole number`:        replacing("8000", "0"),
		`line 2: kbps "8.5" is not a whole number`:      replacing("8000", "8.5"),
		`line 2: kbps "8.000" may have decimals or`:     replacing("8000", "8.000"),
		`line 2: kbps "8,000" is not a plain number`:    replacing("8000", `"8,000"`),
		`line 2: kbps "8,000" may have decimals or`:     replacing(",", ";", "8000", "8,000", "0.", ""),
		`kbps "8,000" is not a plain number, with no`:   replacing(",", ";", "8000", "8,000"),
		`line 2: at_ms "#N/A" is not a plain number`:    replacing("-1", "#N/A"),
		`line 3: kbps "2.000" has a point, but`:         replacing(",", ";", ".", ",", "2000", "2.000"),
		"line 2: the row has 7 fields":                  replacing("8000", "8,000"),
		"line 3: the row has 5 fields":                  replacing("60,\n", "60\n"),
		`line 3: ttl_s "" is empty`:                     replacing(",60,", ",,"),
		`line 3: ttl_s "3601" must be above 0 and at`:   replacing(",60,", ",3601,"),
		`line 4: hold_s "-10" is negative`:              replacing(",10\n", ",-10\n"),
		`line 3: extraneous or missing " in quoted`:     replacing(",b,", `,"b,`),
		"line 3: the line is longer than 64 KiB":        replacing(",b,", ","+strings.Repeat("b", 1<<20)+","),
		`line 6: edge "z"`:                              replacing("at_ms", "title\n\nat_ms", "0.25\n", "0.25\n\n", ",b,", ",z,"),
		"line 4: edge a has no path \"fax\"":            replacing(",b,", ",z,", "call", "fax"),
		`line 3: ttl_s "1,800" is not a plain number`:   replacing(",60,", ";1,800;", ",", ";"),
		`line 3: ttl_s "1.800,5" is not a plain number`: replacing(",60,", ";1.800,5;", ",", ";", ".", ","),
	} {
		if _, err := load(t, change(sampleTrace), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.300v\nwant %s", err, want)
		}
	}
}

func TestBadEvents(t *testing.T) {
	for rows, want := range map[string]string{
		"1,explode,a":                     `line 2: unknown action "explode"`,
		"1,kill,z":                        `line 2: unknown target "z"`,
		"1,kill,region:east":              `line 2: no edge is in region "east"`,
		"-1,kill,a":                       "line 2: at_ms -1 is before",
		"1,clock,a":                       "line 2: clock needs a duration",
		"1,slow,a,5":                      "with a unit",
		"1,slow,a,-5s":                    "cannot delay",
		"1,kill,a,5s":                     "takes no amount",
		"1,shift,\x1b[2J":                 "a label is one line",
		"5,kill,a\n4,wipe,a":              "line 3: wipe needs a to be killed, stopped or powered off first",
		"1,kill,a\n2,wipe,region:north":   "line 3: wipe needs b to be killed, stopped or powered off first",
		"1,kill,a\n2,restart,a\n3,wipe,a": "line 4: wipe needs a",
		"1,kill,a\n2,restore,a":           "line 3: restore needs an earlier copy of a",
	} {
		if _, err := load(t, sampleTrace, "at_ms,action,target,amount\n"+rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", rows, err, want)
		}
	}
}

func TestFileNames(t *testing.T) {
	w, err := Load(folder(t, map[string]string{"Topology.YML": sampleTopology, "Trace.csv": sampleTrace, "EVENTS.CSV": sampleEvents}))
	if err != nil || len(w.Events) != len(parsedEvents) {
		t.Errorf("other letter case: got %v, %v", w, err)
	}
	if w, err := Load(folder(t, map[string]string{"topology.json": sampleTopology, traceFile: sampleTrace})); err != nil || w.Events != nil {
		t.Errorf("no events: got %v, %v", w, err)
	}
	for want, files := range map[string]map[string]string{
		"not a workload folder": {topologyFile: sampleTopology},
		"keep one":              {topologyFile: sampleTopology, "topology.json": sampleTopology, traceFile: sampleTrace},
	} {
		if _, err := Load(folder(t, files)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestWrite(t *testing.T) {
	w, err := load(t, sampleTrace, sampleEvents)
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(t.TempDir(), "new")
	if err := w.Write(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{traceFile: sampleTrace, eventsFile: replacing("-90s", "-1m30s")(sampleEvents)} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
	if err := w.Write(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("writing over a folder gave %v", err)
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	dir = t.TempDir()
	if err := w.Write(ctx, dir); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupted write gave %v", err)
	}
	if _, err := Load(dir); err == nil {
		t.Error("an interrupted folder loads")
	}
}

func FuzzPlainNumbersMatchStrconv(f *testing.F) {
	for _, s := range []string{"0", "007", "1.", "12.125", "0.0000004", "999999999.5", "1234567890", "1.2.3", "1e3", "1,5", "", "."} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		n := numbers{decimal: '.'}
		got, ok := n.plain(s, 1e6)
		if want, err := strconv.ParseFloat(s, 64); ok && (err != nil || got != int64(math.Round(want*1e6))) {
			t.Errorf("%q: got %d, want %v, %v", s, got, want*1e6, err)
		}
	})
}

func BenchmarkLoad(b *testing.B) {
	const rows = 1_000_000
	var trace strings.Builder
	fmt.Fprintln(&trace, strings.Join(traceColumns, ","))
	for i := range rows {
		fmt.Fprintf(&trace, "%.3f,a,tv,8000,3600,%.3f\n", float64(i)/49, float64(i%977)/7)
	}
	dir := folder(b, map[string]string{topologyFile: sampleTopology, traceFile: trace.String()})
	for b.Loop() {
		if _, err := Load(dir); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(rows*float64(b.N)/b.Elapsed().Seconds(), "rows/s")
}
