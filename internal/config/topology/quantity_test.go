package topology

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestParseCapacity(t *testing.T) {
	for text, want := range map[string]unit.Kbps{
		"400Gbps": 400e6, "2.5 Gbit/s": 2.5e6, "400G": 400e6, "10000Mbps": 10e6, "64kbps": 64, "3.2Tbps": 3.2e9,
		"100mbps": 100e3, "1 Gb/s": 1e6, "10Gb": 10e6, "1GBit/s": 1e6, "64K": 64, "64000bps": 64, ".5g": 500e3,
		"1.544\u00a0Mbps": 1544, "8.2Gbps": 8.2e6, "010Mbps": 10e3, "1.Gbps": 1e6,
	} {
		if got, err := ParseCapacity(text); got != want || err != nil {
			t.Errorf("%q: got %d, %v; want %d", text, got, err, want)
		}
	}
	for text, cause := range map[string]string{
		"400": "no unit", "400GB": "bytes", "400GBps": "bytes", "400 MB/s": "bytes", "400GBPS": "bytes", "400gb": "bytes",
		"1 gbyte/s": "bytes", "1GiB": "bytes", "1Gibps": "unknown unit", "2,5Gbps": "comma", "-1G": "positive", "": "positive",
		"0Gbps": "zero", "1500bps": "whole", "1001T": "limit", "1e3M": "positive",
	} {
		if got, err := ParseCapacity(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %d, %v; want %q", text, got, err, cause)
		}
	}
}

func TestCapacitiesAreFormattedExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		k := 1 + unit.Kbps(r.Int64N(int64(MaxCapacity))>>r.IntN(40))
		if back, err := ParseCapacity(FormatCapacity(k)); back != k {
			t.Fatalf("%d is written as %s, which reads as %d, %v", k, FormatCapacity(k), back, err)
		}
	}
	if got := FormatCapacity(RoundCapacity(3_196_543_210)); got != "3.2Tbps" {
		t.Errorf("got %s", got)
	}
}

func TestDurations(t *testing.T) {
	for text, want := range map[string]string{
		"90s": "1m30s", "3600s": "1h", "10 min": "10m", "1 hour 30 minutes": "1h30m", "2 Days": "48h", "1d12h": "36h", "-200ms": "-200ms", "10s": "10s",
	} {
		if got, err := ParseDuration(text); err != nil || FormatDuration(got) != want {
			t.Errorf("%q: got %v, %v; want %s", text, got, err, want)
		}
	}
	for _, text := range []string{"", "60", "1 month", "04:00:00", "1.5d", "1 30m"} {
		if got, err := ParseDuration(text); err == nil {
			t.Errorf("%q: got %v", text, got)
		}
	}
}

func TestThinLinks(t *testing.T) {
	topo := &Topology{MaxTTL: time.Hour, Links: []Link{
		{ID: "just enough", Capacity: 4 * unit.Gbps}, {ID: "thin", Capacity: 2 * unit.Gbps},
		{ID: "hopeless", Capacity: 100 * unit.Mbps}, {ID: "own", Capacity: unit.Mbps},
	}}
	for range 4 {
		topo.Edges = append(topo.Edges, Edge{Paths: []Path{{Name: "a", Links: []unit.LinkID{0, 1, 2}}, {Name: "b", Links: []unit.LinkID{1}}}})
	}
	topo.Edges[0].Paths[1].Links = []unit.LinkID{3}
	thin := topo.ThinLinks(DefaultLargestRequest)
	if len(thin) != 2 || thin[0] != (ThinLink{1, 4, 0.9, false}) || thin[1] != (ThinLink{2, 4, 0, true}) {
		t.Errorf("got %v", thin)
	}
	if thin := topo.ThinLinks(64); len(thin) != 0 {
		t.Errorf("for small requests, got %v", thin)
	}
	if thin := Builtin().ThinLinks(DefaultLargestRequest); len(thin) != 0 {
		t.Errorf("the built-in network has thin links: %v", thin)
	}
}
