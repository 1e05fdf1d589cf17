package verdict

import (
	"time"

	"headroom/verify/audit/history"
)

// showCosts gives what each fault cost until the next began. It judges nothing. A first try that a
// dead edge could not answer is counted apart from the false rejects, and thin links and protected paths are left out.
func (j *judge) showCosts() {
	for i, f := range j.Faults {
		window := span{f.Start, j.Length}
		if i+1 < len(j.Faults) {
			window.to = j.Faults[i+1].Start
		}
		var rejects, unanswered int
		var last time.Duration
		for _, op := range j.missed {
			if op.Sent < window.from || op.Sent >= window.to {
				continue
			}
			last = max(last, op.Sent-f.Ending)
			if op.Outcome == history.Rejected || op.Outcome == history.Live {
				rejects++
			} else {
				unanswered++
			}
		}
		var most, atEnd history.Kbps
		for _, seen := range j.Links {
			if seen.Link == "tight" && window.from < seen.Sent && seen.Done < window.to {
				most, atEnd = max(most, seen.FrozenKbps), seen.FrozenKbps
			}
		}
		percent := func(kbps history.Kbps) float64 {
			return 100 * float64(kbps) / float64(max(1, j.Network.Links["tight"].Capacity))
		}
		j.figure("cost of %v, over %.1fs: %d false rejects and %d unanswered of %d, the last %v after the repair and the first admit %v; frozen on tight at most %.1f%%, finally %.1f%%",
			f, (window.to - window.from).Seconds(), rejects, unanswered,
			len(j.firsts(func(op *history.Op) bool { return window.from <= op.Sent && op.Sent < window.to })),
			last.Round(time.Millisecond), j.resumed(f, "wide").Round(time.Millisecond), percent(most), percent(atEnd))
	}
}
