package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
)

// This file keeps a new file from putting traffic back on something that is down.

// DownLabel marks the links of a topology that was routed around them. Its value is "true".
const DownLabel = "routed-around"

func isRoutedAround(l plan.Link) bool {
	return slices.ContainsFunc(l.Labels, func(label plan.Label) bool { return label.Key == DownLabel })
}

// RoutedAround names the links that 'route --down' has left out of the paths.
func RoutedAround(p *plan.Plan) (names []string) {
	for _, l := range p.Links {
		if isRoutedAround(l) {
			names = append(names, l.Name)
		}
	}
	return names
}

// onlyForgetsInventory reports whether a topology is just what the cluster's inventory gives at present.
func (d Diff) onlyForgetsInventory() bool {
	return !slices.ContainsFunc(d, func(s Step) bool {
		return s.Verb != Remove || s.Kind != "outage" && (s.Kind != "setting" || s.Name != "inventory")
	})
}

// checkInventory refuses a file with which the cluster would lose track of what is down.
func (d *draft) checkInventory() error {
	switch {
	case d.next.Inventory != nil:
		return d.old.Require(plan.GrowthFeatures, "an inventory")
	case d.old.Inventory == nil:
		return nil
	case len(d.old.Outages) > 0:
		return errors.New("the cluster has outages, which a topology's fixed paths would not follow; apply the inventory instead, or end those that 'headroom outage list' shows")
	case len(RoutedAround(d.next)) > 0:
		return errors.New("the cluster keeps an inventory, and routes around a cut itself; use 'headroom outage add NAME', with --dry-run to rehearse, in place of 'route --down'")
	}
	return nil
}

func outageHazards(old, next *plan.Plan) (hazards []string) {
	if old.Inventory != nil && next.Inventory == nil {
		hazards = append(hazards, "It is a topology, so the cluster forgets its inventory, and takes no outage or alarm until it has one again.")
	}
	before := OrphanedOutages(old)
	if orphans := slices.DeleteFunc(OrphanedOutages(next), func(name string) bool { return slices.Contains(before, name) }); len(orphans) > 0 {
		hazards = append(hazards, fmt.Sprintf("The inventory no longer has %s, whose outage then keeps traffic off nothing. If it has been renamed, give the new name an outage.", SomeOf(orphans)))
	}
	var back []string
	for id, was := range old.Links {
		switch is := next.Links[id]; {
		case !sameLink(was, is):
		case isRoutedAround(was) && !isRoutedAround(is), was.Out && !is.Out:
			back = append(back, is.Name)
		}
	}
	switch {
	case len(back) == 0:
	case old.Inventory != nil:
		hazards = append(hazards, fmt.Sprintf("It puts %s back in service, since no outage would cover them any more. If they are still down, give their circuits an outage first.", SomeOf(back)))
	default:
		hazards = append(hazards, fmt.Sprintf("It puts %s back in service, which an earlier 'route --down' took out. Go on only if they are mended.", SomeOf(back)))
	}
	return hazards
}

// OrphanedOutages names the subjects of outages that the inventory no longer has, as in "duct river".
func OrphanedOutages(p *plan.Plan) (names []string) {
	if len(p.Outages) == 0 {
		return nil
	}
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
