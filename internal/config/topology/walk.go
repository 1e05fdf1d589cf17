package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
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
	stopped  bool // The file is too large to walk, so what seems to be missing may not be.
	merging  int  // So many mappings are in the middle of their merges.
}

type entry struct{ key, value *node }

func (w *walker) fail(n *node, format string, args ...any) {
	if len(w.problems) < maxProblems && !w.stopped {
		w.problems = append(w.problems, Problem{Line: n.Line(), Cause: fmt.Sprintf(format, args...)})
	}
}

// fileError is nil if nothing was wrong.
func (w *walker) fileError(name string) error {
	if len(w.problems) == 0 {
		return nil
	}
	slices.SortStableFunc(w.problems, func(a, b Problem) int { return a.Line - b.Line })
	return &FileError{File: name, Problems: slices.Compact(w.problems)}
}

// expect returns nil unless a node is of the given kind.
func (w *walker) expect(n *node, want kind, what, shape string) *node {
	if n == nil || !w.visit(n, 1+len(n.items())) {
		return nil
	}
	switch {
	case n.kind == want, want == scalar && (n.kind == null || n.kind == mergeKey):
		return n
	case want == scalar && n.kind == longText:
		w.fail(n, "%s is longer than %d bytes", what, maxTextBytes)
	default:
		w.fail(n, "%s must be %s", what, shape)
	}
	return nil
}

// visit counts values, and reports whether the walk may go on.
func (w *walker) visit(n *node, values int) bool {
	if w.visits += values; w.visits > maxVisits {
		w.fail(n, "the file expands to more than %d values", maxVisits)
		w.stopped = true
	}
	return !w.stopped
}

func (w *walker) list(n *node, what string, limit int) []*node {
	if n = w.expect(n, sequence, what, "a list"); n == nil {
		return nil
	}
	items := n.items()
	switch {
	case len(items) == 0:
		w.fail(n, "%s is empty", what)
	case len(items) > limit:
		w.fail(n, "%s has %d entries; the limit is %d", what, len(items), limit)
		return nil
	}
	return appendEach(make([]*node, 0, len(items)), items)
}

// oneOrList takes a single value for a list of one, as people type it.
func (w *walker) oneOrList(n *node, what string, limit int) []*node {
	if n != nil && n.kind == scalar {
		return []*node{n}
	}
	return w.list(n, what, limit)
}

// noneOrMore is oneOrList for a list that an export may leave empty.
func (w *walker) noneOrMore(n *node, what string, limit int) []*node {
	if n != nil && n.kind == sequence && len(n.items()) == 0 {
		return nil
	}
	return w.oneOrList(n, what, limit)
}

func appendEach(list []*node, items []node) []*node {
	for i := range items {
		list = append(list, &items[i])
	}
	return list
}

// entries returns a mapping's keys and values, with those of YAML's merge key (<<) last.
func (w *walker) entries(n *node, what, shape string) (all []entry, ok bool) {
	return w.entriesBy(func(key string) string { return key }, n, what, shape)
}

// entriesBy is entries where a key overrides each merged one that has the same normal form.
func (w *walker) entriesBy(normal func(string) string, n *node, what, shape string) (all []entry, ok bool) {
	if n = w.expect(n, mapping, what, shape); n == nil {
		return nil, false
	}
	var merged []*node
	var merge *node
	for pair := range slices.Chunk(n.items(), 2) {
		switch key, value := &pair[0], &pair[1]; {
		case key.kind != mergeKey:
			all = append(all, entry{key, value})
		case merge != nil:
			w.fail(key, "key \"<<\" is repeated; it is first on line %d; to merge several, write <<: [*first, *second], where the first wins", merge.Line())
		case value.kind != sequence:
			merge, merged = key, append(merged, value)
		case w.visit(value, len(value.items())):
			merge, merged = key, appendEach(merged, value.items())
		}
	}
	if len(merged) == 0 {
		return all, true
	}
	if w.merging == MaxEdges {
		w.fail(n, "more than %d mappings merge one another here", MaxEdges)
		return all, true
	}
	// Emptied while its merges are read, a mapping that merges itself adds nothing and ends.
	children := n.items()
	*n.children, w.merging = nil, w.merging+1
	defer func() { *n.children, w.merging = children, w.merging-1 }()
	seen := map[string]bool{}
	for _, e := range all {
		seen[normal(e.key.text)] = true
	}
	for _, m := range merged {
		more, _ := w.entriesBy(normal, m, what, shape)
		if !w.visit(m, len(more)) {
			break
		}
		// A key that the merged mapping itself repeats stays repeated, for the caller to report.
		more = slices.DeleteFunc(more, func(e entry) bool { return seen[normal(e.key.text)] })
		for _, e := range more {
			seen[normal(e.key.text)] = true
		}
		all = append(all, more...)
	}
	return all, true
}

// limitingKeys may not be left blank, since to take one for absent would lift a limit. Each has its advice.
var limitingKeys = map[string]string{
	"classes":           "list them, or leave the key out",
	"paths of a tenant": "list them, or leave the key out",
	"edge_limit":        "for no limit, leave the key out",
	"owner_limit":       "for no limit, leave the key out",
}

// fields returns the values of a mapping with fixed keys, which may be in any letter case.
func (w *walker) fields(n *node, what string, required []string, optional ...string) map[string]*node {
	known := slices.Concat(required, optional)
	keys := strings.Join(known, ", ")
	entries, ok := w.entriesBy(strings.ToLower, n, what, "a mapping with the keys "+keys)
	if !ok {
		return nil
	}
	values := make(map[string]*node, len(entries))
	lines := make(map[string]int, len(entries))
	for _, e := range entries {
		key := strings.ToLower(e.key.text)
		if !slices.Contains(known, key) {
			w.fail(e.key, "unknown key %.40q in %s; the keys are %s", e.key.text, what, keys)
			continue
		}
		if line, twice := lines[key]; twice {
			w.fail(e.key, "key %q is repeated; it is first on line %d", key, line)
			continue
		}
		lines[key] = e.key.Line()
		if e.value.kind != null {
			values[key] = e.value
		} else if advice := cmp.Or(limitingKeys[key], limitingKeys[key+" of "+what]); advice != "" {
			w.fail(e.key, "%s of %s is empty; %s", key, what, advice)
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
func (w *walker) text(n *node, what string) (string, bool) {
	if n = w.expect(n, scalar, what, "a single value"); n == nil {
		return "", false
	}
	return strings.TrimSpace(n.text), true
}

// checked returns a single value, which is only sound if ok.
func (w *walker) checked(n *node, what string, check func(string) error) (s string, ok bool) {
	if s, ok = w.text(n, what); !ok {
		return "", false
	}
	if err := check(s); err != nil {
		w.fail(n, "%s %.70q %v", what, s, err)
		return s, false
	}
	return s, true
}
