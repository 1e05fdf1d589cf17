package rival

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// static splits each link evenly, once. The other movers embed it for what they do not do.
type static struct{}

func newStatic(n *Node) mover {
	n.splitEvenly()
	return static{}
}

func (static) refuses(s *share, _ book.Key, rate unit.Kbps) (call.Reason, time.Duration) {
	if rate > s.slack() {
		return call.LinkFull, 0
	}
	return 0, 0
}

func (static) rejected(*share, book.Key, unit.Kbps, bool, bool) {}
func (static) admitted(*share, unit.Kbps)                       {}
func (static) freed(*share, unit.Kbps)                          {}
func (static) receive(unit.NodeID, wire.Message)                {}
func (static) flush() unit.Mono                                 { return unit.Never }
