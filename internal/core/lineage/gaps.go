package lineage

import (
	"slices"
	"sort"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// maxGaps bounds the gaps through a loop of breaks.
const maxGaps = 32

// Gap is the time of a break's tail: what the edge did after the end of the log that the break took.
type Gap struct {
	Taken unit.IncarnationID `pb:"1"` // The log was this incarnation's. It is zero if there was none.
	From  unit.Time          `pb:"2"`
	To    unit.Time          `pb:"3"` // It names the incarnation that the break began.

	// Rejoined is set if a running edge broke. Its run began then, on a log that lacked a tail, and has lost nothing of its own.
	Rejoined unit.Time `pb:"4" since:"6"`

	// Forgets is when the edge may begin to forget which of the tail's reservations have ended. It is zero while none has.
	Forgets unit.Time `pb:"5" since:"7"`
}

// admits returns the first and the last time at which the tail may have admitted, each as a revision would date it.
// A run that knew of no tail has kept no lasting tombstones, so the milliseconds that it shares with one are left out.
func (g Gap) admits() (first, last unit.Time) {
	if g.Rejoined != 0 {
		return call.AdmitDate(g.From).Add(call.AdmitGrain), call.AdmitDate(g.Rejoined).Add(-call.AdmitGrain)
	}
	return call.AdmitDate(g.From), call.AdmitDate(g.To)
}

// Gaps lists an edge's latest breaks, oldest first.
type Gaps []Gap

// Add returns the gaps with one more.
func (gs Gaps) Add(g Gap) Gaps { return append(slices.Clone(gs[max(0, len(gs)-maxGaps+1):]), g) }

// Last returns the zero Gap if the edge has never broken.
func (gs Gaps) Last() Gap {
	if len(gs) == 0 {
		return Gap{}
	}
	return gs[len(gs)-1]
}

// Since returns the gaps that end after a time.
func (gs Gaps) Since(t unit.Time) Gaps {
	return gs[sort.Search(len(gs), func(i int) bool { return gs[i].To > t }):]
}

// Forgetting returns the gaps as they are once something about their tails is remembered only until a time.
func (gs Gaps) Forgetting(at unit.Time) (_ Gaps, changed bool) {
	later := func(g Gap) bool { return g.Forgets == 0 || g.Forgets > at }
	if !slices.ContainsFunc(gs, later) {
		return gs, false
	}
	gs = slices.Clone(gs)
	for i, g := range gs {
		if later(g) {
			gs[i].Forgets = at
		}
	}
	return gs, true
}

// Remembered returns the gaps of which nothing is forgotten by a time. An older gap never forgets later.
func (gs Gaps) Remembered(t unit.Time) Gaps {
	return gs[sort.Search(len(gs), func(i int) bool { return gs[i].Forgets == 0 || gs[i].Forgets > t }):]
}

// Made reports whether a revision may have been given out in a tail.
func (gs Gaps) Made(r call.Revision) bool {
	return slices.ContainsFunc(gs, func(g Gap) bool { return g.From < r.Passed() && r.Made() <= g.To })
}

// Admitted reports whether a revision may be of a reservation that was first admitted in a tail.
func (gs Gaps) Admitted(r call.Revision) bool {
	date := r.AdmittedBy(r.Passed() - 1)
	return slices.ContainsFunc(gs, func(g Gap) bool {
		first, last := g.admits()
		return first <= date && date <= last
	})
}

// CouldClaim reports whether some revision of a reservation, which the log has had since a time, may pass for Admitted.
func (gs Gaps) CouldClaim(r call.Revision, began unit.Time) bool {
	if began > gs.Last().To && r.AdmittedBy(began) == call.AdmitDate(began) { // That was its first admit.
		return false
	}
	return slices.ContainsFunc(gs, func(g Gap) bool {
		first, last := g.admits()
		return r.AdmittedBy(last) >= first
	})
}

// Hide reports whether a revision of a live reservation was lost in a tail, given the one that it has now.
// The log has all that led to that one, so an earlier one is lost only if a break came between them.
func (gs Gaps) Hide(named, present call.Revision) bool {
	if len(gs) == 0 || named == present {
		return false
	}
	before := sort.Search(len(gs), func(i int) bool { return gs[i].To >= present.Made() })
	return present.Before(named) || gs[:before].Made(named)
}

// Precede reports whether a revision is of a reservation that was admitted after the last break.
// One that was lost in the tail and admitted again keeps the date of its first admit.
func (gs Gaps) Precede(r call.Revision) bool {
	return gs.Last().To < r.Made() && gs.Last().From < r.AdmittedBy(r.Passed()-1)
}

// After returns the time to make a revision by. A gap ends a little after its break, to allow for the clocks' errors.
func (gs Gaps) After(now unit.Time) unit.Time { return max(now, gs.Last().To.Add(call.RevisionGrain)) }

// Reach returns the time up to which the log has the records of a fenced incarnation, or zero.
func (gs Gaps) Reach(fence unit.IncarnationID) (t unit.Time) {
	for _, g := range gs {
		if g.Taken.Began() <= fence.Began() {
			t = max(t, g.From)
		}
	}
	return t
}
