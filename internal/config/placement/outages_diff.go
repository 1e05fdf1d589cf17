package placement

import (
	"fmt"
	"slices"

	"headroom/internal/core/plan"
)

// This file says how two plans differ in their inventories and outages.

func (d *Diff) inventory(old, next *plan.Plan) {
	switch {
	case slices.Equal(old.Inventory, next.Inventory):
	case old.Inventory == nil:
		d.add(Add, "setting", "inventory", "the cluster keeps it, and routes around outages")
	case next.Inventory == nil:
		d.add(Remove, "setting", "inventory", "")
	default:
		d.add(Alter, "setting", "inventory", "")
	}
}

func (d *Diff) outages(old, next *plan.Plan) {
	find := func(list []plan.Outage, o plan.Outage) int {
		return slices.IndexFunc(list, func(has plan.Outage) bool {
			return has.MadeAt == o.MadeAt && has.Name == o.Name && has.From == o.From && has.Alarm == o.Alarm && has.Link == o.Link
		})
	}
	before, after := Outages(old), Outages(next)
	for _, was := range before {
		switch {
		case find(after, was) >= 0:
		case was.InForce(old.RoutedAt):
			d.add(Remove, "outage", was.Name, withCause("it is over", was))
		default:
			d.add(Remove, "outage", was.Name, "it was planned from "+timeText(was.From))
		}
	}
	for _, is := range after {
		switch i := find(before, is); {
		case i < 0:
			d.add(Add, "outage", is.Name, withCause(windowText(is), is))
		case before[i].Until != is.Until:
			d.add(Alter, "outage", is.Name, withCause(windowText(is), is))
		case before[i].InForce(old.RoutedAt) != is.InForce(next.RoutedAt):
			d.add(Alter, "outage", is.Name, "it has begun")
		}
	}
}

func windowText(o plan.Outage) string {
	if o.Until == 0 {
		return "from " + timeText(o.From)
	}
	return fmt.Sprintf("from %s until %s", timeText(o.From), timeText(o.Until))
}

func withCause(text string, o plan.Outage) string {
	switch {
	case o.Alarm != "":
		return fmt.Sprintf("%s, for alarm %q", text, o.Alarm)
	case o.Link != "":
		return fmt.Sprintf("%s, for link-down %s", text, o.Link)
	}
	return text
}
