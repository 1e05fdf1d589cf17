package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// checkBacking wants a link's steward to hold for each edge at least what has been live there for
// the last second. A shortfall overbooks nothing until others take the rest, so clients alone may miss it.
func (j *judge) checkBacking(link string) {
	for _, edge := range j.Network.Edges {
		theirs := slices.DeleteFunc(slices.Clone(j.holds[link]), func(h hold) bool { return h.edge != edge.ID })
		whenLasting := func(h hold) span { return span{h.live.from + refillLimit, h.live.to - j.Skew} }
		lasting := sum(theirs, whenLasting)
		for _, seen := range j.Links {
			if seen.Link != link || seen.Quota == nil || slices.Contains(seen.Unknown, edge.ID) || j.mayBeStale(seen) {
				continue
			}
			due := lasting
			if seen.Done-seen.Sent > refillLimit { // The books may have been read as soon as the question was sent.
				due = sum(slices.DeleteFunc(slices.Clone(theirs), func(h hold) bool { return h.live.from > seen.Sent }), whenLasting)
			}
			if live := due.peak(span{seen.Done, seen.Done}).kbps; live > seen.Quota[edge.ID] {
				j.violate(Unbacked, "%s had %d kbps live on %s at %.2f, but %s held %d for it", edge.ID, live, link, seen.Done.Seconds(), seen.Leader, seen.Quota[edge.ID])
				break
			}
		}
	}
}

// mayBeStale reports whether the leader that answered may have been deposed without knowing it.
func (j *judge) mayBeStale(seen history.LinkStatus) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return (f.Hits(seen.Leader) && !f.EndsFence() || f.Half != "" && f.Half == seen.Leader || f.Kind == history.Refounded) && f.Overlaps(seen.Sent-recovery, seen.Done)
	})
}
