package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// These checks are for a network with short_ttl, in which a silent edge keeps past its short horizon only what its long reservations need.

// DarkRooms is the evidence of checkDarkRoom.
const DarkRooms = "links filled beside a dark edge's long reservations"

// darkGrace is how long after short_ttl and the lease others must have had a dark edge's room.
const darkGrace = 5 * time.Second

// liveAfter returns the holds that are still live after a time.
func liveAfter(holds []hold, at time.Duration) []hold {
	return slices.DeleteFunc(slices.Clone(holds), func(h hold) bool { return h.live.to <= at })
}

// checkDarkRoom wants others that ask for ByHand to get 95% of what a silent edge's long reservations leave, and its steward
// to show no more than the rest as frozen. After a lost disk those reservations count twice, once in the fence and once restored.
func (j *judge) checkDarkRoom(f history.Fault) {
	if j.Network.ShortTTL == 0 || !f.Silences() {
		return
	}
	due := f.Began + j.Network.ShortReach() + darkGrace
	var theirs, others []hold
	for _, h := range j.holds[history.ByHand] {
		if !f.Hits(h.edge) {
			others = append(others, h)
		} else if h.live.from < f.Start {
			theirs = append(theirs, h)
		}
	}
	had := sum(theirs, whenLive).peak(span{f.Start, f.Start}).kbps
	long := sum(liveAfter(theirs, f.Start+j.Network.ShortTTL), whenLive).peak(span{f.Start, f.Start}).kbps
	asked := slices.ContainsFunc(j.Ops, func(op history.Op) bool {
		return op.Outcome == history.Rejected && op.Asked.Path == history.ByHand && !f.Hits(op.Edge) && span{due - darkGrace/2, due}.has(op.Sent)
	})
	if had == long || !asked || !fences(f) && f.Ending < due {
		return
	}
	j.Evidence[DarkRooms]++
	capacity := j.Network.Links[history.ByHand].Capacity
	left := capacity - long
	if fences(f) {
		left -= long
	}
	got := sum(others, whenLive).peak(span{f.Began, due})
	j.figure("%v: %v later, others had %.1f%% of what its long reservations left", f, (got.at - f.Began).Round(time.Millisecond), 100*float64(got.kbps)/float64(left))
	if got.kbps*100 < left*95 {
		j.violate(QuotaStuck, "%v: others had only %d of the %d kbps that its long reservations left", f, got.kbps, left)
	}
	for _, seen := range j.Links {
		if seen.Link == history.ByHand && (span{due - time.Second, due}).has(seen.Sent) && seen.FrozenKbps > long+(capacity-long)/20 {
			j.violate(QuotaStuck, "%v: %d kbps were still frozen at %.2f, for long reservations of %d", f, seen.FrozenKbps, seen.Sent.Seconds(), long)
			return
		}
	}
}
