package rival

import (
	"math"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// memory is how long a meter remembers demand.
const memory = 2 * time.Second

// meter measures an edge's demand on a link, rejected requests included.
type meter struct {
	rate    float64 // kbps a second, as of at
	at      unit.Mono
	largest unit.Kbps
}

func (m *meter) note(now unit.Mono, rate unit.Kbps) {
	m.rate = m.perSecond(now) + float64(rate)/memory.Seconds()
	m.at, m.largest = now, max(rate, m.largest-m.largest/256)
}

func (m *meter) perSecond(now unit.Mono) float64 {
	return m.rate * math.Exp(-float64(now.Sub(m.at))/float64(memory))
}

// cover is the slack that lasts through a refill.
func cover(largest unit.Kbps, perSecond float64, refill time.Duration) unit.Kbps {
	return 2*largest + unit.Kbps(2*perSecond*refill.Seconds())
}

// weigh is an edge's claim on spare capacity: the root of its demand, and a little if it is idle.
func weigh(perSecond float64) float64 { return math.Sqrt(perSecond + float64(unit.Mbps)) }

// metered is a mover that keeps a meter for each share.
type metered struct {
	static
	node   *Node
	meters []meter
}

func newMetered(n *Node) metered { return metered{node: n, meters: make([]meter, len(n.shares))} }

func (m *metered) admitted(s *share, req policy.Request) {
	m.meters[s.index].note(m.node.now.Mono, req.Rate)
}

func (m *metered) demand(s *share) float64 { return m.meters[s.index].perSecond(m.node.now.Mono) }
