package topology

import (
	"fmt"
	"slices"
	"strings"

	"headroom/internal/core/plan"
)

// classes reads the list of classes. A class without a limit has that of the class before it.
func (p *parser) classes(n *node) {
	lines := map[string]int{}
	before := plan.Class{UpTo: plan.Whole}
	for _, item := range p.list(n, "classes", plan.MaxClasses) {
		f := p.fields(item, "a class", []string{"id"}, "up_to", "enforce")
		id, ok := p.checked(f["id"], "class id", CheckName)
		if !ok {
			continue
		}
		p.unique(lines, id, f["id"], "class id", id)
		class := plan.Class{Name: id, UpTo: before.UpTo}
		if share, given := p.share(f["up_to"], fmt.Sprintf("up_to of class %.70q", id)); given {
			class.UpTo = share
		}
		p.nested(f["up_to"], before, class)
		if p.onTrial(f) {
			p.out.Trial.Classes = append(p.out.Trial.Classes, id)
		}
		p.out.Classes, before = append(p.out.Classes, class), class
	}
}

// linkLimits reads a link's own limits, and returns them in the order of the classes.
func (p *parser) linkLimits(n *node, link string) []plan.Class {
	what := fmt.Sprintf("up_to of link %.70q", link)
	entries, _ := p.entries(n, what, "a mapping from classes to shares, such as {tv: 80%}")
	given, lines := map[string]*node{}, map[string]int{}
	for _, e := range entries {
		if name, ok := p.knownClass(e.key, what); ok {
			p.unique(lines, name, e.key, "class", name)
			given[name] = e.value
		}
	}
	var own []plan.Class
	before := plan.Class{UpTo: plan.Whole}
	for _, class := range p.out.Classes {
		if share, ok := p.share(given[class.Name], what); ok {
			class.UpTo = share
			p.nested(given[class.Name], before, class)
			own = append(own, class)
		}
		if class.UpTo < before.UpTo {
			before = class
		}
	}
	return own
}

// nested refuses a limit that could never bind, which is a sign that the classes are in the wrong order.
func (p *parser) nested(n *node, before, class plan.Class) {
	if class.UpTo > before.UpTo {
		p.fail(n, "class %.70q may hold up to %s, but it counts towards the %s of %.70q, which is listed before it; list the most important class first",
			class.Name, FormatShare(class.UpTo), FormatShare(before.UpTo), before.Name)
	}
}

func (p *parser) share(n *node, what string) (plan.Share, bool) {
	s, ok := p.text(n, what)
	if !ok {
		return 0, false
	}
	share, err := ParseShare(s)
	if err != nil {
		p.fail(n, "%s: %v", what, err)
	}
	return share, err == nil
}

// knownClass reads the id of a class that the file lists.
func (p *parser) knownClass(n *node, what string) (name string, ok bool) {
	name, ok = p.text(n, "a class id")
	if ok && !slices.ContainsFunc(p.out.Classes, func(c plan.Class) bool { return c.Name == name }) {
		p.fail(n, "%s names unknown class %.70q; %s", what, name, p.knownClasses())
		return name, false
	}
	return name, ok
}

func (p *parser) knownClasses() string {
	if len(p.out.Classes) == 0 {
		return "the topology has no classes"
	}
	var names []string
	for _, c := range p.out.Classes {
		names = append(names, c.Name)
	}
	return "the classes are " + strings.Join(names, ", ")
}
