package backup

import (
	"cmp"
	"slices"

	"headroom/internal/core/disk"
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

// limit is a backup's allowance, or zero if its disk is roomy or its copy has stopped.
func (t *target) limit() int {
	if !t.tight() || t.full && !t.saving() {
		return 0
	}
	return t.allowance
}

// markAllowance leaves a backup's limit for the next process of this boot. That is the only kind that admits before it has heard a backup.
func (s *Shipper) markAllowance(t *target) {
	if limit := t.limit(); limit != s.limits[t.node] {
		s.limits[t.node] = limit
		s.env.Remember(disk.LogID{Kind: disk.Allowance, N: uint32(t.node)}, wire.Marshal(limit))
	}
}

var silenceMark = disk.LogID{Kind: disk.Silence}

// markSilence tells the next process whether the backups have been waited for. If each start waited, a run of crashes would lift the limit.
func (s *Shipper) markSilence() {
	silent := slices.ContainsFunc(s.targets, (*target).tight) && !slices.ContainsFunc(s.targets, func(t *target) bool { return t.answers(s.now) })
	if silent != s.silent {
		s.silent = silent
		s.env.Remember(silenceMark, wire.Marshal(silent))
	}
}

// RecallAllowances takes up the limits that the last process knew. Each holds until its backup answers. It must come before Begin.
func (s *Shipper) RecallAllowances(b disk.Boot) {
	if value, found := b.Marks[silenceMark]; found && wire.Unmarshal(value, &s.silent) == nil {
		s.wasSilent = s.silent
	}
	for key, value := range b.Marks {
		if limit := 0; key.Kind == disk.Allowance && wire.Unmarshal(value, &limit) == nil {
			s.limits[unit.NodeID(key.N)] = limit
		}
	}
}

// recalled is the limit of a backup that is yet to be heard. It is zero unless all had one: another may be roomy, and about to answer.
func (s *Shipper) recalled(node unit.NodeID, backups []unit.NodeID) int {
	if slices.ContainsFunc(backups, func(n unit.NodeID) bool { return s.limits[n] == 0 }) {
		return 0
	}
	return s.limits[node]
}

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
		case t.limit() < needed:
		case t.answers(s.now):
			here = max(here, t.allowance)
		case t.heard, t.absent(s.now), s.wasSilent: // One that is about to answer may have been given space since its limit was recalled.
			away = max(away, t.allowance)
		}
	}
	return cmp.Or(here, away)
}
