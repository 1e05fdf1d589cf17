package verdict

import (
	"cmp"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// abortLimit is how long after an edge's return a gateway may take to abort what that has lost: it tries the edge every 5 s.
const abortLimit = 5*time.Second + recovery

func callID(session, direction string) string { return history.CallPrefix + session + "/" + direction }

func callEdges(exchanges []history.Exchange) map[string]string {
	edges := map[string]string{}
	for _, x := range exchanges {
		for _, direction := range history.Directions {
			edges[callID(x.Session, direction)] = x.Edge
		}
	}
	return edges
}

// isGateways reports whether an id has no Op: it is a viewer's, a box's, or that of a call which a peer asked for at the edge.
func (j *judge) isGateways(edge, id string) bool {
	return history.IsViewer(id) || history.IsBox(id) || j.callEdges[id] == edge
}

// phoneCall is all that a peer knows of one session.
type phoneCall struct {
	exchanges []history.Exchange
	aborted   time.Duration
}

// grants gives the rates that the peer may use. It gives one up as soon as it asks for less, whatever the answer.
func (c *phoneCall) grants() (grants []hold) {
	for _, x := range c.exchanges {
		if last := len(grants) - 1; last >= 0 {
			switch was := grants[last]; {
			case x.Code == history.Unknown:
				grants[last].live.to = min(was.live.to, x.Sent)
			case !x.Copy && x.Kbps < was.kbps:
				grants[last].live.to = min(was.live.to, x.Sent)
				was.kbps, was.live.from = x.Kbps, x.Sent
				grants = append(grants, was)
			}
		}
		if x.Code == history.Granted && !x.Copy && x.Kbps > 0 {
			if last := len(grants) - 1; last >= 0 {
				grants[last].live.to = min(grants[last].live.to, x.Done)
			}
			grants = append(grants, hold{edge: x.Edge, asked: x.Done, kbps: x.Kbps, live: span{x.Done, min(x.Done+x.Lifetime, c.aborted)}})
		}
	}
	return slices.DeleteFunc(grants, func(h hold) bool { return h.kbps == 0 || h.live.from >= h.live.to })
}

// checkCalls holds what Rx peers were granted against the links, and against the events that each edge had at the end.
func (j *judge) checkCalls() {
	calls := map[string]*phoneCall{}
	for _, x := range j.Exchanges {
		calls[x.Session] = cmp.Or(calls[x.Session], &phoneCall{aborted: history.Never})
		calls[x.Session].exchanges = append(calls[x.Session].exchanges, x)
	}
	for _, a := range j.Aborts {
		if c := calls[a.Session]; c != nil {
			c.aborted = min(c.aborted, a.At)
		}
	}
	var granted []hold
	for _, feed := range j.Feeds {
		if !feed.Whole {
			continue
		}
		booked := j.viewings(feed, history.CallPrefix)
		for session, c := range calls {
			if c.exchanges[0].Edge != feed.Edge {
				continue
			}
			j.checkAbort(session, c)
			granted = append(granted, slices.DeleteFunc(c.grants(), j.mayBeLost)...)
			for _, direction := range history.Directions {
				id := callID(session, direction)
				j.checkBooking(id, c, booked[id], feed.To)
			}
		}
	}
	for _, link := range history.Directions {
		if top := sum(granted, whenLive).peak(span{0, history.Never}); top.kbps > j.Network.Links[link].Capacity {
			j.violate(Overbooked, "%s had %d kbps granted to calls at %v", link, top.kbps, top.at)
		}
	}
}

// mayBeLost reports whether a grant may have been in a tail, and was over before its abort was overdue.
func (j *judge) mayBeLost(grant hold) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool {
		return l.mayTake(&history.Op{Edge: grant.edge, Sent: min(grant.asked, l.Began), Done: grant.asked}) && grant.asked < l.Ending && grant.live.to < l.back+abortLimit
	})
}

func (j *judge) checkBooking(id string, c *phoneCall, booked []viewing, known time.Duration) {
	for _, grant := range slices.DeleteFunc(c.grants(), j.mayBeLost) {
		covered := grant.live.from
		for _, v := range booked {
			if v.Kbps >= grant.kbps && v.from <= covered+j.Skew {
				covered = max(covered, v.to)
			}
		}
		if covered+j.Skew < min(grant.live.to, known) {
			j.violate(WrongCall, "%s had less booked at %.3f than its %d kbps: %v", id, covered.Seconds(), grant.kbps, c.exchanges)
			return
		}
		j.Evidence[CallGrants]++
	}
	last := c.exchanges[len(c.exchanges)-1]
	ending := &history.Op{Edge: last.Edge, Sent: last.Sent, Done: last.Done}
	outlasts := func(v viewing) bool { return v.to > last.Done+j.Skew }
	if last.Kbps == 0 && last.Code == history.Granted && last.Done < known && slices.ContainsFunc(booked, outlasts) && !j.mayForget(ending, &history.Op{Done: history.Never}) {
		j.violate(WrongCall, "%s stayed booked after its termination: %v", id, c.exchanges)
	}
}

// checkAbort wants a cause for each call that a gateway ended: its lifetime, a request whose outcome is unknown, or a lost disk.
func (j *judge) checkAbort(session string, c *phoneCall) {
	ended, lasts, unsure := c.aborted, time.Duration(0), false
	for _, x := range c.exchanges {
		switch {
		case x.Sent > ended:
		case x.Kbps == 0:
			return
		case x.Code == history.Unknown:
			ended = min(ended, x.Done)
		case x.Code == history.NoRoom:
			j.Evidence[CallRefusals]++
		case x.Code != history.Granted:
			unsure = true
		case x.Copy:
			j.Evidence[CallCopies]++
		default:
			lasts = x.Sent + x.Lifetime
		}
	}
	switch first := c.exchanges[0]; {
	case ended == history.Never:
	case ended < lasts && !unsure && j.lastLoss(first.Edge, ended) < first.Sent:
		j.violate(WrongCall, "%s was ended at %.3f, with no cause: %v", session, ended.Seconds(), c.exchanges)
	default:
		j.Evidence[CallAborts]++
	}
}
