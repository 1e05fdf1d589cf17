package record

import (
	"errors"
	"fmt"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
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
		return badEdge(p.Edge) || len(p.Links) == 0 || slices.ContainsFunc(p.Links, badLink)
	}):
		return errors.New("its paths do not fit its network")
	case slices.ContainsFunc(r.Parts, func(p Part) bool { return p.ClockError < 0 || slices.ContainsFunc(p.Edges, badEdge) }),
		slices.ContainsFunc(r.Events, func(e Event) bool { return slices.ContainsFunc(e.Edges, badEdge) }),
		slices.ContainsFunc(r.Samples, func(s Sample) bool { return badEdge(s.Edge) }):
		return errors.New("a part, event or sample does not fit its network")
	}
	for i := range r.Requests {
		q := &r.Requests[i]
		if int(q.Path) >= len(n.Paths) || q.Link != NoLink && badLink(q.Link) || q.Reason >= call.Reasons || q.Rate <= 0 {
			return fmt.Errorf("request %d has an unknown path, link or reason, or no rate", i)
		}
	}
	if slices.ContainsFunc(r.Reads, func(rd Read) bool { return int(rd.Request) >= len(r.Requests) }) {
		return errors.New("a read is of an unknown request")
	}
	return nil
}
