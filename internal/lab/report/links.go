package report

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
)

// upgrade names the link that refused most for want of capacity. One that refused only falsely, or
// because it was cut, would gain nothing from more.
func upgrade(res *judge.Result) string {
	i := slices.IndexFunc(res.PerLink, func(l judge.Link) bool {
		return l.Full > l.False || l.Refused > l.False && l.IdealPeak >= topology.PromisedFill
	})
	if i < 0 {
		return "No link refused requests for want of capacity."
	}
	l := res.PerLink[i]
	return fmt.Sprintf("Upgrade first: %s (%.4g Gbps). It refused %s requests, and peaked at %s (ideal broker %s).",
		l.Name, l.CapacityGbps, Count(l.Refused), percent(l.PeakFill), percent(l.IdealPeak))
}

// links is the planner's table: how full each link got, and how much it turned away.
func links(res *judge.Result, rows int) section {
	s := section{Title: "Links, by refused bandwidth and then by fill"}
	if rows < len(res.PerLink) {
		s.Title += fmt.Sprintf(" (the first %d; --report and --json have all)", rows)
	}
	s.Table = [][]string{{"link", "Gbps", "sharers", "peak fill", "ideal", "refused", "refused Gbps", "false"}}
	for _, l := range res.PerLink[:min(rows, len(res.PerLink))] {
		sharers := Count(l.Sharers)
		if l.Thin {
			sharers += " (thin)"
		}
		s.Table = append(s.Table, []string{
			l.Name, fmt.Sprintf("%.4g", l.CapacityGbps), sharers, percent(l.PeakFill), percent(l.IdealPeak),
			Count(l.Refused), fmt.Sprintf("%.3f", float64(l.RefusedRate)/float64(unit.Gbps)), Count(l.False),
		})
	}
	return s
}

func cuts(res *judge.Result, limit int) section {
	s := section{Title: "Fibre cuts"}
	for _, c := range res.Cuts[:min(len(res.Cuts), 4*limit)] {
		s.add(fmt.Sprintf("%.1f s", c.At), "%s carried %s: within %.2f s, %s moved and %s were stranded, of which %s moved later",
			c.Link, Count(c.Lying), c.Took, Count(c.Moved-c.Later), Count(c.Stranded), Count(c.Later))
	}
	return s
}
