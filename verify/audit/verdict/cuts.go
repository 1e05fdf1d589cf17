package verdict

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// addProtected adds the holds of an id on a protected path, which its caller never modifies. It
// lies on the working links until one goes down, and on the protection links once it is seen there.
func (j *judge) addProtected(s story, first *history.Op, add func(on share, kbps history.Kbps, live, held span)) {
	lastWorking, firstMoved := time.Duration(0), history.Never
	for _, op := range s {
		switch {
		case op.Outcome != history.Live:
		case op.Got.Astray:
			firstMoved = min(firstMoved, op.Done)
		default:
			lastWorking = max(lastWorking, op.Sent)
		}
	}
	mayMove := history.Never
	for _, f := range j.Faults {
		if f.Kind == history.LinkDown && j.heardBy(f, first.Edge) > lastWorking {
			mayMove = min(mayMove, max(f.Start, lastWorking))
		}
	}
	for _, link := range j.Network.Route(first.Edge, first.Got.Path) {
		add(share{link, first.Got.Group}, first.Got.Kbps, span{0, min(mayMove, firstMoved)}, span{0, firstMoved})
	}
	for _, link := range j.Network.Protect[first.Got.Path] {
		add(share{link, first.Got.Group}, first.Got.Kbps, span{firstMoved, history.Never}, span{mayMove, history.Never})
	}
}

// heardBy is when an edge is due to know that a link is up again.
func (j *judge) heardBy(down history.Fault, edge string) time.Duration {
	by := down.Ended + recovery
	for _, f := range j.Faults {
		if f.Silences() && (f.Hits(edge) || len(f.Edges) > 1) && f.Start < by {
			by = max(by, f.Ended+recovery)
		}
	}
	return by
}

// surelyDown reports whether the call's edge has had time to act on a link that is still down. Once
// it has, it must not forget in a crash or a cut.
func (j *judge) surelyDown(op *history.Op) bool {
	return slices.ContainsFunc(j.Faults, func(down history.Fault) bool {
		if down.Kind != history.LinkDown || op.Done > down.Ending {
			return false
		}
		down.Ended = down.Began
		return j.heardBy(down, op.Edge) < op.Sent && !slices.ContainsFunc(j.losses, func(l loss) bool {
			return l.edge == op.Edge && l.Overlaps(op.Sent-recovery, op.Done)
		})
	})
}

// checkStranding judges where each answer shows a reservation on a protected path.
func (j *judge) checkStranding(edge string, stories map[string]story) {
	mayBeDown := func(from, to time.Duration) bool {
		return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			return f.Kind == history.LinkDown && f.Start < to && from < j.heardBy(f, edge)
		})
	}
	for _, s := range stories {
		var earlier []*history.Op
		for _, op := range s {
			if op.Outcome != history.Live || j.Network.Protect[op.Got.Path] == nil {
				continue
			}
			name, why := WrongMove, ""
			extended := op.Call == history.Extend && len(earlier) > 0 && op.Got.Expires > j.know(s, op).ceiling+rounding
			switch working := !op.Got.Astray; {
			case op.Got.Stranded && (!working || !mayBeDown(op.Sent, op.Done)):
				why = "shows it stranded on links that are up"
			case !working && !mayBeDown(s[0].Sent, op.Done):
				why = "shows it moved, though no link was down"
			case working && slices.ContainsFunc(earlier, func(o *history.Op) bool { return o.Got.Astray && precedes(o, op) && !j.mayForget(o, op) }):
				why = "shows it moved back"
			case op.Got.Stranded && (op.First || extended):
				why = "was granted on a link that the edge knows is down"
			case working && !op.Got.Stranded && j.surelyDown(op):
				name, why = SlowMove, "shows it on a link that is down, and not stranded"
			}
			if why != "" {
				j.violate(name, "%s %s: the %s at %.3f %s%v", edge, op.ID, op.Call, op.Sent.Seconds(), why, s)
				break
			}
			earlier = append(earlier, op)
			if op.Got.Astray {
				j.Evidence[Moved]++
			}
			if op.Got.Stranded {
				j.Evidence[Stranded]++
				j.stranded = append(j.stranded, op)
			}
		}
	}
}

// checkMoves finds a reservation left stranded although it is urgent, or the protection has long had room,
// or its edge admitted as much there anew.
func (j *judge) checkMoves() {
	held := map[string]level{}
	strandedSince := map[[2]string]*history.Op{}
	for _, op := range j.stranded {
		if op.Got.Unconfirmed || !j.surelyDown(op) {
			continue
		}
		roomy := !slices.ContainsFunc(j.Network.Protect[op.Got.Path], func(link string) bool {
			if held[link] == nil {
				held[link] = sum(j.holds[link], whenHeld)
			}
			return 2*held[link].peak(span{op.Sent - recovery, op.Done}).kbps > j.Network.Links[link].Capacity
		})
		troubled := slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
			return f.Silences() && f.Start < op.Done && op.Sent < j.fenceEnds(f)+recovery
		})
		if !troubled && (roomy || op.Got.Class == history.Urgent) {
			j.violate(SlowMove, "%s %s was left stranded, with room for it: %v", op.Edge, op.ID, op)
		}
		key := [2]string{op.Edge, op.ID}
		since := strandedSince[key]
		strandedSince[key] = op
		if since == nil || since.Got.Unconfirmed {
			continue
		}
		for _, o := range j.byEdge[op.Edge] {
			overtakes := o.First && o.Outcome == history.Live && o.Got.Astray && o.Got.Group == "" && o.Got.Class == op.Got.Class && o.Got.Kbps >= op.Got.Kbps
			if overtakes && precedes(since, o) && precedes(o, op) {
				j.violate(WrongMove, "%s admitted %s on a protection path while %s was stranded: %v, then %v, then %v", op.Edge, o.ID, op.ID, since, o, op)
			}
		}
	}
}
