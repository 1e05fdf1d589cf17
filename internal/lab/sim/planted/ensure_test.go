package planted

import "headroom/internal/lab/sim/check"

// ensureBugs each break the order of an id's sequences.
var ensureBugs = []bug{
	{"an Ensure with a lower sequence is weighed", check.Undone, byChaos,
		"edge/admit/ensure.go", "case bars(known, r):", "case (!BUG || state != book.Live) && bars(known, r):"},
	{"a Release does not bar its own sequence", check.Undone, byChaos,
		"edge/admit/ensure.go", "switch repeat := r.Sequence == known.Sequence; {", "if BUG && known.Released() { known.Wish = wish }\nswitch repeat := r.Sequence == known.Sequence; {"},
	{"a Release with a lower sequence ends the id", check.EndedEarly, byChaos,
		"edge/admit/sequence.go", "} else if bars(known, r) {", "} else if (!BUG || state != book.Live) && bars(known, r) {"},
	{"a repeat may move or lower a reservation", check.Undone, byChaos,
		"edge/admit/ensure.go", "case repeat:", "case !BUG && repeat:"},
	{"one sequence may have other terms", check.RepeatDiffers, byChaos,
		"edge/admit/ensure.go", "case repeat && wish != known.Wish:", "case !BUG && repeat && wish != known.Wish:"},
	{"the rejection of an id that is not live records no sequence", check.Undone, byChaos,
		"edge/admit/ensure.go", "case a.Outcome != call.Rejected, d.Trial() != nil,", "case BUG, a.Outcome != call.Rejected, d.Trial() != nil,"},
	{"an expiry bars every sequence", check.NeedlessDoubt, byChaos,
		"edge/charge/charge.go", "if entry.Sequence != 0 &&", "if !BUG && entry.Sequence != 0 &&"},
	{"a break loses the bars of the copy that it takes", check.NeedlessDoubt, byChaos,
		"edge/durable/replayed.go", "func(k book.Key, until unit.Time) {", "func(k book.Key, until unit.Time) {\nif BUG { l.Book.SetBar(k, book.Bar{}) }\n"},
}
