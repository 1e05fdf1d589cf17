package backup

import (
	"cmp"
	"slices"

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

func (t *target) answers(now unit.Mono) bool { return t.heard && !t.absent(now) }

func (t *target) tight() bool { return t.allowance > 0 && t.heardAt.Sub(t.allowedAt) <= absentAfter }

// Roomy reports whether a backup that answers, and saves its copy, sets no limit.
func (s *Shipper) Roomy() bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool { return t.answers(s.now) && t.saving() && !t.tight() })
}

// Allowance is the most that any copy which has not stopped can count on. It is zero if a backup is roomy, or none has so many bytes as are needed.
// A backup that is away sets no limit while one that answers has enough.
func (s *Shipper) Allowance(needed int) int {
	if s.Roomy() {
		return 0
	}
	var here, away int
	for _, t := range s.targets {
		switch {
		case !t.tight(), t.allowance < needed, t.full && !t.saving():
		case t.answers(s.now):
			here = max(here, t.allowance)
		default:
			away = max(away, t.allowance)
		}
	}
	return cmp.Or(here, away)
}
