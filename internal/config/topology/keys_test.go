package topology

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const everyKey = `max_ttl: 4h
trust_disk: true
classes:
  - {id: emergency}
  - {id: call, up_to: 99.5%}
  - {id: tv, up_to: 90%}
  - {id: bulk}
links:
  - {id: up, capacity: 40Gbps, up_to: {tv: 80 %}}
  - {id: CKT-42, capacity: 200Gbps, was: core-a, labels: {site: "north, \U0001F4E1", rack: 007}}
  - {id: core-b, capacity: 200Gbps}
edges:
  - id: e
    steward: Prefer
    trust_disk: no
    labels: {"null": ""}
    paths:
      tv: {links: [up, CKT-42], protect: [up, core-b]}
`

func TestEveryKeyIsReadAndWrittenBack(t *testing.T) {
	want := &Topology{
		MaxTTL: 4 * time.Hour, Lease: DefaultLease, TrustDisk: plan.TrustAlways,
		Classes: []plan.Class{
			{Name: "emergency", UpTo: plan.Whole}, {Name: "call", UpTo: 995_000}, {Name: "tv", UpTo: 900_000}, {Name: "bulk", UpTo: 900_000},
		},
		Links: []Link{
			{ID: "up", Capacity: 40 * unit.Gbps, UpTo: []plan.Class{{Name: "tv", UpTo: 800_000}}},
			{ID: "CKT-42", Capacity: 200 * unit.Gbps, Was: "core-a", Labels: []plan.Label{{Key: "rack", Value: "007"}, {Key: "site", Value: "north, \U0001F4E1"}}},
			{ID: "core-b", Capacity: 200 * unit.Gbps},
		},
		Edges: []Edge{{
			ID: "e", Region: DefaultRegion, Steward: plan.Prefer, TrustDisk: plan.TrustNever, Labels: []plan.Label{{Key: "null"}},
			Paths: []Path{{Name: "tv", Links: []unit.LinkID{0, 1}, Protect: []unit.LinkID{0, 2}}},
		}},
	}
	texts := []string{everyKey}
	for _, write := range []func(io.Writer) error{want.Write, want.WriteJSON} {
		var text bytes.Buffer
		if err := write(&text); err != nil {
			t.Fatal(err)
		}
		texts = append(texts, text.String())
	}
	texts = append(texts, strings.Replace(texts[2], "\U0001F4E1", `\ud83d\udce1`, 1), "# Not JSON.\r\n\n  "+texts[2])
	for _, text := range texts {
		if got, err := Parse("t", []byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s\ngave %+v, %v", text, got, err)
		}
	}
}

func TestMistakesInTheOptionalKeys(t *testing.T) {
	for _, c := range [][3]string{
		{"trust_disk: true", "trust_disk: maybe", "line 2: trust_disk must be true or false"},
		{"99.5%", "0.995", "line 5: up_to of class \"call\": \"0.995\" is not a percentage"},
		{"99.5%", "80%", "line 6: class \"tv\" may hold up to 90%"},
		{"tv: 80 %", "tv: 101%", "above 100%"},
		{"tv: 80 %", "tv: 99.9%", "line 9: class \"tv\" may hold up to 99.9%"},
		{"tv: 80 %", "TV: 80%", "unknown class \"TV\"; the classes are emergency, call, tv, bulk"},
		{"id: bulk", "id: tv", "line 7: class id \"tv\" is repeated"},
		{"id: core-b,", "id: core-b, was: core-a,", "line 11: was \"core-a\" is repeated"},
		{"007", `"a\nb"`, "control character"},
		{"Prefer", "always", "prefer or avoid"},
		{"[up, core-b]", "[CKT-42, up]", "protects against no cut"},
		{"links: [up, CKT-42], ", "", "path \"tv\" has no links"},
	} {
		if _, err := Parse("t", []byte(strings.Replace(everyKey, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q for %q gave %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestProblemsInJSONHaveTheirLines(t *testing.T) {
	_, err := Parse("t", []byte("{\"max_ttl\": \"1h\",\n\"links\": [{\"id\": \"a\",\n\"capacity\": 10}],\n\"edges\": [{\"id\": \"e\"}]}"))
	if err == nil || !strings.Contains(err.Error(), "line 3: capacity") {
		t.Errorf("got %v", err)
	}
}

func TestTooManyValuesAreRefusedBeforeATreeIsBuilt(t *testing.T) {
	text := []byte("[" + strings.Repeat("a,", MaxValues) + "]")
	var err error
	if allocations := testing.AllocsPerRun(1, func() { _, err = Parse("t", text) }); allocations > 100 || !strings.Contains(err.Error(), "keys and values") {
		t.Errorf("%.0f allocations, %v", allocations, err)
	}
}

func TestCopySizeIsReadAsTypedAndWrittenExactly(t *testing.T) {
	for typed, want := range map[string]string{
		"256MiB": "copy_size: 256MiB", "1.5 gib": "copy_size: 1536MiB", "2000MB": "copy_size: 2GB", "1048577B": "copy_size: 1048577B",
		"256": "with a unit", "256Mbps": "with a unit", "1MB": "not between 1MiB and 1TiB", "9999999999999TiB": "not between",
	} {
		var said strings.Builder
		net, err := Parse("net", []byte("max_ttl: 1h\nlinks: [{id: l, capacity: 1G}]\nedges: [{id: a}]\ncopy_size: "+typed))
		if err == nil {
			err = net.Write(&said)
		}
		if err != nil {
			said.WriteString(err.Error())
		}
		if !strings.Contains(said.String(), want) {
			t.Errorf("%s gives: %s", typed, &said)
		}
	}
}
