package steward

import (
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// meter counts a leader's work, by which links and stewards are placed.
type meter struct {
	since                         unit.Mono
	messages, statements, entries uint64
}

func (m *meter) sent(message wire.Message) {
	m.messages++
	if s, ok := message.(*wire.Statement); ok && len(s.Lines) > 0 {
		m.statements++
	}
}

func (l *leader) load() view.Load {
	if l.ahead.Features < plan.FrontDoorFeatures {
		return view.Load{}
	}
	m, lines := &l.meter, map[unit.LinkID]uint64{}
	for _, t := range l.dealing.known {
		lines[t.link.Of] += t.lines
	}
	v := view.Load{Leader: l.site.Self, Term: l.term, Over: l.site.Clock.Mono().Sub(m.since), Messages: m.messages, Statements: m.statements, Entries: m.entries}
	for _, id := range slices.Sorted(maps.Keys(lines)) {
		v.Links = append(v.Links, view.LinkLoad{Link: id, Lines: lines[id]})
	}
	return v
}
