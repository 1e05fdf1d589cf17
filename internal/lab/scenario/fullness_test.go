package scenario_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

var fullSize = flag.Bool("full", false, "also check fullness at 400 edges and 50,000 reserves a second, which takes gigabytes")

// ideal judges a run in which nothing was answered, for what the ideal broker made of the trace.
func ideal(t *testing.T, w *workload.Workload) *judge.Result {
	t.Helper()
	rec := &record.Record{Header: record.HeaderOf(w)}
	rec.Parts = []record.Part{{}}
	for _, row := range rowsOf(t, w, everyEdge) {
		r := rec.Network.Request(row)
		r.Send(r.Due)
		r.Answer(r.Due, record.Reply{})
		rec.Requests = append(rec.Requests, r)
	}
	return judge.Judge(rec)
}

func TestLinksAreFullUnderTheIdealBroker(t *testing.T) {
	sizes := []scenario.Options{{Edges: 12}, {Edges: 12, Rate: 300, Seed: 1}, {Edges: 400, Rate: 1500, Seed: 2}}
	if *fullSize {
		sizes = append(sizes, scenario.Options{Edges: 400})
	}
	for _, o := range sizes {
		for _, name := range []string{"steady", "stadium", "shift", "mesh"} {
			t.Run(fmt.Sprint(name, o), func(t *testing.T) {
				w := build(t, name, o)
				res := ideal(t, w)
				links := float64(res.Links)
				past90, past95, rejects := float64(res.Ideal.Past90)/links, float64(res.Ideal.Past95)/links, res.Ideal.Rejects.Share()
				t.Logf("%d standing; %.1f%% of links pass 90%%, %.1f%% pass 95%%; %.1f%% rejected",
					res.Standing.Planned, 100*past90, 100*past95, 100*rejects)
				if past90 < 0.15 || past95 < 0.05 || rejects < 0.01 {
					t.Error("the network is too empty")
				}
				if res.Standing.IdealPlaced != res.Standing.Planned {
					t.Errorf("only %d standing rows fit", res.Standing.IdealPlaced)
				}
				if f := res.Focus; f.IdealPeak < 0.99 || f.Sharers < o.Edges/2 {
					t.Errorf("the focus link has %d sharers and peaks at %.3f", f.Sharers, f.IdealPeak)
				}
			})
		}
	}
}

// A policy is tried only where a link comes close to full, and most of all on the way there.
func TestFocusLinksFillAsDescribed(t *testing.T) {
	type span struct{ least, most float64 }
	high, anyFill := span{0.95, 1}, span{0, 1}
	for name, want := range map[string]struct{ start, lowest, peak span }{
		"stadium":  {span{0.4, 0.6}, anyFill, high},
		"step":     {span{0.79, 0.81}, anyFill, high},
		"wake":     {span{0.79, 0.81}, anyFill, high},
		"release":  {high, span{0.55, 0.7}, high},
		"contend":  {high, high, high},
		"flap":     {span{0.91, 0.93}, span{0.85, 1}, anyFill},
		"bursts":   {span{0.84, 0.86}, anyFill, high},
		"chain":    {high, span{0.75, 0.92}, high},
		"hub":      {span{0.92, 0.94}, anyFill, high},
		"overload": {span{0.89, 0.91}, anyFill, high},
	} {
		var fills []float64
		for _, p := range ideal(t, build(t, name, scenario.Options{})).Focus.Fill {
			fills = append(fills, p.Ideal)
		}
		lowest := slices.Index(fills, slices.Min(fills))
		in := func(fill float64, s span) bool { return fill >= s.least && fill <= s.most }
		peak := slices.Max(fills)
		if want.lowest != anyFill {
			peak = slices.Max(fills[lowest:]) // it must fill up again
		}
		if !in(fills[0], want.start) || !in(fills[lowest], want.lowest) || !in(peak, want.peak) {
			t.Errorf("%s: starts at %.3f, is lowest at %.3f and peaks at %.3f; want %v", name, fills[0], fills[lowest], peak, want)
		}
	}
}
