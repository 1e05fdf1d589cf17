package topology

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"headroom/internal/core/unit"
)

const sample = `max_ttl: 4h
links:
  - {id: up-001, capacity: 200Gbps}
  - {id: core-1, capacity: 3.2Tbps}
edges:
  - id: edge-001
    region: north
    paths:
      iptv: [up-001, core-1]
      call: [core-1]
`

var parsedSample = &Topology{
	MaxTTL: 4 * time.Hour, Lease: 10 * time.Minute,
	Links: []Link{{ID: "up-001", Capacity: 200 * unit.Gbps}, {ID: "core-1", Capacity: 3200 * unit.Gbps}},
	Edges: []Edge{{ID: "edge-001", Region: "north", Paths: []Path{{Name: "call", Links: []unit.LinkID{1}}, {Name: "iptv", Links: []unit.LinkID{0, 1}}}}},
}

func edited(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sample) }

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	if err != nil {
		t.Fatal(err)
	}
	json := "{\n\t\"edges\": [{\"id\":\"edge-001\",\"region\":\"north\",\"api\":null,\n\t\t\"paths\":{\"iptv\":[\"up-001\",\"core-1\"],\"call\":[\"core-1\"]}}],\n" +
		"\t\"links\": [{\"id\":\"up-001\",\"capacity\":\"200G\"},{\"id\":\"core-1\",\"capacity\":\"3.2 Tbit\\/s\"}],\n\t\"max_ttl\": \"4h\"\n}"
	for name, text := range map[string]string{
		"clean":        sample,
		"BOM":          "\ufeff" + sample,
		"UTF-16":       utf16,
		"CRLF":         edited("\n", "\r\n"),
		"blank lines":  edited("\n", "  \n\n"),
		"markers":      "---\n" + sample + "---\n",
		"letter case":  edited("max_ttl: 4h", "Max_TTL: 4H", "capacity", "Capacity", "Gbps", "gbps"),
		"words":        edited("4h", "4 hours\nlease: 10 min"),
		"JSON":         json,
		"JSON and BOM": "\ufeff" + json,
		"alias":        edited("id: core-1", "id: &core core-1", "core-1]", "*core]"),
		"merge":        edited("region: north", "<<: {region: north, id: overridden}"),
		"self-merge":   edited("- id: edge-001", "- &self\n    <<: *self\n    id: edge-001"),
	} {
		if got, err := Parse("t.yaml", []byte(text)); err != nil || !reflect.DeepEqual(got, parsedSample) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestEachMistakeGivesItsLineAndCause(t *testing.T) {
	second := sample + "  - id: edge-002\n    region: south\n"
	for _, c := range []struct {
		text  string
		line  int
		cause string
	}{
		{"", 0, "empty"},
		{"# nothing\n", 0, "empty"},
		{"- a\n", 1, "must be a mapping"},
		{sample + "---\n" + sample, 11, "second document"},
		{edited("    region", "\tregion"), 7, "never tabs"},
		{"```yaml\n" + sample + "```\n", 1, "Markdown fence"},
		{edited("max_ttl: ", "max_ttl:\u00a0"), 1, "no-break space"},
		{edited("[core-1]\n", "[core-1\n"), 11, "not valid YAML"},
		{edited("north", "n\xf8rth"), 7, "not text in UTF-8"},
		{edited("north", "n\x00rth"), 7, "control character"},
		{edited("max_ttl: 4h\n", ""), 1, "no max_ttl"},
		{edited("4h", "3600"), 1, "with a unit"},
		{edited("4h", "500ms"), 1, "between 1s and 366 days"},
		{edited("4h", "4h\nlease: 0s"), 2, "lease"},
		{edited("4h", "4h\nMAX_TTL: 1h"), 2, "repeated; it is first on line 1"},
		{edited("region", "regoin"), 7, `unknown key "regoin"`},
		{edited("200Gbps", "200"), 3, "no unit"},
		{edited("200Gbps", "200GB/s"), 3, "bytes"},
		{edited(", capacity: 200Gbps", ""), 3, "no capacity"},
		{edited("edges:", "  - {id: core-1, capacity: 1G}\nedges:"), 5, "repeated; it is first on line 4"},
		{edited("[core-1]", "[core-1, core-1]"), 10, "twice"},
		{edited("[core-1]", "[core-2]"), 10, `unknown link "core-2"`},
		{edited("[core-1]", "[Core-1]"), 10, "letter case matters"},
		{edited("[core-1]", "[]"), 10, "empty"},
		{edited("[core-1]", "core-1"), 10, "must be a list"},
		{edited("[core-1]", "["+strings.Repeat("core-1,", 65)+"]"), 10, "the limit is 64"},
		{edited("call:", "iptv:"), 10, "repeated"},
		{edited("edge-001", "../etc"), 6, "ASCII letters"},
		{edited("edge-001", strings.Repeat("e", 64)), 6, "longer than 63"},
		{edited("north", `"north\e[2J"`), 7, "does not print"},
		{edited("north", `"=1+1"`), 7, "start with a letter or digit"},
		{sample + "  - {id: EDGE-001, region: r}\n", 11, "repeated; it is first on line 6"},
		{sample + "  - id: edge-002\n", 11, "no region, but others"},
		{second + "    peer: http://a:1\n", 13, "host:port"},
		{second + "    api: a:70000\n", 13, "port from 1 to 65535"},
		{second + "    peer: :7100\n", 13, "host name"},
		{second + "    peer: a:1\n  - {id: edge-003, region: r, peer: A:1}\n", 14, "repeated; it is first on line 13"},
		{strings.Repeat("#", MaxFileBytes+1), 0, "32 MiB"},
	} {
		_, err := Parse("t.yaml", []byte(c.text))
		bad, ok := errors.AsType[*FileError](err)
		if !ok || len(bad.Problems) != 1 || bad.Problems[0].Line != c.line || !strings.Contains(bad.Problems[0].Cause, c.cause) {
			t.Errorf("want only line %d: %s; got %v", c.line, c.cause, err)
		}
	}
}

func TestAllMistakesAreReportedAtOnce(t *testing.T) {
	_, err := Parse("t.yaml", []byte(edited("4h", "soon", "3.2Tbps", "3.2", "[core-1]", "[nowhere]")))
	want := `t.yaml: line 1: max_ttl: "soon" is not a duration with a unit, such as 90s, 10m or 4h
t.yaml: line 4: capacity of link "core-1": "3.2" has no unit; add kbps, Mbps, Gbps or Tbps
t.yaml: line 10: path "call" goes over unknown link "nowhere"`
	if err == nil || err.Error() != want {
		t.Errorf("got\n%v\nwant\n%s", err, want)
	}
}

func TestAliasesCannotExpandWithoutLimit(t *testing.T) {
	var text strings.Builder
	text.WriteString("max_ttl: 1h\nlinks: [{id: a, capacity: 1G}]\nedges:\n- &m0 {id: e}\n")
	for i := 1; i < 50; i++ {
		fmt.Fprintf(&text, "- &m%d {id: e%d, <<: [*m%d, *m%d]}\n", i, i, i-1, i-1)
	}
	if _, err := Parse("t.yaml", []byte(text.String())); err == nil || !strings.Contains(err.Error(), "expands") {
		t.Errorf("got %v", err)
	}
}

func FuzzWriteReadsBack(f *testing.F) {
	f.Add([]byte(sample))
	f.Add(builtin)
	f.Add([]byte(edited("core-1", `"null"`, "up-001", "007", "iptv", `"a: b, [c] #d"`, "north", "Tromsø\n    peer: '[::1]:7100'\n    api: 0.0.0.0:1")))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Parse("in", data)
		if err != nil {
			return
		}
		var text bytes.Buffer
		if err := first.Write(&text); err != nil {
			t.Fatal(err)
		}
		if second, err := Parse("out", text.Bytes()); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%s\nreads back as %+v, %v", &text, second, err)
		}
	})
}
