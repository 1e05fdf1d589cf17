package peer

import (
	"bytes"
	"sync"
	"sync/atomic"

	"headroom/internal/core/wire"
)

// largePlan is the size past which a plan takes so long to decode that the one reader of all connections would miss heartbeats.
// It is more than a frame holds, so such a body has been put together from pieces, in a buffer that is not used again.
const largePlan = 256 << 10

// largePlans decodes one at a time, since each takes several times its bytes. Several peers usually send the same one together.
type largePlans struct {
	waiting atomic.Int32

	mu      sync.Mutex
	encoded []byte // This is the last, for as long as others wait.
	decoded wire.Message
}

func (p *largePlans) decode(encoded []byte) (m wire.Message, err error) {
	p.waiting.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if m = p.decoded; !bytes.Equal(encoded, p.encoded) {
		m, err = wire.Decode(encoded)
	}
	if p.encoded, p.decoded = nil, nil; p.waiting.Add(-1) > 0 && err == nil {
		p.encoded, p.decoded = encoded, m
	}
	return m, err
}

// openAside decodes and delivers a large plan without holding up the reader, so later messages may overtake it.
// It drops one that comes while the peer's last has not been delivered. A node that stays behind is sent the plan again.
func (l *link) openAside(encoded []byte) {
	if l.planAside.Swap(true) {
		return
	}
	go func() {
		defer l.planAside.Store(false)
		switch m, err := l.t.largePlans.decode(encoded); {
		case err != nil:
			l.t.complain("ignored a peer's message", "node", l.peer, "error", err)
		case l.t.ctx.Err() == nil && l.t.canReach(l.peer):
			l.t.counts[m.Class()].received.Add(1)
			l.t.deliver(l.peer, []wire.Message{m})
		}
	}()
}
