package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// checkBacking wants a link's steward to hold for each edge at least what has been live there for
// the last second. A shortfall overbooks nothing until others take the rest, so clients alone may miss it.
// What a new leader withholds under no holder must cover the shortfalls of all edges together.
func (j *judge) checkBacking(link string) {
	liveFor := func(edge string, least time.Duration) level {
		theirs := slices.DeleteFunc(slices.Clone(j.holds[link]), func(h hold) bool { return h.edge != edge })
		return sum(theirs, func(h hold) span { return span{h.live.from + least, h.live.to - j.Skew} })
	}
	lasting := map[string]level{}
	for _, edge := range j.Network.Edges {
		lasting[edge.ID] = liveFor(edge.ID, refillLimit)
	}
	for _, seen := range j.Links {
		if seen.Link != link || seen.Quota == nil || j.mayBeStale(seen) {
			continue
		}
		var lacking history.Kbps
		short := map[string]history.Kbps{}
		for edge, level := range lasting {
			if seen.Done-seen.Sent > refillLimit { // The books may have been read at once, before the later admits.
				level = liveFor(edge, seen.Done-seen.Sent)
			}
			if over := level.peak(span{seen.Done, seen.Done}).kbps - seen.Quota[edge]; over > 0 && !slices.Contains(seen.Unknown, edge) {
				short[edge], lacking = over, lacking+over
			}
		}
		cover := seen.Withheld
		if j.mayLackDealer(seen) {
			cover = max(cover, seen.Unlisted)
		}
		if lacking > cover {
			j.violate(Unbacked, "at %.2f, %s held less of %s than was live, by %v kbps, and %d under no holder", seen.Done.Seconds(), seen.Leader, link, short, cover)
			return
		}
		if lacking > 0 && seen.Dealers == nil {
			j.Evidence[LostGrants]++
		}
	}
}

// mayLackDealer reports whether a steward that deals the link may not have answered, so that its holders are not listed.
func (j *judge) mayLackDealer(seen history.LinkStatus) bool {
	return j.mayBeMoved(seen) && !j.settled(&history.Op{Sent: seen.Sent, Done: seen.Done})
}

func (j *judge) mayBeMoved(seen history.LinkStatus) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool { return f.Kind == history.Balanced && f.Start < seen.Done })
}

// floatPercent is the most of a link that a change of leader may put out of use.
const floatPercent = 2

// checkDealing wants no more withheld than may have floated, and notes the links that were moved or split.
func (j *judge) checkDealing() {
	fitted := map[string]time.Duration{} // by link: when it was last seen to withhold no more
	for _, seen := range j.Links {
		switch {
		case len(seen.Dealers) == 1:
			j.Evidence[MovedLinks]++
		case len(seen.Dealers) > 1:
			j.Evidence[SplitLinks]++
		}
		if seen.Withheld > 0 && !j.mayBeMoved(seen) {
			j.Evidence[Withholdings]++
		}
		switch capacity := j.Network.Links[seen.Link].Capacity; {
		case seen.Withheld*100 <= capacity*floatPercent, seen.Unknown != nil, j.mayLackDealer(seen):
			fitted[seen.Link] = seen.Done
		case j.mayBeMoved(seen) && seen.Sent < fitted[seen.Link]+refillLimit: // A dealer's whole part shows so while its leader hands over.
		default:
			j.violate(QuotaStuck, "%s withheld %d kbps of the %d of %s at %.2f", seen.Leader, seen.Withheld, capacity, seen.Link, seen.Done.Seconds())
		}
	}
}

// mayBeStale reports whether the leader that answered may have been deposed without knowing it.
func (j *judge) mayBeStale(seen history.LinkStatus) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return (f.Hits(seen.Leader) && !f.EndsFence() || f.Half != "" && f.Half == seen.Leader || f.Kind == history.Refounded) && f.Overlaps(seen.Sent-recovery, seen.Done)
	})
}
