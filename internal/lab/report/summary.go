package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"headroom/internal/core/wire"
	"headroom/internal/lab/judge"
)

// section is a titled list of figures. The text and HTML reports show the same ones.
type section struct {
	Title string
	Lines []line
	Table [][]string // its first row names the columns
}

type line struct{ Label, Value string }

func (s *section) add(label, format string, args ...any) {
	s.Lines = append(s.Lines, line{label, fmt.Sprintf(format, args...)})
}

// summarise lists up to limit entries of each short list, and linkRows rows of the table of links.
func summarise(res *judge.Result, limit, linkRows int) []section {
	all := []section{
		load(res), safety(res), falseRejects(res), latencies(res), worstEdges(res), ideal(res),
		cuts(res, limit), events(res, limit), topLinks(res, limit), links(res, linkRows), counters(res),
	}
	return slices.DeleteFunc(all, func(s section) bool { return len(s.Lines)+len(s.Table) == 0 })
}

func headline(res *judge.Result) string {
	return fmt.Sprintf("%s edges, %s links (%s thin), %.0f s; %s", Count(res.Edges), Count(res.Links), Count(res.Thin), res.Duration, res.Source)
}

func verdict(res *judge.Result) string {
	switch {
	case !res.Pass:
		var kinds []string
		for _, v := range res.Violations {
			kinds = append(kinds, fmt.Sprintf("%s (%s)", v.Kind, Count(v.Count)))
		}
		return "FAIL: " + strings.Join(kinds, ", ")
	case !res.Safety.ReadBack:
		return "PASS: nothing overbooked; not read back, so lost and revived are unchecked"
	}
	return "PASS: nothing overbooked, lost or revived"
}

func tallies(counts map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, Count(counts[name])+" "+name)
	}
	return strings.Join(parts, ", ")
}

func load(res *judge.Result) section {
	s, a := section{Title: "Load"}, res.Answers
	s.add("standing", "%s placed of %s", Count(res.Standing.Placed), Count(res.Standing.Planned))
	s.add("requests", "%s (%s a second), %s admitted", Count(a.Requests), Count(int64(float64(a.Requests)/max(float64(res.Duration), 1))), Count(a.Admitted))
	if a.Rejected > 0 {
		s.add("rejected", "%s", tallies(a.Reasons))
	}
	if n := res.Renewals; n != (judge.Renewals{}) {
		s.add("renewals", "%s granted, %s failed; %s reservations lapsed", Count(n.Granted), Count(n.Failed), Count(n.Lapsed))
	}
	if a.Failed+a.EdgeDown > 0 {
		s.add("errors or silence", "%s from healthy edges, %s from edges that were down", Count(a.Failed), Count(a.EdgeDown))
	}
	return s
}

func safety(res *judge.Result) section {
	s, f := section{Title: "Safety"}, res.Safety
	s.add("fullest link", "%s, at %.3f%%", f.PeakLink, 100*f.PeakFill)
	if c := res.Clock; c.Parts > 1 {
		how := "measured"
		if c.Assumed {
			how = "assumed"
		}
		s.add("clocks", "%d parts, each within %.2f ms (%s): the peak was %.3f%% to %.3f%%", c.Parts, c.Error, how, 100*c.PeakAtLeast, 100*c.PeakAtMost)
	}
	if f.ReadBack {
		s.add("read back", "%s live and %s ended", Count(f.LiveReads), Count(f.EndedReads))
	}
	if f.EventsOf > 0 {
		s.add("events", "read for %s requests", Count(f.EventsOf))
	}
	if f.Unreached > 0 {
		s.add("not read", "%s, on edges that were down or cut off", Count(f.Unreached))
	}
	if f.WipedAdmits+f.WipedReleases > 0 {
		s.add("gone with a disk", "%s admits and %s releases, the oldest from %.0f ms before the crash", Count(f.WipedAdmits), Count(f.WipedReleases), f.OldestWiped)
	}
	return s
}

// withHabits marks a count of false rejects that must not pass for the headline.
func withHabits(h judge.Habits) (text string) {
	if h.Hint > 0 {
		text += fmt.Sprintf(", with hints %g ms ahead", h.Hint)
	}
	if h.TopologyWait > 0 {
		text += fmt.Sprintf(", with a wait of %g ms in the topology", h.TopologyWait)
	}
	if h.Lowest > 0 {
		text += fmt.Sprintf(", with a lowest option of %s kbps", Count(int64(h.Lowest)))
	}
	return text
}

func falseRejects(res *judge.Result) section {
	s, f := section{Title: "False rejects" + withHabits(res.Habits)}, res.FalseRejects
	if withHabits(res.Habits) != "" {
		s.add("of plain callers", "not measured; the same run without that gives the headline")
	}
	window := func(label string, w judge.Window) {
		if w.Thin.N == 0 {
			s.add(label, "%s", perMillion(w.All))
			return
		}
		s.add(label, "%s: on thin links %s, on others %s", perMillion(w.All), Count(w.Thin.N), perMillion(w.NotThin))
	}
	window("whole run", f.Whole)
	window(fmt.Sprintf("settled, %.0f s", f.SettledTime), f.Settled)
	s.add("hot edge", "%s on %s", perMillion(f.HotEdge), res.Focus.HotEdge)
	if w := f.WorstSecond; w.N > 0 {
		s.add("worst second", "%s on %s at %d s", outOf(w.Ratio), w.Edge, w.Second)
	}
	if r := res.Retries; r.All.Of > 0 && r.OfFalse.Of > 0 {
		s.add("admitted on retry", "%s; on thin links %s", outOf(r.OfFalse), outOf(r.OfThin))
	}
	if r := res.Retries; r.Wait > 0 {
		window("after a wait", f.AfterRetry)
		s.add("those that waited", "%s, for up to %g ms: %s", Count(r.All.Of), r.Wait, latency(r.Latency))
	} else if r.All.Of > 0 {
		window("after one retry", f.AfterRetry)
	}
	if b := res.Fallbacks; b.Taken.Of > 0 {
		s.add("needless fallbacks", "%s", perMillion(b.False))
	}
	if h := res.Habits; h.Waited.N > 0 {
		s.add("first tries that waited", "%s", outOf(h.Waited))
	}
	if h := res.Habits; h.Raised.N > 0 {
		s.add("raised from the lowest", "%s: %s", outOf(h.Raised), latency(h.RaiseTime))
	}
	return s
}

func ideal(res *judge.Result) section {
	s, id := section{Title: "Against the ideal broker"}, res.Ideal
	s.add("rejects", "%s; ideal %s", percent(id.ActualRejects.Share()), percent(id.Rejects.Share()))
	s.add("carried", "%s of its bandwidth; %s without standing reservations", percent(id.Carried), percent(id.CarriedNew))
	if id.WorstOddsEdge != "" {
		s.add("worst odds", "%.1f points below ideal, on %s", 100*id.WorstOddsGap, id.WorstOddsEdge)
	}
	if id.WorstOddsEdge != "" && res.Retries.All.Of > 0 {
		if id.WorstRetryOddsEdge == "" {
			s.add("after one retry", "no edge below ideal")
		} else {
			s.add("after one retry", "%.1f points below ideal, on %s", 100*id.WorstRetryOddsGap, id.WorstRetryOddsEdge)
		}
	}
	if b := res.Fallbacks; b.Taken.Of > 0 {
		s.add("lesser options", "%s of admits with options; ideal %s", percent(b.Taken.Share()), percent(b.Ideal.Share()))
	}
	for _, c := range res.Classes {
		s.add("class "+c.Name, "%s admitted; ideal %s", outOf(c.Odds), percent(c.IdealOdds.Share()))
	}
	s.add("links past 90%, 95%", "%d, %d; ideal %d, %d", id.ActualPast90, id.ActualPast95, id.Past90, id.Past95)
	s.add("focus link", "%s peaked at %s; ideal %s", res.Focus.Link, percent(res.Focus.PeakFill), percent(res.Focus.IdealPeak))
	return s
}

func events(res *judge.Result, limit int) section {
	s := section{Title: "Events, and false rejects until the next"}
	for _, e := range res.Events[:min(len(res.Events), 4*limit)] {
		settled := "did not settle"
		if e.Settled {
			settled = fmt.Sprintf("settled in %.2f s", e.Settle)
		}
		s.add(fmt.Sprintf("%.1f s", e.At), "%s %s: %s, %s", e.Action, e.Target, Count(e.FalseRejects), settled)
	}
	if more := len(res.Events) - len(s.Lines); more > 0 {
		s.add("", "and %d more, which --json lists", more)
	}
	return s
}

func topLinks(res *judge.Result, limit int) section {
	s, top := section{Title: "Links with most false rejects"}, res.FalseRejects.TopLinks
	for _, b := range top[:min(len(top), limit)] {
		thin := ""
		if b.Thin {
			thin = ", thin"
		}
		s.add(b.Link, "%s at a mean fill of %.1f%% (least %.1f%%); %d sharers%s", tallies(b.Reasons), 100*b.MeanFill, 100*b.MinFill, b.Sharers, thin)
	}
	return s
}

func counters(res *judge.Result) section {
	s, c := section{Title: "Extras, from the nodes' own counters"}, res.Counters
	if c == nil {
		return s
	}
	var classes []string
	for class := range wire.Classes {
		classes = append(classes, fmt.Sprintf("%.3f %s", c.PerRequest[class.String()], class))
	}
	s.add("messages a request", "%s", strings.Join(classes, ", "))
	if r := c.Refills; r != nil {
		s.add("a refill", "p50 %.2f, p90 %.2f, p99 %.1f, at most %.0f ms, of %s at edges without faults", r.P50, r.P90, r.P99, r.Longest, Count(r.Count))
	}
	s.add("quota moved", "%.2f of the bandwidth admitted", c.MovedOverAdmitted)
	s.add("median edge", "%s", nodeLoad(c.Median))
	s.add("most on any edge", "%s", nodeLoad(c.Busiest))
	if m := c.StewardMachines; m != nil {
		s.add("median steward machine", "%s", nodeLoad(m.Median))
		s.add("most on any of those", "%s", nodeLoad(m.Busiest))
	}
	s.addTimings(res)
	return s
}

func nodeLoad(l judge.Load) string {
	if l.MemoryMiB == 0 { // simulated
		return fmt.Sprintf("%d peers, %.0f messages a second", l.Peers, l.Messages)
	}
	return fmt.Sprintf("%.0f%% of a core, %.0f MiB, %d peer connections, %.0f messages a second", 100*l.Cores, l.MemoryMiB, l.Peers, l.Messages)
}
