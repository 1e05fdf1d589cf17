package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/wire"
)

// choose answers a bid once the winner of its place is committed. A founder need not be an edge of this steward, so it joins no roster.
func (l *leader) choose(bid wire.Founder) {
	l.do(ledger.Op{Choose: &bid})
	if winner, taken := l.ahead.Chosen(bid); taken {
		l.sendAfter(l.ahead.Applied, &session{node: bid.Node}, &wire.FounderChosen{Founder: winner})
	}
}
