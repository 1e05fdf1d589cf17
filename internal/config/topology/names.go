package topology

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"headroom/internal/core/plan"
)

var edgeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// A command's TARGET is an edge's id, with or without EdgePrefix, or a region, or AllEdges.
const (
	AllEdges   = "all"
	EdgePrefix = "edge:"
	// StewardPrefix tells a steward from a node of the same name, for a command that takes either.
	StewardPrefix = "steward:"
)

// TargetOf is the TARGET that means one edge and no other.
func TargetOf(id string) string {
	if id == AllEdges {
		return EdgePrefix + id
	}
	return id
}

// CheckNewNames refuses an id that commands would misread, and a second spelling of a region. What the running
// nodes have already may stay, so that their cluster can still apply its topology. That is why Parse lets both pass.
func (t *Topology) CheckNewNames(running []Edge) error {
	ids, regions := map[string]bool{}, map[string]bool{}
	for _, n := range running {
		ids[n.ID], regions[n.Region] = true, true
	}
	spelt := newSpellings()
	for _, n := range t.Nodes() {
		other := spelt.add(n.Region)
		switch bothRun := regions[n.Region] && regions[other]; {
		case n.ID == AllEdges && !ids[n.ID]:
			return fmt.Errorf("a new edge or steward machine cannot have the id %q, which commands take to mean every edge", AllEdges)
		case other != "" && !bothRun:
			return fmt.Errorf("%s has the region %q and another node has %q, which would count as two regions that never fail together; spell them alike, or give them clearly different names", n.ID, n.Region, other)
		}
	}
	if running == nil { // A change of a running cluster checks them against its plan.
		return t.CheckTenantPaths(&plan.Plan{})
	}
	return nil
}

// checkEdgeID is stricter than CheckName, because an edge's id names its folder and its certificate.
func checkEdgeID(id string) error {
	switch {
	case len(id) > MaxEdgeIDBytes:
		return fmt.Errorf("is longer than %d bytes", MaxEdgeIDBytes)
	case !edgeIDPattern.MatchString(id):
		return errors.New("must be ASCII letters, digits, '.', '_' and '-', starting with a letter or digit")
	}
	return nil
}

// CheckName keeps out what a terminal, a log reader or a spreadsheet would take for more than text.
func CheckName(name string) error {
	first, _ := utf8.DecodeRuneInString(name)
	switch {
	case len(name) > MaxNameBytes:
		return fmt.Errorf("is longer than %d bytes", MaxNameBytes)
	case !unicode.IsLetter(first) && !unicode.IsDigit(first):
		return errors.New("must start with a letter or digit")
	case strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }):
		return errors.New("has a character that does not print")
	}
	return nil
}

// checkLabel allows any text that fits on one line of a terminal.
func checkLabel(text string) error {
	switch {
	case len(text) > MaxLabelBytes:
		return fmt.Errorf("is longer than %d bytes", MaxLabelBytes)
	case strings.ContainsFunc(text, unicode.IsControl):
		return errors.New("has a line break or another control character")
	}
	return nil
}
