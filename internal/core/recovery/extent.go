package recovery

import (
	"slices"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// maxExtents bounds them through a loop of reboots. The earliest is never forgotten, and stands for those that are.
const maxExtents = 256

// Extent is how much the log holds of an earlier incarnation's records. An operator decides by it whether admits are missing.
type Extent struct {
	_           struct{} `cbor:",toarray"`
	Incarnation unit.IncarnationID
	Reaches     unit.Time // The log has them all up to this time, which is zero if it has no whole part of them.
	Heard       unit.Mark // Some other node has heard of them up to here.
}

// ownExtent is what a whole log that reaches a time has of its own incarnation. Until its proof is confirmed, it may lack all that a rival did.
func (r *Record) ownExtent(reaches unit.Time) Extent {
	if r.Unconfirmed {
		reaches = min(reaches, r.Unrivalled)
	}
	return Extent{Incarnation: r.Lineage.Head().Incarnation, Reaches: reaches}
}

// extend adds to what is known of an incarnation, and reports whether that was news.
func (r *Record) extend(news Extent) bool {
	i := slices.IndexFunc(r.Extents, func(x Extent) bool { return x.Incarnation == news.Incarnation })
	r.Extents = slices.Clone(r.Extents)
	if i < 0 {
		if len(r.Extents) >= maxExtents {
			oldest := 0
			if r.Extents[0] == r.earliest() {
				oldest = 1
			}
			r.Extents = slices.Delete(r.Extents, oldest, oldest+1)
		}
		r.Extents = append(r.Extents, news)
		return true
	}
	x, was := &r.Extents[i], r.Extents[i]
	x.Reaches = max(x.Reaches, news.Reaches)
	if news.Heard.Pos > x.Heard.Pos {
		x.Heard = news.Heard
	}
	return *x != was
}

// Reaches returns the time up to which the log has the records behind a fence, or zero. A later incarnation's say nothing of them.
func (r *Record) Reaches(fence unit.IncarnationID) (t unit.Time) {
	for _, x := range r.Extents {
		if x.Incarnation == fence || lineage.Precedes(x.Incarnation, fence) {
			t = max(t, x.Reaches)
		}
	}
	return t
}

// ReachesForAll is Reaches for the earliest incarnation that may have left something which the log lacks.
func (r *Record) ReachesForAll() unit.Time { return r.earliest().Reaches }

// Covers reports whether the log has all that the edge did up to a time, t, and all that later incarnations did up to another.
func (r *Record) Covers(t, later unit.Time) bool {
	first := r.earliest()
	return t <= first.Reaches && r.CoversSince(first.Incarnation, t, later)
}

// CoversSince is Covers for what one incarnation and the later ones did. An original may have run on beside a later one.
func (r *Record) CoversSince(first unit.IncarnationID, t, later unit.Time) bool {
	lacks := func(x Extent) bool {
		return lineage.Precedes(first, x.Incarnation) && !lineage.DatedAfter(x.Incarnation, later) && x.Reaches < later
	}
	return !r.belies(first) && t <= r.Reaches(first) && !slices.ContainsFunc(r.Extents, lacks)
}

// Follows reports whether the log has all that the edge did from a change until a time.
func (r *Record) Follows(change lineage.Stamp, t unit.Time) bool {
	incarnation, known := r.Lineage.IncarnationOf(change)
	reaches := func(x Extent) bool { return x.Incarnation == incarnation && x.Reaches >= t }
	return known && slices.ContainsFunc(r.Extents, reaches) && r.CoversSince(incarnation, t, t)
}

func (r *Record) belies(incarnation unit.IncarnationID) bool {
	return r.Belied != 0 && !lineage.Precedes(r.Belied, incarnation)
}

func (r *Record) belie(incarnation unit.IncarnationID) {
	if incarnation != 0 && !r.belies(incarnation) {
		r.Belied = incarnation
	}
}

func (r *Record) migrateFork() {
	r.Forked, r.Extents = false, slices.Clone(r.Extents)
	for i, x := range r.Extents {
		if r.Unrivalled == 0 {
			r.belie(x.Incarnation)
		} else {
			r.Extents[i].Reaches = min(x.Reaches, r.Unrivalled)
		}
	}
}

func (r *Record) earliest() (first Extent) {
	found := false
	for _, x := range r.Extents {
		if r.DoubtFrom != 0 && lineage.Precedes(x.Incarnation, r.DoubtFrom) {
			continue
		}
		if !found || r.displaces(x, first) {
			first, found = x, true
		}
	}
	return first
}

// displaces reports whether one extent counts as earlier than another. Two starts from a first folder have no order.
// One that the log holds in full, and that was never confirmed, gives way to one that was.
func (r *Record) displaces(x, first Extent) bool {
	if lineage.Precedes(first.Incarnation, x.Incarnation) {
		return false
	}
	return lineage.Precedes(x.Incarnation, first.Incarnation) || x.Reaches != 0 && first.Reaches == 0 && r.Lineage.Includes(first.Heard)
}

// narrowDoubt takes what the record of a whole log says of the incarnations before its own. If it is not in doubt, it lacks nothing of them.
func (r *Record) narrowDoubt(whole *Record) {
	from := whole.DoubtFrom
	if !whole.Lost || whole.RanOut {
		from = whole.Lineage.Head().Incarnation
	}
	if lineage.Precedes(r.DoubtFrom, from) {
		r.DoubtFrom = from
	}
}

// Lacks lists the incarnations that are known to have written more than the log holds, and that no operator has settled.
func (r *Record) Lacks() (incarnations []unit.IncarnationID) {
	for _, x := range r.Extents {
		if !r.Lineage.Includes(x.Heard) && !r.Word.Settles(x.Incarnation) {
			incarnations = append(incarnations, x.Incarnation)
		}
	}
	return incarnations
}
