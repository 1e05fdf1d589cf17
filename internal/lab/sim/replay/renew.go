package replay

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

func (p *player) planRenewal(i uint32, due time.Duration) {
	if due != record.Never {
		p.After(max(due-p.now(), 0), func() { p.renew(i) })
	}
}

func (p *player) renew(i uint32) {
	switch m := p.route(i); {
	case p.rec.Requests[i].ReleaseSent != record.Never:
	case !m.Up():
		p.renewed(i, record.Reply{})
	default:
		p.renewing[i] = true
		m.Ask(func() { p.submit(m, i, call.Extend) })
	}
}

func (p *player) raise(i uint32) {
	if m := p.route(i); m.Up() {
		m.Ask(func() { p.submit(m, i, call.Ensure) })
	}
}

func (p *player) renewed(i uint32, reply record.Reply) {
	delete(p.renewing, i)
	p.planRenewal(i, p.rec.Renew(i, p.now(), reply))
}
