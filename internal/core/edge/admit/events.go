package admit

import (
	"errors"
	"fmt"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/events"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file answers the readers of events.

var (
	loading   = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk has yet to give the events after this cursor"}
	restoring = call.Answer{Outcome: call.Unavailable, Cause: "the edge is getting its older events back from its backups"}
)

// So many readers may wait for the disk, each for so long.
const (
	maxLaggards = 256
	laggardWait = 5 * time.Second
)

// laggard is a reader whose events are being read from the disk.
type laggard struct {
	ticket   call.Ticket
	request  call.Request
	deadline unit.Mono
}

// listEvents answers with the events after a cursor. Like any answer it waits for the sync of all that
// it shows, so no reader sees an event that a restart would take back.
func (d *Desk) listEvents(r *call.Request) *call.Answer {
	page, err := d.Archive.Read(r)
	var gap *events.GapError
	switch {
	case errors.As(err, &gap):
		return outOfRange(gap)
	case errors.Is(err, events.ErrRestoring):
		return &restoring
	case err != nil:
		return &loading
	}
	d.Pacer.Spend(work.Change + work.Cost(len(page.Events))*work.Lookup)
	return &call.Answer{Outcome: call.OK, Page: page}
}

func outOfRange(e *events.GapError) *call.Answer {
	if e.Gap.Kind == call.LostTail || e.Gap.Kind == call.UnknownCursor {
		return &elsewhere
	}
	a := tooOld
	a.Cause = fmt.Sprintf("%v; the events go on from the cursor %v, and List gives one to start again from", e.Gap, e.Next)
	return &a
}

// answerLaggards answers those whose events have come, in order, and returns when to look again.
func (d *Desk) answerLaggards(now unit.Mono) unit.Mono {
	for turn := d.Pacer.Turn(); d.laggards.Len() > 0 && turn.Lasts(); {
		l := d.laggards.First()
		a := d.decide(&l.request, false)
		if a == &loading && now < l.deadline {
			return l.deadline
		}
		d.conclude(d.laggards.Pop().ticket, &l.request, a)
	}
	return unit.Never
}

func (d *Desk) dismissLaggards() {
	for d.laggards.Len() > 0 {
		d.Env.Answer(d.laggards.Pop().ticket, &loading)
	}
}
