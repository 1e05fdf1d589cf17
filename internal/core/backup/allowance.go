package backup

import (
	"cmp"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file lets an edge know how long its copies may get. Its own disk does not tell it: its backups may keep more logs, or busier ones.

func (k *Keeper) tellAllowance(owner unit.NodeID, s *stored) {
	if k.space == nil {
		return
	}
	if bytes := k.space(s.log).Allowance; bytes > 0 {
		k.env.Send(owner, &wire.Allowance{Bytes: bytes})
	}
}

// HearAllowance takes a backup's word on its disk. That lapses once its receipts have come without one for a while.
func (s *Shipper) HearAllowance(now unit.Mono, from unit.NodeID, m *wire.Allowance) {
	if t := s.target(from); t != nil {
		t.allowance, t.allowedAt = m.Bytes, now
	}
}

// Allowance is the most that any copy which has not stopped can count on. It is zero if one has no known limit, or none has so many bytes as are needed.
// A backup that is away sets no limit while one that answers has enough, and lifts none.
func (s *Shipper) Allowance(needed int) int {
	var here, away int
	for _, t := range s.targets {
		answers := t.heard && !t.absent(s.now)
		switch {
		case t.allowance == 0 || t.heardAt.Sub(t.allowedAt) > absentAfter:
			if answers {
				return 0
			}
		case t.full && !t.saving(), t.allowance < needed:
		case answers:
			here = max(here, t.allowance)
		default:
			away = max(away, t.allowance)
		}
	}
	return cmp.Or(here, away)
}
