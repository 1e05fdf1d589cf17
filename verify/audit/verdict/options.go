package verdict

import (
	"cmp"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

func ordinaryOnes(holds []hold) []hold {
	return slices.DeleteFunc(slices.Clone(holds), func(h hold) bool {
		return slices.Contains([]string{history.Urgent, history.Middle}, h.story.tags().Class)
	})
}

// tags are those of the id's Reserves, which all have the same.
func (s story) tags() history.Tags {
	for _, op := range s {
		if op.Call == history.Reserve {
			return op.Tags
		}
	}
	return history.Tags{}
}

func (j *judge) keepsTags(s story, op *history.Op) bool {
	want := s.tags()
	if j.Network.UpTo != 0 {
		want.Class = cmp.Or(want.Class, history.Ordinary)
	}
	return op.Got.Tags == want
}

// checkRepeat wants a Reserve that waited to take no effect once its repeat has been rejected.
func (j *judge) checkRepeat(s story) {
	i := slices.IndexFunc(s, func(op *history.Op) bool {
		return op.Repeat && op.Outcome == history.Rejected && !op.LeavesOpen()
	})
	if i < 0 {
		return
	}
	j.Evidence[RejectedRepeats]++
	if slices.ContainsFunc(s, func(op *history.Op) bool { return op.Outcome == history.Live }) {
		j.violate(WrongAnswer, "%s %s was admitted, though its repeat was rejected%v", s[i].Edge, s[i].ID, s)
	}
}

// checkSureAdmits finds rejections of what needs no new quota: a member of a group that flows at
// its rate or more, and an urgent call. Both hold on a cut-off edge too, while its lease lasts.
func (j *judge) checkSureAdmits() {
	type stream struct{ link, edge, group string }
	flows := map[stream][]hold{}
	for link, holds := range j.holds {
		for _, h := range holds {
			if h.group != "" {
				flows[stream{link, h.edge, h.group}] = append(flows[stream{link, h.edge, h.group}], h)
			}
		}
	}
	for _, op := range j.firsts(func(op *history.Op) bool { return op.Asked.Group != "" || op.Tags.Class == history.Urgent }) {
		if op.Outcome != history.Live && op.Outcome != history.Rejected || !j.settled(op) && !j.freshlyCutOff(op) {
			continue
		}
		if op.Limit == history.OwnerLimit || op.Limit == history.TenantLimit && op.Asked.Group == "" {
			continue // checkLimits judges it
		}
		if j.owedAhead(op) { // The stream may be due to end before the outage.
			continue
		}
		evidence := UrgentAdmits
		if op.Asked.Group != "" {
			evidence = Joins
			if slices.ContainsFunc(j.routeAt(op), func(link string) bool {
				return !slices.ContainsFunc(flows[stream{link, op.Edge, op.Asked.Group}], func(h hold) bool {
					return h.kbps >= op.Asked.Kbps && h.live.from < op.Sent && op.Done < h.live.to-j.Skew
				})
			}) {
				continue
			}
		}
		if op.Outcome == history.Rejected {
			j.violate(Refused, "%s %s should be among the %s: %v", op.Edge, op.ID, evidence, op)
		}
		j.Evidence[evidence]++
	}
}

// mayGiveWay reports whether an operator may have left too little room to extend a reservation that is not urgent.
func (j *judge) mayGiveWay(s story, op *history.Op) bool {
	return s.tags().Class != history.Urgent && (j.mayBeCrowded(op) || slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kind == history.Lowered && (f.Link == op.Link || f.UpTo != 0) && f.Start < op.Done && op.Sent < j.heardBy(f.Ended, op.Edge)
	}))
}

// mayBeCrowded reports whether the link of a rejection has lost room, or has come onto a path, so lately that what was live then may be still.
func (j *judge) mayBeCrowded(op *history.Op) bool {
	for edge, eras := range j.eras {
		for i, now := range eras[1:] {
			was := eras[i]
			if op.Done < now.from || op.Sent > was.to+was.plan.MaxTTL+recovery {
				continue
			}
			if now.plan.Limit(op.Link, history.Ordinary) < was.plan.Limit(op.Link, history.Ordinary) || now.adds(was, edge, op.Link) {
				return true
			}
		}
	}
	return false
}

// freshlyCutOff reports whether a call came in the first half of the lease of a cut that came alone.
func (j *judge) freshlyCutOff(op *history.Op) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		during := span{f.Start, min(f.Ending, f.Start+j.Network.Lease/2)}
		return f.Kind == history.Cut && during.has(op.Sent) && j.alone(f)
	})
}

func (s span) has(at time.Duration) bool { return s.from < at && at < s.to }
