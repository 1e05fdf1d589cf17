package verdict

import (
	"fmt"
	"slices"
	"time"

	"headroom/verify/audit/history"
)

// ranks are the classes, the most important first.
var ranks = []string{history.Urgent, history.Middle, history.Ordinary}

// steady is what became of a session that renews for as long as it may, while Refuge had too little room.
type steady struct {
	shown    *history.Op   // its last admit or renewal
	refusal  *history.Op   // the last that told it to give way
	reprieve *history.Op   // a renewal after that, with no outage about that could have made its edge or steward forget
	wavered  bool          // it was refused again after its reprieve
	arrived  time.Duration // when a call was sent that first showed it on Refuge
	lapsed   bool
}

func (s steady) rank() int { return slices.Index(ranks, s.shown.Got.Class) }

func givesWay(op *history.Op) bool {
	return op.Call == history.Extend && (op.Reason == "REASON_LINK_FULL" || op.Reason == reasonKept)
}

// checkGivingWay judges each time that Refuge was lowered, or had to take the sessions of Steady too.
func (j *judge) checkGivingWay() {
	for _, f := range j.Faults {
		switch {
		case f.Kind == history.Lowered && f.Link == history.Refuge:
			j.checkSqueeze(f, f.Capacity)
		case f.Kind == history.LinkDown && f.Link == history.Steady:
			j.checkSqueeze(f, j.Network.Links[history.Refuge].Capacity)
		}
	}
}

// steadies are the sessions that were live when a fault began. No other joins them until it ends.
func (j *judge) steadies(f history.Fault) (sessions []*steady) {
	byID := map[string]*steady{}
	for i := range j.Ops {
		op := &j.Ops[i]
		s := byID[op.ID]
		switch {
		case op.Done > f.Ending, op.Got.Group != "":
		case op.Outcome == history.Live && (op.Got.Path == history.Steady || op.Got.Path == history.Refuge):
			if s == nil {
				s = &steady{arrived: history.Never}
				byID[op.ID], sessions = s, append(sessions, s)
			}
			if s.refusal != nil && precedes(s.shown, s.refusal) && !j.outageAbout(span{s.refusal.Sent - recovery, op.Done}) {
				s.reprieve = op
			}
			s.shown, s.lapsed = op, op.Got.Expires < f.Ending
			if slices.Contains(j.linksOf(op), history.Refuge) {
				s.arrived = min(s.arrived, op.Sent)
			}
		case s != nil && givesWay(op):
			s.refusal, s.wavered = op, s.reprieve != nil
		}
	}
	return slices.DeleteFunc(sessions, func(s *steady) bool { return s.shown.Got.Expires < f.Start })
}

// outageAbout leaves out a brief crash of a process, which a refusal must outlast.
func (j *judge) outageAbout(during span) bool {
	return slices.ContainsFunc(j.Faults, func(f history.Fault) bool {
		return f.Kills() && (f.Label != history.Kill || f.Ended-f.Start > recovery) && f.Overlaps(during.from, during.to)
	})
}

// checkRelayed wants Refuge to fit in time also where groups last by new members alone.
func (j *judge) checkRelayed(f history.Fault, capacity history.Kbps) {
	holds := j.holds[history.Refuge]
	i := slices.IndexFunc(holds, func(h hold) bool { return h.group != "" && h.live.has(f.Start) })
	if i < 0 {
		return
	}
	if due := f.Began + 2*holds[i].story[0].TTL + recovery; due < f.Ending {
		j.Evidence[RelayedGroups]++
		if top := sum(holds, whenLive).peak(span{due, f.Ending}); top.kbps > capacity {
			j.violate(WrongWay, "%v: groups kept %d kbps live in %d at %v", f, top.kbps, capacity, top.at)
		}
	}
}

// checkSqueeze wants a class that fits without the lesser ones left alone, no more ended than is lacking, and all of it over in two ttls.
func (j *judge) checkSqueeze(f history.Fault, capacity history.Kbps) {
	j.checkRelayed(f, capacity)
	sessions := j.steadies(f)
	if len(sessions) == 0 {
		return
	}
	asked, kept := make([]history.Kbps, len(ranks)), make([]history.Kbps, len(ranks)) // by a class and all before it
	for _, s := range sessions {
		for rank := s.rank(); rank < len(ranks); rank++ {
			asked[rank] += s.shown.Got.Kbps
			if !s.lapsed {
				kept[rank] += s.shown.Got.Kbps
			}
		}
	}
	var ttl time.Duration
	over, total := f.Began, kept[len(ranks)-1]
	for _, s := range sessions {
		op := s.shown
		ttl = op.TTL
		if s.wavered {
			j.violate(SlowWay, "%v: %s %s was refused, then renewed, and then refused again: %v", f, op.Edge, op.ID, s.reprieve)
		}
		switch {
		case asked[s.rank()] <= capacity && (s.lapsed || s.refusal != nil):
			j.violate(WrongWay, "%v: %s %s gave way, though its whole class fits: %v, and %v", f, op.Edge, op.ID, op, s.refusal)
		case s.lapsed && (kept[s.rank()]+op.Got.Kbps)*100 <= capacity*95:
			j.violate(WrongWay, "%v: %s %s lapsed, though it fits beside the %d kbps that stayed, in %d: %v, and %v", f, op.Edge, op.ID, kept[s.rank()], capacity, op, s.refusal)
		case s.lapsed:
			j.Evidence[GaveWay]++
			over = max(over, op.Got.Expires)
		case op.Got.Path == history.Steady:
			j.Evidence[RoomMade]++
			over = max(over, min(s.arrived, f.Ending))
		}
	}
	if total > capacity {
		over = f.Ending
	}
	j.within(SlowWay, over-f.Began, 2*ttl+recovery, fmt.Sprintf("%v: %.2f%% of the room stayed in use, and all fitted after", f, 100*float64(total)/float64(capacity)))
}
