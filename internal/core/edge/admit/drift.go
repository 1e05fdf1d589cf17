package admit

import (
	"bytes"
	"math"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// What an option of a Modify leaves out comes from the reservation. Once another option has changed that, the option
// means terms that its caller never offered. This file lets a repeat of the Modify pass over such options, and only those.

// fields is a set of the terms that a Modify can change.
type fields uint16

const (
	routeField fields = 1 << iota
	rateField
	groupField

	allFields = routeField | rateField | groupField
)

func (f fields) when(set bool) fields {
	if set {
		return f
	}
	return 0
}

func namesRoute(o call.Option) bool { return o.Path != "" || len(o.Links) > 0 }

// givenBy returns the fields that an option has, or takes from its request.
func givenBy(r *call.Request, o call.Option) fields {
	return routeField.when(namesRoute(o) || r.Path != "" || len(r.Links) > 0) |
		rateField.when(o.Rate != 0 || r.Rate != 0) |
		groupField.when(o.Group != "" || r.Group != "" || r.LeaveGroup)
}

// changedBy returns the fields in which a choice differs from a live entry. Following its path is no change of route.
func (d *Desk) changedBy(k book.Key, c *choice, old *book.Entry) fields {
	was := d.Router.RouteOf(old)
	return c.gives & (routeField.when(c.Route.Path != was.Path || was.Path == "" && c.Route != was) |
		rateField.when(c.Rate != old.Rate) |
		groupField.when(!bytes.Equal(c.Text, d.Text(k))))
}

// shortMark is the part of a mark that a log from before feature version 7 has.
const shortMark = math.MaxUint16

// driftMark is a fingerprint of a Modify that has several options, and otherwise zero.
// Below it are the fields that the Modify has changed, unless every option gives those.
func driftMark(r *call.Request, changed fields) uint64 {
	if len(r.Options) < 2 {
		return 0
	}
	changed = changed.when(slices.ContainsFunc(r.Options, func(o call.Option) bool { return changed&^givenBy(r, o) != 0 }))
	sum := fingerprint(r)
	if r.LeaveGroup {
		sum++
	}
	return sum&^shortMark | max(1, sum%(shortMark/uint64(allFields+1)))*uint64(allFields+1) | uint64(changed)
}

// cameLast reports whether a Modify with several options is the same as the entry's last.
func cameLast(r *call.Request, old *book.Entry) bool {
	mark := driftMark(r, fields(old.Asked)&allFields)
	return mark != 0 && (old.Asked == mark || old.Asked == mark&shortMark)
}

// changedBefore returns the fields that a Modify has changed already, if it was the entry's last and some option leaves one out.
func changedBefore(r *call.Request, old *book.Entry) fields {
	return (fields(old.Asked) & allFields).when(cameLast(r, old))
}

// thoseGiving keeps the choices that give some fields. If none does, the fingerprint was another Modify's, and all are kept.
func thoseGiving(choices []choice, wanted fields) []choice {
	kept := 0
	for i := range choices {
		if wanted&^choices[i].gives == 0 {
			choices[kept], choices[i] = choices[i], choices[kept] // Each keeps buffers of its own.
			kept++
		}
	}
	if kept == 0 {
		return choices
	}
	return choices[:kept]
}
