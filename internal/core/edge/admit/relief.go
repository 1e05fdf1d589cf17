package admit

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/usage"
)

// undoesRelief rejects a choice that would take room which is owed to the stranded or to a planned outage, or keep a stream alive that must give way.
// To come to share a stream with others is to renew it, since it then lasts as long as the newcomer does.
func (d *Desk) undoesRelief(k book.Key, c *choice, was *charge.Holding) *call.Answer {
	if refusal := d.RefusalAhead(k, &c.Change, was); refusal != nil {
		return refusal
	}
	var joined []*quota.Share
	for _, s := range c.Route.Shares {
		owed := s.OwedBy(c.Route.Rank)
		switch {
		case !owed && !s.Relieved():
		case s.KeptFrom(c.Route.Rank) && c.More(s, was) > 0:
			return s.GivesWay(c.Route.Rank)
		case !c.Joins(s, was):
		case owed && c.Promotes(s, was): // Two classes could take turns, and the end of neither would ever free anything.
			return s.GivesWay(c.Route.Rank)
		case was.Route != nil && c.Thickens(s, was) && d.Quota.Refusal(s, was.Giver(k)) != nil: // The others would have to go with it.
			return s.GivesWay(c.Route.Rank)
		default:
			joined = append(joined, s)
		}
	}
	if len(joined) == 0 {
		return nil
	}
	d.Usage.Joined(usage.Member{Group: c.Group.Key, Span: c.Route.Span}, c.Entry.Expires)
	return d.Quota.RefuseMember(joined, c.Giver(k), c.Rate)
}
