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
	// A plan that was routed later than this from now has a false date. Up to that, the time of routing never goes back.
	mostAhead = time.Minute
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
	Link  string        // In place of Name: the outage is that of this link's circuit, while the link is declared down.

	// Declared is the time of the steward's latest word on Link, or zero if it has none. A steward can lose its books,
	// so an end counts only if its word is later than the one that made the outage.
	Declared unit.Time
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
	list := outageList{all: slices.Clone(old.Outages), links: old.Links, inv: inv, parts: routing.PartsOf(inv), author: author, now: max(now, old.RoutedAt)}
	if old.RoutedAt > now.Add(mostAhead) {
		list.rewind(now)
	}
	for _, o := range orders {
		if err := list.obey(o); err != nil {
			refused = append(refused, err)
		}
	}
	if slices.Equal(list.all, old.Outages) {
		return old, refused, nil
	}
	next, err = routeAround(old, list.all, list.now)
	for _, o := range orders {
		if planned := !o.End && o.From > list.now; planned && err == nil { // Unlike a cut, it can wait until the inventory is mended.
			_, err = routing.Route(inv, downAt(next.Outages, list.parts, o.From))
		}
	}
	return next, refused, err
}

// Advance returns the plan for a later time, by which outages may have begun or ended.
func Advance(old *plan.Plan, now unit.Time) (*plan.Plan, error) {
	return routeAround(old, old.Outages, max(now, old.RoutedAt))
}

// routeAround is the one change that needs no operator. It touches only the outages and what follows from them.
func routeAround(old *plan.Plan, outages []plan.Outage, now unit.Time) (*plan.Plan, error) {
	d := newDraft(old)
	d.next.Reach, d.next.RoutedAt = old.Reach, now
	d.next.Outages = slices.DeleteFunc(slices.Clone(outages), func(o plan.Outage) bool { return o.Over(now) })
	return d.next, d.reroute()
}

// NextAdvance returns when a plan is due for Advance, if it ever is.
func NextAdvance(p *plan.Plan) (due unit.Time, ever bool) {
	times := forecastsDue(p)
	for _, o := range p.Outages {
		times = append(times, o.From, o.Until)
	}
	if times = slices.DeleteFunc(times, func(at unit.Time) bool { return at <= p.RoutedAt }); len(times) == 0 {
		return 0, false
	}
	return slices.Min(times), true
}

// Outages lists those that are in force or planned, the earliest first.
func Outages(p *plan.Plan) []plan.Outage {
	return slices.SortedStableFunc(slices.Values(p.Outages), func(a, b plan.Outage) int { return cmp.Compare(a.From, b.From) })
}

type outageList struct {
	all    []plan.Outage
	links  []plan.Link
	inv    *topology.Inventory
	parts  routing.Parts
	author string
	now    unit.Time
}

// rewind takes the list back to an earlier time. What has begun stays in force.
func (l *outageList) rewind(now unit.Time) {
	for i, o := range l.all {
		if o.InForce(l.now) {
			l.all[i].From = min(o.From, now)
		}
	}
	l.now = now
}

func (l *outageList) obey(o OutageOrder) error {
	if len(o.Alarm) > topology.MaxNameBytes {
		return fmt.Errorf("the name of alarm %.40q has more than the limit of %d bytes", o.Alarm, topology.MaxNameBytes)
	}
	subjects, err := l.subjects(o)
	for _, o.Name = range subjects {
		if o.End {
			l.end(o)
		} else {
			err = cmp.Or(err, l.add(o))
		}
	}
	return err
}

// subjects says what an order is about. An alarm goes on using the name that it fired with, although its circuit has been renamed.
// If another circuit has that name by now, and the alarm has cleared and come back, it may mean either.
func (l *outageList) subjects(o OutageOrder) (names []string, _ error) {
	full, err := l.fullName(o)
	stillFires := false
	for _, has := range l.all {
		if o.Alarm != "" && has.Alarm == o.Alarm && has.Name != full && (err != nil || l.wasCalled(has, full)) {
			names, stillFires = append(names, has.Name), stillFires || has.Until == 0
		}
	}
	switch {
	case err == nil && (o.End || !stillFires):
		return append(names, full), nil
	case len(names) > 0:
		return names, nil
	}
	return nil, err
}

// wasCalled reports whether an outage's circuit once had a full name. Its links remember that.
func (l *outageList) wasCalled(o plan.Outage, full string) bool {
	former, wasCircuit := strings.CutPrefix(full, routing.CircuitPrefix)
	present, isCircuit := strings.CutPrefix(o.Name, routing.CircuitPrefix)
	ofFormer := func(link string) bool { return strings.HasPrefix(link, former+"/") }
	renamed := func(link plan.Link) bool {
		return strings.HasPrefix(link.Name, present+"/") && slices.ContainsFunc(formerNames(&link), ofFormer)
	}
	return wasCircuit && isCircuit && (present == removedName(former, nil) || slices.ContainsFunc(l.links, renamed))
}

// fullName lets an outage be ended although the inventory no longer has its subject.
func (l *outageList) fullName(o OutageOrder) (string, error) {
	if o.Link != "" {
		return routing.CircuitNameOf(l.inv, o.Link)
	}
	listed := slices.DeleteFunc(routing.Meanings(o.Name), func(full string) bool {
		return !slices.ContainsFunc(l.all, func(has plan.Outage) bool { return has.Name == full })
	})
	if o.End && len(listed) == 1 {
		return listed[0], nil
	}
	full, err := l.parts.FullName(o.Name)
	if circuit, none := routing.CircuitNameOf(l.inv, o.Name); err != nil && none == nil {
		err = fmt.Errorf("%q is one direction of a circuit, and an outage is for both; name %q", o.Name, circuit)
	}
	return full, err
}

func (l *outageList) add(o OutageOrder) error {
	made := plan.Outage{Name: o.Name, From: max(o.From, l.now), Until: o.Until, Author: l.author, MadeAt: cmp.Or(o.Declared, l.now), Alarm: o.Alarm, Link: o.Link}
	if made.Over(made.From) {
		return fmt.Errorf("the outage would end at %s, which is not after its start at %s", timeText(made.Until), timeText(made.From))
	}
	for i := range l.all {
		switch has := &l.all[i]; {
		case has.Name != o.Name || has.Alarm != o.Alarm || has.Link != o.Link || max(has.From, l.now) != made.From:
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
		case has.Name != o.Name, o.Alarm != "" && has.Alarm != o.Alarm, o.Link != "" && (has.Link != o.Link || has.MadeAt >= o.Declared):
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

// Isolated names the edges that have a path for which the outages leave no circuits.
func Isolated(p *plan.Plan) (edges []string) {
	for i := range p.Nodes {
		if n := &p.Nodes[i]; slices.ContainsFunc(n.Paths, func(path plan.Path) bool { return slices.ContainsFunc(path.Links, p.IsOut) }) {
			edges = append(edges, n.Name)
		}
	}
	return edges
}
