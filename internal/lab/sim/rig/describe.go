package rig

import (
	"fmt"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

var (
	opNames      = [...]string{"?", "reserve", "release", "extend", "modify", "get", "list", "list events", "atomic", "ensure", "hint"}
	outcomeNames = [...]string{
		"?", "ok", "rejected", "invalid", "exists", "ended", "frozen", "not found", "maybe lost", "unavailable", "overloaded", "out of range", "outdated", "denied", "aborted",
		"unsupported", "overtaken", "not the leader",
	}
	reasonNames = [...]string{"?", "is full", "has quota on its way", "is cut off", "is catching up", "has a suspect clock", "is down", "is kept for others", "is over a limit", "was rejected before"}
)

func describeRequest(r *call.Request) string {
	switch name := opNames[r.Op]; r.Op {
	case call.List:
		return fmt.Sprintf("%s of %q from %d, %d at most", name, r.Owner, r.Cursor, r.Limit)
	case call.ListEvents:
		return fmt.Sprintf("%s after %+v, %d at most, wait=%v", name, r.After, r.Limit, r.Wait)
	case call.Atomic:
		for i := range r.Parts {
			name += " {" + describeRequest(&r.Parts[i]) + "}"
		}
		return fmt.Sprintf("%s wait=%v", name, r.Wait)
	default:
		if r.Tenant != unit.DefaultTenant {
			name += " " + r.Tenant.Name() + "'s"
		}
		return fmt.Sprintf("%s %s path=%q links=%v kbps=%d ttl=%v until=%v class=%q group=%q leave=%t options=%v wait=%v revision=%d sequence=%d",
			name, r.ID, r.Path, r.Links, r.Rate, r.TTL, sinceOrigin(r.Until), r.Class, r.Group, r.LeaveGroup, r.Options, r.Wait, r.Revision, r.Sequence)
	}
}

func describeAnswer(a *call.Answer) string {
	name := outcomeNames[a.Outcome]
	switch r := &a.Reservation; {
	case a.Standing != nil:
		bare := *a
		bare.Standing = nil
		return describeAnswer(&bare) + ", standing " + describeAnswer(&call.Answer{Outcome: call.OK, Reservation: *a.Standing})
	case a.Outcome == call.Overtaken:
		return fmt.Sprintf("%s by %d", name, a.Sequence)
	case a.Outcome == call.Rejected:
		return fmt.Sprintf("%s: %s %s", name, a.Link, reasonNames[a.Reason])
	case a.Page != nil:
		return fmt.Sprintf("%s %+v", name, *a.Page)
	case r.ID != "":
		return fmt.Sprintf("%s %s %v kbps=%d expires=%v group=%q unconfirmed=%t stranded=%t revision=%d",
			name, r.ID, r.Links, r.Rate, sinceOrigin(r.Expires), r.Group, r.Unconfirmed, r.Stranded, r.Revision)
	}
	return name + " " + a.Cause
}

func sinceOrigin(t unit.Time) time.Duration {
	if t == 0 {
		return 0
	}
	return t.Sub(world.Origin)
}
