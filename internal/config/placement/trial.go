package placement

import (
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// trial lists each enforce that a change turns.
func (d *Diff) trial(was, is plan.Trial) {
	turned := func(kind, name, key string, was, is bool) {
		d.altered(kind, name, key, enforceText(was), enforceText(is))
	}
	turned("setting", "enforce", "", was.Everywhere, is.Everywhere)
	for _, class := range union(was.Classes, is.Classes) {
		turned("setting", "enforce", "of class "+class, slices.Contains(was.Classes, class), slices.Contains(is.Classes, class))
	}
	for _, edge := range union(was.Edges, is.Edges) {
		turned("edge", edge, "enforce", was.Names(edge), is.Names(edge))
	}
}

func enforceText(onTrial bool) string {
	if onTrial {
		return "false"
	}
	return "true"
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// trialHazards has an operator confirm a trial that spreads, and one that ends anywhere. A file that has lost its enforce: false ends one too.
func trialHazards(old, next *plan.Plan) (hazards []string) {
	if spreads(old, next) {
		hazards = append(hazards, topology.TrialWarning(next.Trial))
	}
	if spreads(next, old) {
		hazards = append(hazards, "It enforces rejections that were only advice. Sessions and calls that are flowing without a booking end, unless they fit by then.")
	}
	return hazards
}

// spreads reports whether one plan has some class of some edge on trial that the other enforces.
func spreads(from, to *plan.Plan) bool {
	classes := []string{""}
	for _, c := range slices.Concat(from.Classes, to.Classes) {
		classes = append(classes, c.Name)
	}
	return slices.ContainsFunc(to.Nodes, func(n plan.Node) bool {
		return !n.StewardMachine && n.State == plan.Active && slices.ContainsFunc(classes, func(class string) bool {
			return to.Trial.Covers(n.Name, to.CountsAs(class)) && !from.Trial.Covers(n.Name, from.CountsAs(class))
		})
	})
}
