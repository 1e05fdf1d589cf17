package shelf

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/wire"
)

// This file keeps the edge's private key on its own disk, for a run that goes on alone after a reboot and has no home to ask.
// The log cannot hold the secret, since backups have copies of that. It lies in a slot of its own, which no row lists and no peer is lent.

// KeepKey saves a key that the edge's home has committed, if the edge may go on alone.
func (s *Shelf) KeepKey(key *wire.LogKey) {
	p := s.c.Plan
	if key == nil || !key.Private || !p.Allows(plan.MendedFeatures) || p.LeaseOf(s.c.Self) == 0 || s.SecretOf(key) == key.Secret {
		return
	}
	if s.keySlot.Key == nil {
		s.keySlot.slot = s.takeSlot()
	}
	s.keySlot.label = label{Owner: s.c.Self, Key: &wire.LogKey{Secret: key.Secret, From: key.From, Since: key.Since}}
	s.save(&s.keySlot, nil)
}

// SecretOf returns the secret of a key as a log has it, or none unless that is the key which was kept.
func (s *Shelf) SecretOf(key *wire.LogKey) proof.Secret {
	if kept := s.keySlot.Key; kept != nil && key != nil && key.Private && kept.From == key.From && kept.Since == key.Since {
		return kept.Secret
	}
	return proof.Secret{}
}
