package export

import (
	"slices"
	"strings"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

const unawaited = "the edge's retirement is not known to have waited for this export, which may lack its last ones"

// tellOfAbandoned counts each retirement that did not wait for this export as a loss, once. The export may never have seen that edge.
func (x *exporter) tellOfAbandoned(abandoned []*v1.AbandonedEdge) {
	s := x.State
	s.mu.Lock()
	name, hasRun, told := s.stored.Name, len(s.stored.Edges) > 0, s.stored.Abandoned
	s.mu.Unlock()
	mayBeThis := func(given string) bool {
		return given == name || given == api.FurtherExports || strings.HasSuffix(given, "@"+name)
	}
	for _, e := range abandoned {
		if slices.Contains(told, e.Number) {
			continue
		}
		if hasRun && slices.ContainsFunc(e.Exports, mayBeThis) {
			x.lose(e.Id, unawaited)
		}
		s.mu.Lock()
		s.stored.Abandoned, s.changed = append(s.stored.Abandoned, e.Number), true
		s.mu.Unlock()
	}
}

// doubtDeparted counts the retirements since the last run as losses if they may not have waited for this export.
func (x *exporter) doubtDeparted() {
	if !x.State.unawaited.Load() {
		return
	}
	for _, edge := range x.departed {
		x.lose(edge, unawaited)
	}
	x.departed = nil
}
