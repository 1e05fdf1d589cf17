package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// choose answers a bid once the winner of its place is committed. A founder need not be an edge of this steward, so it joins no roster.
func (l *leader) choose(bid wire.Founder) {
	secret, founded := l.ahead.SecretOf(bid.Steward)
	if !founded && l.plan.WantsProof() {
		secret = proof.Draw(l.site.Rand)
	}
	bid.Secret = secret
	l.do(ledger.Op{Choose: &bid})
	if winner, taken := l.ahead.Chosen(bid); taken {
		l.sendAfter(l.ahead.Applied, &session{node: bid.Node}, &wire.FounderChosen{Founder: winner})
	}
}

// closeFoundings has a refounded Arbiter give to no disk each place that its lost books may have given to some.
// A founder that bids late joins like any new member, and a steward that has too few for that is refounded too.
func (l *leader) closeFoundings() {
	if l.name.Steward != plan.Arbiter {
		return
	}
	for id, st := range l.plan.Stewards {
		if st.Generation > 0 || st.FoundedAt == plan.FirstFounding {
			continue
		}
		for _, node := range st.Founders {
			l.do(ledger.Op{Choose: &wire.Founder{Steward: unit.StewardID(id), Node: node}})
		}
	}
}
