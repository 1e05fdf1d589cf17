package topology

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"headroom/internal/core/plan"
)

// onTrial reads the key enforce, which is true unless it is given.
func (p *parser) onTrial(f map[string]*node) bool {
	return p.trust(f["enforce"], "enforce") == plan.TrustNever
}

func (p *parser) edgeOnTrial(id string) {
	place, _ := slices.BinarySearch(p.out.Trial.Edges, id)
	p.out.Trial.Edges = slices.Insert(p.out.Trial.Edges, place, id)
}

func setTrial(mapping *yaml.Node, onTrial bool) {
	if onTrial {
		setTrust(mapping, "enforce", plan.TrustNever)
	}
}

// TrialWarning says what a topology's enforce: false gives up. It is empty if there is none.
func TrialWarning(t plan.Trial) string {
	var where []string
	if len(t.Edges) > 0 {
		where = append(where, "at "+counted("edge", "edges", t.Edges))
	}
	if len(t.Classes) > 0 {
		where = append(where, "for "+counted("class", "classes", t.Classes))
	}
	switch {
	case t.Everywhere:
		where = []string{"in the whole network"}
	case where == nil:
		return ""
	}
	return "With enforce: false, rejections are only advice " + strings.Join(where, " and ") +
		". That traffic flows without being booked, so the real links that it crosses are not protected, for any class. " +
		"The limits of tenants and owners are only advice there too."
}

func counted(one, several string, names []string) string {
	if len(names) == 1 {
		return one + " " + names[0]
	}
	return several + " " + SomeOf(names)
}
