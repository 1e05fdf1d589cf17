package admit

import (
	"headroom/internal/core/book"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
)

// fetch is the quota that some hints ask for. Those for one stream share one, since only its first viewer will take any.
type fetch struct {
	parts     quota.Hint
	stream    stream // zero outside a group
	hints     int
	perSecond float64 // the sum of theirs
}

// stream tells apart the hints that would take the same for one group.
type stream struct {
	group book.Key
	route *routes.Route
	more  unit.Kbps // on all links together
}

// fetchFor returns the fetch of a new hint.
func (hs *hints) fetchFor(now unit.Mono, c *choice, was *charge.Holding) *fetch {
	c.listNeeds(was)
	if c.Entry.GroupLen == 0 {
		return &fetch{parts: quota.HintFor(now, &c.Weighing), hints: 1}
	}
	s := stream{group: book.GroupOf(c.Text, &c.Entry), route: c.Route}
	for i := range c.Needs {
		s.more += max(c.Needs[i].More, 0)
	}
	f := hs.streams[s]
	if f == nil {
		f = &fetch{parts: quota.HintFor(now, &c.Weighing), stream: s}
		hs.streams[s] = f
	}
	f.hints++
	return f
}

// leaveFetch takes a hint that has ended out of its fetch. If its request has come, the others need nothing any more.
func (d *Desk) leaveFetch(h *hint, came bool) {
	f := h.fetch
	f.hints, f.perSecond = f.hints-1, f.perSecond-h.perSecond
	if f.hints > 0 && !came {
		d.Quota.ExpectHint(f.parts, f.perSecond)
		return
	}
	d.Quota.EndHint(f.parts)
	if f.parts = nil; d.hints.streams[f.stream] == f {
		delete(d.hints.streams, f.stream)
	}
}
