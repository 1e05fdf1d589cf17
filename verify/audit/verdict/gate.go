package verdict

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"headroom/verify/audit/history"
)

// checkGatewayDown shows that the fault landed, and that callers went on through the other gateway.
func (j *judge) checkGatewayDown(f history.Fault) {
	for i := range j.Ops {
		op := &j.Ops[i]
		switch {
		case op.Gateway == "" || !op.Decided() || op.Sent < f.Began+backupLag || op.Done > f.Ending:
		case op.Gateway == f.Gateway:
			j.violate(Empty, "%v did not land: %v", f, op)
			return
		default:
			j.Evidence[Failovers]++
		}
	}
}

// viewing is one state of a viewer's reservation, from the event that made it until the next or its expiry.
type viewing struct {
	span
	history.Reservation
}

// checkGate holds the gate's answers against the events that each edge had at the end.
func (j *judge) checkGate() {
	holds := map[string][]hold{}
	for _, feed := range j.Feeds {
		if !feed.Whole {
			continue
		}
		viewings := j.viewings(feed, history.Viewer)
		for _, k := range j.Knocks {
			if k.Edge == feed.Edge && k.Done < feed.To {
				j.checkKnock(k, viewings[k.ID])
			}
		}
		for _, all := range viewings {
			for i, v := range all {
				if i > 0 && v.from+j.Skew < all[i-1].to {
					j.violate(WrongGate, "%s held %s and %s at once, at %.3f", feed.Edge, all[i-1].ID, v.ID, v.from.Seconds())
				}
				for _, link := range j.Network.Route(feed.Edge, v.Path) {
					holds[link] = append(holds[link], hold{kbps: v.Kbps, live: span{v.from + j.Skew, v.to - j.Skew}})
				}
			}
		}
	}
	for link, viewers := range holds {
		if top := sum(slices.Concat(viewers, j.holds[link]), whenLive).peak(span{0, history.Never}); top.kbps > j.Network.Links[link].Capacity {
			j.violate(Overbooked, "%s had %d kbps live with its viewers at %v", link, top.kbps, top.at)
		}
	}
}

// checkPieces adds up what the gates let through, whatever was booked, and what the boxes were admitted. A piece may flow at its rate for half a ttl, and a viewer takes one at a time.
func (j *judge) checkPieces() {
	pieces := maps.Clone(j.watching)
	for _, k := range j.Knocks {
		for _, link := range j.Network.Route(k.Edge, k.Asked.Path) {
			if k.Status == http.StatusNoContent {
				pieces[link] = append(pieces[link], hold{edge: k.Edge, group: k.ID, kbps: k.Asked.Kbps, live: span{k.Done, k.Sent + k.TTL/2 - j.Skew}})
			}
		}
	}
	for link, flowing := range pieces {
		if top := sum(slices.Concat(flowing, j.holds[link]), whenLive).peak(span{0, history.Never}); top.kbps > j.Network.Links[link].Capacity {
			j.violate(Overbooked, "%s carried %d kbps with the boxes, and the pieces that the gates let through, at %v", link, top.kbps, top.at)
		}
	}
}

// viewings are those of the ids with a prefix, in order. A viewer's are all by the id that was given to the gate.
func (j *judge) viewings(feed history.Feed, prefix string) map[string][]viewing {
	viewings, latest := map[string][]viewing{}, map[string]int{}
	for _, e := range feed.Events {
		if !strings.HasPrefix(e.Got.ID, prefix) {
			continue
		}
		id, _, _ := strings.Cut(e.Got.ID, "~again-")
		if i, seen := latest[e.Got.ID]; seen {
			viewings[id][i].to = min(viewings[id][i].to, e.At)
		}
		if e.Kind == history.Admitted && len(viewings[id]) > 0 {
			j.Evidence[Returns]++
		}
		if !ends(e) {
			latest[e.Got.ID] = len(viewings[id])
			viewings[id] = append(viewings[id], viewing{span{e.At, e.Got.Expires}, e.Got})
		}
	}
	return viewings
}

func (j *judge) checkKnock(k history.Knock, viewings []viewing) {
	call := &history.Op{Edge: k.Edge, Sent: k.Sent, Done: k.Done}
	var during *viewing // the last that covers what it asked for
	for i, v := range viewings {
		if v.Path == k.Asked.Path && v.Kbps >= k.Asked.Kbps && v.from-j.Skew <= k.Done && k.Sent <= v.to+j.Skew {
			during = &viewings[i]
		}
	}
	undercuts := func(v viewing) bool {
		return v.ID == during.ID && v.Kbps < k.Asked.Kbps && v.from > during.from && v.from < k.Sent+k.TTL/2-j.Skew
	}
	passed, why := k.Status == http.StatusNoContent, ""
	switch {
	case k.Status == 0 || k.Status == http.StatusForbidden && k.Undecided:
		if j.settled(call) {
			j.violate(FalseRejects, "a viewer had no answer in settled time: %v", k)
		}
	case !passed && k.Status != http.StatusForbidden:
		why = "was a valid request"
	case passed && j.mayForget(call, &history.Op{Done: history.Never}):
	case passed && during == nil:
		why = "passed with no such reservation"
	case passed && during.Expires > k.Done+k.TTL+2*j.Skew:
		why = "holds its bandwidth for over a ttl"
	case passed && j.settled(call) && during.Expires < k.Sent+k.TTL/2-j.Skew:
		why = "was not renewed"
	case passed && j.settled(call) && slices.ContainsFunc(viewings, undercuts):
		why = "was booked lower while its piece may have been under way"
	case passed && during.Kbps > k.Asked.Kbps && j.forsaken(k, during.Kbps):
		why = "is still booked at a rate that it has long left"
	case passed:
		j.Evidence[Passes]++
	case j.settled(call) && during != nil && during.from+j.Skew < k.Sent && k.Done < during.to-j.Skew:
		why = "was kept out while its reservation was live"
	case j.settled(call) && k.Asked.Path == "wide":
		why = "was kept out of a link with room"
	default:
		j.Evidence[Barred]++
	}
	if why != "" {
		j.violate(WrongGate, "%v %s", k, why)
	}
}

// forsaken reports whether a viewer has not asked for a rate in all the time that it may stand. That is two steps down,
// to it and from it, each of which takes half a ttl and waits up to a ttl for a request.
func (j *judge) forsaken(k history.Knock, rate history.Kbps) bool {
	since := k.Sent - 3*k.TTL
	return j.settled(&history.Op{Edge: k.Edge, Sent: max(since, 0), Done: k.Done}) && !slices.ContainsFunc(j.Knocks, func(o history.Knock) bool {
		return o.Done >= since && o.Sent <= k.Done+j.Skew && o.Edge == k.Edge && o.ID == k.ID && o.Asked.Kbps == rate
	})
}
