package recovery

import (
	"testing"
	"time"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

func TestALoopOfLossesKeepsTheExtentOfTheFirst(t *testing.T) {
	var r Record
	for i := range 2 * maxExtents {
		at := origin.Add(time.Duration(i) * time.Second)
		r.extend(Extent{Incarnation: lineage.Dated(at), Reaches: at})
	}
	if got := r.ReachesForAll(); got != origin || len(r.Extents) > maxExtents {
		t.Errorf("%d extents claim %v more than the log has", len(r.Extents), got.Sub(origin))
	}
}

func TestAnOriginalThatRanOnCoversNothingThatALaterIncarnationHasLost(t *testing.T) {
	at := func(minutes int) unit.Time { return origin.Add(time.Duration(minutes) * time.Minute) }
	r := Record{Extents: []Extent{{Incarnation: lineage.Dated(at(0)), Reaches: at(9)}, {Incarnation: lineage.Dated(at(2))}}}
	if !r.Covers(at(1), at(1)) || r.Covers(at(3), at(3)) {
		t.Errorf("%+v covers the first minute: %v, and the third: %v", r.Extents, r.Covers(at(1), at(1)), r.Covers(at(3), at(3)))
	}
}

func TestAForkedRecordOfAnEarlierBuildCoversNoMoreThanItDid(t *testing.T) {
	for _, unrivalled := range []unit.Time{0, origin.Add(time.Minute)} {
		old := *logged(Serving)
		old.Forked, old.Unrivalled, old.Extents = true, unrivalled, []Extent{{Incarnation: lineage.Dated(origin), Reaches: origin.Add(time.Hour)}}
		r := old.migrated(false)
		if r.Covers(origin.Add(time.Second), origin.Add(time.Second)) != (unrivalled != 0) || r.Covers(origin.Add(2*time.Minute), origin.Add(2*time.Minute)) {
			t.Errorf("%+v becomes %+v", old, r)
		}
	}
}

func TestAFirstStartGivesWayOnlyToAnotherAndOnlyIfNothingOfItIsMissing(t *testing.T) {
	whole, later := Extent{Incarnation: lineage.Undated(2)}, origin.Add(time.Hour)
	unread := Extent{Incarnation: whole.Incarnation, Heard: unit.Mark{Incarnation: whole.Incarnation, Run: 1, Pos: 1}}
	confirmed := Extent{Incarnation: lineage.Undated(4), Reaches: later}
	for extents, want := range map[[2]Extent]bool{
		{whole, confirmed}:  true,
		{confirmed, whole}:  true,
		{unread, confirmed}: false,
		{whole, {Incarnation: lineage.Dated(origin), Reaches: later}}: false,
	} {
		if r := (Record{Extents: extents[:]}); r.Covers(origin, origin) != want {
			t.Errorf("%+v covers the start: %v", extents, !want)
		}
	}
}
