package replay

import (
	"strconv"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
)

// followWait is how long an edge may hold back an empty page of events.
const followWait = time.Second

// follower reads one edge's events, which is how clients learn what a fibre cut has moved.
type follower struct {
	after  call.EventCursor
	asking bool
	asked  unit.NodeID
	missed bool // some were no longer kept
}

// follow asks an edge for its next events, unless it has been asked already.
func (p *player) follow(m *world.Machine) {
	edge := p.plan.EdgeOf(m.ID)
	if m = p.leadingHalf(edge); p.followers == nil || p.followers[edge].asking || p.plan.Nodes[edge].StewardMachine {
		return
	}
	if !m.Up() {
		if p.plan.Nodes[edge].Standby != nil { // Otherwise its next start asks again.
			p.After(retryPause, func() { p.follow(m) })
		}
		return
	}
	f := &p.followers[edge]
	f.asking, f.asked = true, m.ID
	m.Ask(func() {
		m.Process.Submit(ticket(uint32(edge), call.ListEvents), &call.Request{Op: call.ListEvents, After: f.after, Limit: call.MaxPageSize, Wait: followWait})
	})
}

func (p *player) heard(edge unit.NodeID, a *call.Answer) {
	f, pause := &p.followers[edge], time.Duration(0)
	switch f.asking = false; a.Outcome {
	case call.OK:
		for n := range a.Page.Events {
			ev := &a.Page.Events[n]
			if i, err := strconv.ParseUint(ev.Reservation.ID, idBase, 32); err == nil {
				p.rec.Hear(uint32(i), p.now(), ev)
			}
		}
		f.after = a.Page.After
	case call.OutOfRange:
		f.after, f.missed = call.EventCursor{}, true
	default:
		pause = retryPause
	}
	p.After(pause, func() { p.follow(p.Machines[edge]) })
}

// noteFollowed says in the record whose events were all read.
func (p *player) noteFollowed(part *record.Part) {
	for e, f := range p.followers {
		if !f.missed {
			part.Followed = append(part.Followed, unit.NodeID(e))
		}
	}
}
