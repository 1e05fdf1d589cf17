package topology

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// maxProblems bounds the memory that a hopeless file can take.
const maxProblems = 1000

// maxVisits bounds the work on a small file whose aliases expand to a huge one.
const maxVisits = 4 * MaxHops

// walker reads the shapes of a YAML tree, and notes each that is not the one expected.
// A nil node stands for a key that is absent.
type walker struct {
	problems []Problem
	visits   int
}

type entry struct{ key, value *yaml.Node }

func (w *walker) fail(n *yaml.Node, format string, args ...any) {
	if len(w.problems) < maxProblems {
		w.problems = append(w.problems, Problem{Line: n.Line, Cause: fmt.Sprintf(format, args...)})
	}
}

// expect follows an alias, and returns nil unless it leads to a node of the given kind.
func (w *walker) expect(n *yaml.Node, kind yaml.Kind, what, shape string) *yaml.Node {
	if n == nil || w.visits > maxVisits {
		return nil
	}
	at := n
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	if w.visits += 1 + len(n.Content); w.visits > maxVisits {
		w.fail(at, "the file expands to more than %d values", maxVisits)
		return nil
	}
	if n.Kind != kind {
		w.fail(at, "%s must be %s", what, shape)
		return nil
	}
	return n
}

func (w *walker) list(n *yaml.Node, what string, limit int) []*yaml.Node {
	if n = w.expect(n, yaml.SequenceNode, what, "a list"); n == nil {
		return nil
	}
	switch {
	case len(n.Content) == 0:
		w.fail(n, "%s is empty", what)
	case len(n.Content) > limit:
		w.fail(n, "%s has %d entries; the limit is %d", what, len(n.Content), limit)
		return nil
	}
	return n.Content
}

// entries returns a mapping's keys and values, with those of YAML's merge key (<<) last.
func (w *walker) entries(n *yaml.Node, what, shape string) (all []entry, ok bool) {
	if n = w.expect(n, yaml.MappingNode, what, shape); n == nil {
		return nil, false
	}
	var merged []*yaml.Node
	for pair := range slices.Chunk(n.Content, 2) {
		switch key, value := pair[0], pair[1]; {
		case key.Tag != "!!merge":
			all = append(all, entry{key, value})
		case value.Kind == yaml.SequenceNode:
			merged = append(merged, value.Content...)
		default:
			merged = append(merged, value)
		}
	}
	if len(merged) == 0 {
		return all, true
	}
	// Emptied while its merges are read, a mapping that merges itself adds nothing and ends.
	content := n.Content
	n.Content = nil
	defer func() { n.Content = content }()
	seen := map[string]bool{}
	for _, e := range all {
		seen[e.key.Value] = true
	}
	for _, m := range merged {
		more, _ := w.entries(m, what, shape)
		for _, e := range more {
			if !seen[e.key.Value] {
				seen[e.key.Value] = true
				all = append(all, e)
			}
		}
	}
	return all, true
}

// fields returns the values of a mapping with fixed keys, which may be in any letter case.
func (w *walker) fields(n *yaml.Node, what string, required []string, optional ...string) map[string]*yaml.Node {
	known := slices.Concat(required, optional)
	keys := strings.Join(known, ", ")
	entries, ok := w.entries(n, what, "a mapping with the keys "+keys)
	if !ok {
		return nil
	}
	values := make(map[string]*yaml.Node, len(entries))
	lines := make(map[string]int, len(entries))
	for _, e := range entries {
		key := strings.ToLower(e.key.Value)
		if !slices.Contains(known, key) {
			w.fail(e.key, "unknown key %.40q in %s; the keys are %s", e.key.Value, what, keys)
			continue
		}
		if line, twice := lines[key]; twice {
			w.fail(e.key, "key %q is repeated; it is first on line %d", key, line)
			continue
		}
		lines[key] = e.key.Line
		if e.value.Tag != "!!null" {
			values[key] = e.value
		}
	}
	for _, key := range required {
		if values[key] == nil {
			w.fail(n, "%s has no %s", what, key)
		}
	}
	return values
}

// text returns a single value as it was typed, so that an id of 007 or "no" stays what it is.
func (w *walker) text(n *yaml.Node, what string) (string, bool) {
	if n = w.expect(n, yaml.ScalarNode, what, "a single value"); n == nil {
		return "", false
	}
	return strings.TrimSpace(n.Value), true
}

// checked returns a single value, which is only sound if ok.
func (w *walker) checked(n *yaml.Node, what string, check func(string) error) (s string, ok bool) {
	if s, ok = w.text(n, what); !ok {
		return "", false
	}
	if err := check(s); err != nil {
		w.fail(n, "%s %.70q %v", what, s, err)
		return s, false
	}
	return s, true
}
