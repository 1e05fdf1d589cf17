package record

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// validate checks everything that the judge uses as an index or a size.
func (r *Record) validate() error {
	n := &r.Network
	badEdge := func(e unit.NodeID) bool { return int(e) >= len(n.Edges) }
	badLink := func(l unit.LinkID) bool { return int(l) >= len(n.Links) }
	switch {
	case r.Duration < 0 || r.Duration > MaxDuration:
		return fmt.Errorf("it lasts %v, and the limit is %v", r.Duration, MaxDuration)
	case r.Retries > RetryNone:
		return errors.New("its retry mode is unknown")
	case len(n.Paths) == 0 || slices.ContainsFunc(n.Paths, func(p Path) bool {
		return badEdge(p.Edge) || len(p.Links) == 0 || slices.ContainsFunc(p.Links, badLink) || slices.ContainsFunc(p.Protect, badLink)
	}):
		return errors.New("its paths do not fit its network")
	case slices.ContainsFunc(n.Edges, func(e Edge) bool { return e.Partner != nil && badEdge(*e.Partner) }):
		return errors.New("a standby does not fit its network")
	case len(n.Classes) > math.MaxUint8, slices.ContainsFunc(n.Links, func(l Link) bool { return l.UpTo != nil && len(l.UpTo) != len(n.Classes) }),
		slices.ContainsFunc(r.Terms, func(t workload.Terms) bool {
			return t.Class != "" && !slices.Contains(n.Classes, t.Class) || len(t.Fallbacks) > workload.MaxFallbacks ||
				slices.ContainsFunc(t.Fallbacks, func(f workload.Fallback) bool { return f.Rate < 0 })
		}):
		return errors.New("its classes or terms do not fit its network")
	case slices.ContainsFunc(r.Parts, func(p Part) bool {
		return p.ClockError < 0 || slices.ContainsFunc(p.Edges, badEdge) || slices.ContainsFunc(p.Followed, badEdge)
	}),
		slices.ContainsFunc(r.Events, func(e Event) bool { return slices.ContainsFunc(e.Edges, badEdge) }),
		slices.ContainsFunc(r.Samples, func(s Sample) bool { return badEdge(s.Edge) }):
		return errors.New("a part, event or sample does not fit its network")
	}
	for i := range r.Requests {
		q := &r.Requests[i]
		if int(q.Path) >= len(n.Paths) || q.Link != NoLink && badLink(q.Link) || q.Reason >= call.Reasons || q.Rate <= 0 {
			return fmt.Errorf("request %d has an unknown path, link or reason, or no rate", i)
		}
		if int(q.Terms) > len(r.Terms) || int(q.Option) >= r.Options(q) {
			return fmt.Errorf("request %d has unknown terms, or holds an option that it did not have", i)
		}
	}
	unknown := func(request uint32) bool { return int(request) >= len(r.Requests) }
	if slices.ContainsFunc(r.Reads, func(rd Read) bool { return unknown(rd.Request) }) ||
		slices.ContainsFunc(r.Moves, func(m Move) bool { return unknown(m.Request) }) ||
		slices.ContainsFunc(r.Refusals, func(f Refusal) bool { return unknown(f.Request) }) {
		return errors.New("a read, move or refusal is of an unknown request")
	}
	return nil
}
