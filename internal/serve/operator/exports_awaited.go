package operator

import (
	"context"
	"slices"
	"strings"

	"headroom/api/reason"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// This file keeps an edge from being retired with events that an export has yet to take. See journal/exporting.md.

// checkExports takes what an edge that is to be retired has said. Only its own word shows that an export has all its events.
// It may have been added, or have lost its disk, since an export last ran, so the registrars are asked for names too.
func (s *Service) checkExports(ctx context.Context, p *plan.Plan, leaving heard, abandoned []string) error {
	node := &p.Nodes[leaving.from]
	if node.StewardMachine {
		return nil
	}
	s.exports.learn(leaving.Exports) // It may be the only one to know them, and fall silent.
	others, err := s.askEach(ctx, p, registrarsBut(p, leaving.from), s.aboutExports())
	if err != nil {
		return err
	}
	all := append(s.exports.all(), leaving.Exports...)
	for _, h := range others {
		all = append(all, h.Exports...)
	}
	silent := len(slices.DeleteFunc(append(others, leaving), func(h heard) bool { return h.err == nil }))
	if 2*silent > len(others)+1 && !slices.Contains(abandoned, furtherExports) {
		return reason.Refused.Errorf(
			"most of the nodes that keep the exports' names do not answer, so one may lack the last events of %q; start them, or give --abandon-export %s", node.Name, furtherExports)
	}
	awaited := strings.Join(awaitedExports(p, all, leaving.ExportsDone, abandoned), " and ")
	switch {
	case awaited == "":
		return nil
	case leaving.err != nil:
		return reason.Refused.Errorf(
			"%q does not answer, and an export may lack its last events: %s; start it, or give them up with --disk-lost or --abandon-export", node.Name, awaited)
	}
	return reason.Refused.Errorf("an export lacks the last events of %q: %s; run it, or if it is no longer wanted, name it with --abandon-export", node.Name, awaited)
}

// awaitedExports returns words for a shell. Where tokens share a name, each is shown as TOKEN@NAME, and can be abandoned alone.
func awaitedExports(p *plan.Plan, all, done []exportID, abandoned []string) (awaited []string) {
	slices.Sort(all)
	all = slices.Compact(all)
	keyring := p.Keyring("", "")
	canReport := func(id exportID) bool {
		return slices.ContainsFunc(keyring, func(t plan.Token) bool { return t.Name == id.token() })
	}
	for _, id := range all {
		shown, inFull := id.name(), id.token()+"@"+id.name()
		if slices.ContainsFunc(all, func(other exportID) bool { return other != id && other.name() == id.name() && canReport(other) }) {
			if !canReport(id) {
				continue // The export has been given a new token.
			}
			shown = inFull
		}
		if !slices.Contains(done, id) && !slices.Contains(abandoned, id.name()) && !slices.Contains(abandoned, inFull) {
			awaited = append(awaited, topology.ShellWord(shown))
		}
	}
	return slices.Compact(awaited)
}
