package admit

import (
	"errors"
	"fmt"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/events"
	"headroom/internal/core/work"
)

// This file answers the readers of events.

var restoring = call.Answer{Outcome: call.Unavailable, Cause: "the edge is getting its older events back from its backups"}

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
		return &events.Loading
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
