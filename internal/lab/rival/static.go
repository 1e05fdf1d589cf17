package rival

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// static splits each link evenly, once. The other movers embed it for what they do not do.
type static struct{}

func newStatic(n *Node) mover {
	n.splitEvenly()
	return static{}
}

func (static) decide(s *share, req policy.Request) (policy.Fit, time.Duration) {
	if req.Rate > s.slack() {
		return policy.NoRoom, 0
	}
	return policy.Fits, 0
}

func (static) rejected(*share, policy.Request, policy.Fit, policy.Fit, time.Duration) {}
func (static) admitted(*share, policy.Request)                                        {}
func (static) freed(*share, unit.Kbps)                                                {}
func (static) receive(unit.NodeID, wire.Message)                                      {}
func (static) flush() unit.Mono                                                       { return unit.Never }

func (static) begin([]*share) {}
