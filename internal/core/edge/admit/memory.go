package admit

import (
	"fmt"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/fair"
	"headroom/internal/core/unit"
)

// This file refuses whatever would take the edge past its memory or its disk, or a tenant past its share of either.

const (
	// Moves may go past the budget by this part, so that a full edge still follows its paths.
	movePart = 16

	// Releases of ids that are not live may take half the budget, and each minute a sixteenth beyond that.
	unknownPart = 16
	unknownCost = 256 // The tombstone of one counts as about this many bytes.
)

// budget counts the releases of ids that are not live.
type budget struct {
	minute  time.Duration
	unknown int // So many came in that minute.
}

// crowded reports whether requests that would take more memory or disk must be refused.
func (d *Desk) crowded(tenant unit.Tenant) bool {
	return d.MemoryFull() || d.Disk.FillsDisk() || !d.withinShare(tenant, fair.Allows)
}

// MemoryFull reports whether no tenant's new id would get memory.
func (d *Desk) MemoryFull() bool { return d.Footprint(d.Usage) >= d.Room }

// withinShare reports whether a rule lets a tenant have more of both the memory and the log.
func (d *Desk) withinShare(tenant unit.Tenant, allows func(held, free int) bool) bool {
	memory, log := d.withinShares(tenant, allows)
	return memory && log
}

func (d *Desk) withinShares(tenant unit.Tenant, allows func(held, free int) bool) (ofMemory, ofLog bool) {
	if !d.Router.Plan.HasTenants() {
		return true, true
	}
	memory, log := d.Burden(tenant)
	return allows(memory, d.Room-d.Footprint(d.Usage)), allows(log, d.Disk.RoomLeft())
}

// affords reports whether there is memory and disk for a choice to take the place of a live entry. Changes of rate and of
// expiry are paid for in advance, and the sums of groups and owners take no disk.
func (d *Desk) affords(c *choice, old *book.Entry) bool {
	tenant := func() unit.Tenant { return unit.Tenant(book.TenantOf(c.Text, &c.Entry)) }
	switch {
	case c.Entry.GroupLen > old.GroupLen:
	case c.Route.Filed && !d.AddsHoldings(&c.Change, old) && (c.Entry.GroupLen == 0 || c.Group.Exists() && !d.Usage.Widens(c.Group.Key, c.Route.Span)):
		return true
	case c.SentHome:
		return d.Footprint(d.Usage) < d.Room+d.Room/movePart
	case c.Route.Filed:
		ofMemory, _ := d.withinShares(tenant(), fair.Allows)
		return ofMemory && !d.MemoryFull()
	}
	return !d.crowded(tenant())
}

// unaffordable refuses such a choice. An Ensure is rejected, since an error would say that it has renewed nothing.
func (d *Desk) unaffordable(c *choice) *call.Answer {
	if !c.wished {
		return d.outOfMemory()
	}
	a := c.Route.Shares[0].Rejection(call.OverLimit, quota.RetryLater)
	a.Limit, a.Class = call.EdgeLimit, ""
	return a
}

func (d *Desk) outOfMemory() *call.Answer {
	switch {
	case d.Disk.FillsDisk():
		return &diskCrowded
	case d.Router.Plan.HasTenants():
		return &pastShare
	}
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge holds as much as its memory allows it to restart with: %d reservations and %d ids that ended in the last minute",
		d.Book.Live(), d.Book.Dead())}
}

// countUnknown counts the release of an id that is not live, or returns the answer that refuses it.
func (d *Desk) countUnknown(tenant unit.Tenant) *call.Answer {
	// A tenant that may reserve no more can still repeat its releases.
	generously := func(held, free int) bool { return fair.Allows(held-held/4, free) }
	switch shared := d.Router.Plan.HasTenants(); {
	case !d.Disk.TakesTombstones():
		return &diskCrowded
	case shared && (d.withinShare(tenant, generously) || d.hasFewUnknown(tenant)):
		d.CountUnknown(tenant)
		return nil
	case shared:
		return &pastShare
	}
	b := &d.budget
	if minute := time.Duration(d.Clock.Mono()).Truncate(call.DeadTime); minute != b.minute {
		b.minute, b.unknown = minute, 0
	}
	if most := d.Room / unknownPart / unknownCost; b.unknown >= most && d.Footprint(d.Usage) >= d.Room/2 {
		return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
			"the edge is short of memory, and remembers at most %d releases a minute of ids that are not live; try again shortly", most)}
	}
	b.unknown++
	return nil
}

// hasFewUnknown reports whether a tenant's releases of ids that were not live take little beside what is free. Its
// reservations do not count, since another's flood can put those past its share.
func (d *Desk) hasFewUnknown(tenant unit.Tenant) bool {
	const freePart = 4
	memory, log := d.UnknownBurden(tenant)
	return freePart*memory < d.Room+d.Room/unknownPart-d.Footprint(d.Usage) && freePart*log < d.Disk.RoomLeft()
}

var diskCrowded = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is full, or its log has reached copy_size; it takes no more reservations until some have ended or space is freed"}

var pastShare = call.Answer{Outcome: call.Overloaded, Cause: "this tenant's reservations, and its ids that ended in the last minute, take its whole share of the edge's memory or disk"}
