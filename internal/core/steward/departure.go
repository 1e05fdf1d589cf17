package steward

import (
	"errors"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	// offerWait is how long a closed run's slack is kept for its successor, as in a restart or a move.
	offerWait = 5 * time.Second
	// forfeitWait is how long a new leader must have called an edge in vain before it calls it dead.
	forfeitWait = 2 * time.Second
)

// Why an edge's quota was not forfeited.
var (
	ErrNotSilent    = errors.New("the edge is in touch with this steward, or has not been silent for long enough")
	ErrChanged      = errors.New("the edge's account has changed since it was shown")
	ErrClockSuspect = errors.New("the clock of the steward's leader is suspect, so it cannot date the order; mend that clock, and try again")
)

// closed takes the offer in a closed run's report, and reports whether the run has made one.
func (l *leader) closed(s *session, c ledger.Caller, m *wire.Report) bool {
	if m.Closing != nil && l.ahead.OfferOf(s.node) == nil {
		l.tick()
		kept, term := ledger.Keeping{Caller: c, Keep: m.Closing.Amounts}, ledger.Term{Now: m.Closing.From, Length: m.Closing.Lasts}
		l.do(ledger.Op{Offer: &ledger.Closing{Keeping: kept, Term: term}})
		l.loseTouch(s)
	}
	return l.ahead.OfferOf(s.node) != nil
}

// acceptOffer takes the slack of a closed run that no other run has followed in time.
func (l *leader) acceptOffer(s *session) {
	if o := l.ahead.OfferOf(s.node); o != nil && !o.Accepted && l.stopwatch()-o.At >= offerWait {
		l.do(ledger.Op{Accept: new(o.Caller)})
		l.resetHolders(s, true)
	}
}

// Legacy returns what a later generation needs of the committed books.
func (s *Steward) Legacy() ledger.Inheritance { return s.committed.Legacy() }

// Forfeit frees all that is held for a dead edge. The operator attests that its machine is powered
// off, and that none of its reservations is in use. Only a leader may be asked.
func (s *Steward) Forfeit(node unit.NodeID, seen unit.Epoch, old disk.Fate) error {
	l := s.leader
	l.adopt()
	talk := l.session(node)
	if l.plan == nil || talk.inTouch || l.site.Clock.Mono().Sub(talk.openedAt) < forfeitWait {
		return ErrNotSilent
	}
	if !l.site.Clock.Trusted() { // The edge needs the time to tell what had expired from what was ended.
		return ErrClockSuspect
	}
	if err := old.Allows(l.leased(node)); err != nil {
		return err
	}
	if !l.free(ledger.Op{Forfeit: &ledger.Forfeit{Node: node, Epoch: seen, At: l.site.Clock.Now(), In: l.name.Generation}}) {
		return ErrChanged
	}
	l.site.Env.Note("freeing a dead edge's quota on an operator's word", "steward", l.name.Steward, "holder", node)
	l.loseTouch(talk)
	return nil
}

// leased is how long one of an edge's disks may still spend quota after a reboot.
func (l *leader) leased(node unit.NodeID) time.Duration {
	return l.ahead.Leased(node, l.site.Clock.Earliest(), l.stopwatch())
}
