package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file keeps the list of outages.

const (
	// MaxOutages bounds the list, which is part of every change of plan.
	MaxOutages = 1000
	// MaxHold is the longest that an outage outlasts its alarm.
	MaxHold = time.Hour
	// An alarm's hold doubles with each of its first few flaps.
	mostDoublings = 5
)

// ErrNoInventory refuses an outage in a cluster that was given a topology.
var ErrNoInventory = errors.New("the cluster has a topology and no inventory, so it cannot work out new paths; 'headroom apply' the inventory first, or use 'headroom link-down'")

// OutageOrder adds an outage, or ends some.
type OutageOrder struct {
	Name  string
	End   bool
	From  unit.Time // Zero means now. An end that gives it calls off the outage that begins then.
	Until unit.Time
	Alarm string        // An end that gives it is only for that alarm's outage,
	Hold  time.Duration // which lasts this much longer, in case the alarm comes back.
}

// OrderOutages returns the plan in which the orders have been carried out, or old itself if they change nothing.
// It passes over each order that is at fault, and says why.
func OrderOutages(old *plan.Plan, orders []OutageOrder, author string, now unit.Time) (next *plan.Plan, refused []error, _ error) {
	if old.Inventory == nil {
		return nil, nil, ErrNoInventory
	}
	inv, err := routing.Unpack(old.Inventory)
	if err != nil {
		return nil, nil, err
	}
	list := outageList{all: slices.Clone(old.Outages), parts: routing.PartsOf(inv), author: author, now: max(now, old.RoutedAt)}
	for _, o := range orders {
		if err := list.obey(o); err != nil {
			refused = append(refused, err)
		}
	}
	if slices.Equal(list.all, old.Outages) {
		return old, refused, nil
	}
	d := newDraft(old)
	d.next.Outages = list.all
	err = d.advance(list.now)
	for _, o := range orders {
		if planned := !o.End && o.From > list.now; planned && err == nil { // Unlike a cut, it can wait until the inventory is mended.
			_, err = routing.Route(inv, downAt(d.next.Outages, list.parts, o.From))
		}
	}
	return d.next, refused, err
}

// Advance returns the plan for a later time, by which outages may have begun or ended. It forgets those of the drained links that are forecasts.
func Advance(old *plan.Plan, now unit.Time, drained ...unit.LinkID) (*plan.Plan, error) {
	d := newDraft(old)
	d.forget(slices.DeleteFunc(slices.Clone(drained), func(l unit.LinkID) bool { return old.Links[l].Forecast == nil }))
	return d.next, d.advance(max(now, old.RoutedAt))
}

func (d *draft) advance(now unit.Time) error {
	d.next.RoutedAt = now
	d.next.Outages = slices.DeleteFunc(slices.Clone(d.next.Outages), func(o plan.Outage) bool {
		if o.Alarm != "" {
			return o.Over(now)
		}
		return o.Over(now.Add(-settleTime))
	})
	return d.reroute()
}

// NextAdvance returns when a plan is due for Advance, if it ever is.
func NextAdvance(p *plan.Plan) (due unit.Time, ever bool) {
	var times []unit.Time
	for _, at := range announced(p.Outages) {
		times = append(times, at.Add(-foresight(p)), at, at.Add(settleTime))
	}
	for _, o := range p.Outages {
		times = append(times, o.Until)
	}
	if times = slices.DeleteFunc(times, func(at unit.Time) bool { return at <= p.RoutedAt }); len(times) == 0 {
		return 0, false
	}
	return slices.Min(times), true
}

// Outages lists those that are in force or planned, the earliest first.
func Outages(p *plan.Plan) []plan.Outage {
	list := slices.DeleteFunc(slices.Clone(p.Outages), func(o plan.Outage) bool { return o.Over(p.RoutedAt) })
	slices.SortStableFunc(list, func(a, b plan.Outage) int { return cmp.Compare(a.From, b.From) })
	return list
}

type outageList struct {
	all    []plan.Outage
	parts  routing.Parts
	author string
	now    unit.Time
}

func (l *outageList) obey(o OutageOrder) (err error) {
	if len(o.Alarm) > topology.MaxNameBytes {
		return fmt.Errorf("the name of alarm %.40q has more than the limit of %d bytes", o.Alarm, topology.MaxNameBytes)
	}
	if o.Name, err = l.fullName(o); err != nil {
		return err
	}
	if !o.End {
		return l.add(o)
	}
	l.end(o)
	return nil
}

// fullName lets an outage be ended although the inventory no longer has its subject.
// An alarm goes on using the name that it fired with, although its circuit has been renamed.
func (l *outageList) fullName(o OutageOrder) (string, error) {
	listed := slices.DeleteFunc(routing.Meanings(o.Name), func(full string) bool {
		return !slices.ContainsFunc(l.all, func(has plan.Outage) bool { return has.Name == full })
	})
	if o.End && len(listed) == 1 {
		return listed[0], nil
	}
	full, err := l.parts.FullName(o.Name)
	if err != nil && o.Alarm != "" {
		if i := slices.IndexFunc(l.all, func(has plan.Outage) bool { return has.Alarm == o.Alarm }); i >= 0 {
			return l.all[i].Name, nil
		}
	}
	return full, err
}

func (l *outageList) add(o OutageOrder) error {
	made := plan.Outage{Name: o.Name, From: max(o.From, l.now), Until: o.Until, Author: l.author, MadeAt: l.now, Alarm: o.Alarm}
	if made.Over(made.From) {
		return fmt.Errorf("the outage would end at %s, which is not after its start at %s", timeText(made.Until), timeText(made.From))
	}
	for i := range l.all {
		switch has := &l.all[i]; {
		case has.Name != o.Name || has.Alarm != o.Alarm || max(has.From, l.now) != made.From:
		case has.Until == o.Until:
			return nil
		case o.Alarm != "":
			has.Until, has.Flaps = o.Until, has.Flaps+1
			return nil
		}
	}
	if len(l.all) >= MaxOutages {
		return fmt.Errorf("the cluster has %d outages, which is the limit; end some, or name a duct or a node in place of its circuits", MaxOutages)
	}
	l.all = append(l.all, made)
	return nil
}

func (l *outageList) end(o OutageOrder) {
	meant := func(has plan.Outage) bool {
		switch {
		case has.Name != o.Name, o.Alarm != "" && has.Alarm != o.Alarm:
			return false
		case o.From != 0:
			return has.From == o.From
		}
		return has.InForce(l.now)
	}
	if o.Hold == 0 {
		l.all = slices.DeleteFunc(l.all, meant)
		return
	}
	for i, has := range l.all {
		if meant(has) && has.Until == 0 {
			l.all[i].Until = l.now.Add(min(o.Hold<<min(has.Flaps, mostDoublings), MaxHold))
		}
	}
}

func timeText(t unit.Time) string { return t.Std().Format(time.RFC3339) }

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
			return has.MadeAt == o.MadeAt && has.Name == o.Name && has.From == o.From && has.Alarm == o.Alarm
		})
	}
	before, after := Outages(old), Outages(next)
	for _, was := range before {
		switch {
		case find(after, was) >= 0:
		case was.InForce(old.RoutedAt):
			d.add(Remove, "outage", was.Name, withAlarm("it is over", was))
		default:
			d.add(Remove, "outage", was.Name, "it was planned from "+timeText(was.From))
		}
	}
	for _, is := range after {
		switch i := find(before, is); {
		case i < 0:
			d.add(Add, "outage", is.Name, withAlarm(windowText(is), is))
		case before[i].Until != is.Until:
			d.add(Alter, "outage", is.Name, withAlarm(windowText(is), is))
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

func withAlarm(text string, o plan.Outage) string {
	if o.Alarm == "" {
		return text
	}
	return fmt.Sprintf("%s, for alarm %q", text, o.Alarm)
}

// DownLabel marks the links of a topology that was routed around them. Its value is "true".
const DownLabel = "routed-around"

// outageHazards finds the ways in which a new file would put traffic back on something that is down.
func outageHazards(old, next *plan.Plan) (hazards []string) {
	if old.Inventory != nil && next.Inventory == nil {
		hazards = append(hazards, "It is a topology, so the cluster forgets its inventory, and takes no outage or alarm until it has one again.")
	}
	if orphans := slices.DeleteFunc(orphanedOutages(next), func(name string) bool { return slices.Contains(orphanedOutages(old), name) }); len(orphans) > 0 {
		hazards = append(hazards, fmt.Sprintf("The inventory no longer has %s, whose outage then keeps traffic off nothing. If it has been renamed, give the new name an outage.", SomeOf(orphans)))
	}
	routedAround := func(l plan.Link) bool {
		return slices.ContainsFunc(l.Labels, func(label plan.Label) bool { return label.Key == DownLabel })
	}
	var back, out []string
	for id, was := range old.Links {
		switch is := next.Links[id]; {
		case !sameLink(was, is) || routedAround(was) == routedAround(is):
		case routedAround(is):
			out = append(out, is.Name)
		default:
			back = append(back, is.Name)
		}
	}
	if len(back) > 0 && (len(out) > 0 || next.Inventory != nil) {
		hazards = append(hazards, fmt.Sprintf("It puts traffic back on %s, which an earlier 'route --down' took out of service. 'headroom outage' keeps a list of all that is down.", SomeOf(back)))
	}
	return hazards
}

func orphanedOutages(p *plan.Plan) (names []string) {
	inv, err := routing.Unpack(p.Inventory)
	if err != nil {
		return nil
	}
	parts := routing.PartsOf(inv)
	for _, o := range Outages(p) {
		if name := strings.Replace(o.Name, ":", " ", 1); !parts.Has(o.Name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Isolated names the edges that have a path for which the outages leave no circuits.
func Isolated(p *plan.Plan) (edges []string) {
	if len(p.Outages) == 0 {
		return nil
	}
	isOut := func(l unit.LinkID) bool { return p.Links[l].Out }
	for i := range p.Nodes {
		if n := &p.Nodes[i]; slices.ContainsFunc(n.Paths, func(path plan.Path) bool { return slices.ContainsFunc(path.Links, isOut) }) {
			edges = append(edges, n.Name)
		}
	}
	return edges
}
