package ledger

import (
	"slices"

	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Chosen returns the bid that has won the place which another bid is for.
func (l *Ledger) Chosen(bid wire.Founder) (winner wire.Founder, taken bool) {
	i := slices.IndexFunc(l.Founders, func(f wire.Founder) bool { return f.Steward == bid.Steward && f.Node == bid.Node })
	if i < 0 {
		return wire.Founder{}, false
	}
	return l.Founders[i], true
}

// choose gives a founder's place to the first bid for it.
func (l *Ledger) choose(bid wire.Founder) bool {
	_, taken := l.Chosen(bid)
	if !taken {
		l.Founders = append(slices.Clip(l.Founders), bid) // A clone shares the old list.
	}
	return !taken
}

// SecretOf returns the secret that an added steward's founders are given, and whether any has been chosen yet.
func (l *Ledger) SecretOf(steward unit.StewardID) (_ proof.Secret, founded bool) {
	i := slices.IndexFunc(l.Founders, func(f wire.Founder) bool { return f.Steward == steward })
	if i < 0 {
		return proof.Secret{}, false
	}
	return l.Founders[i].Secret, true
}
