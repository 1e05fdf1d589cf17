package backup

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file gives a copy back to its edge.

const (
	chunkBytes = 256 << 10
	loanTime   = 10 * time.Second // A copy stays in memory this long after its last Fetch.
	readTime   = time.Minute      // An edge is told to wait for a read of the disk for this long.
)

// loan is a copy as it was when its edge began to fetch it. It does not grow with the copy, so a fetch always ends.
type loan struct {
	frames []disk.Frame
	end    unit.Mark
	due    unit.Mono
}

// lending is how far a keeper has got with giving one copy back.
type lending struct {
	loan      *loan
	waiting   *wire.Fetch // It is answered when the disk has been read.
	waitUntil unit.Mono
	failing   bool // The last read failed.
}

// Lend answers an edge that wants its log back, reading it from disk first if need be.
func (k *Keeper) Lend(now unit.Mono, owner unit.NodeID, m *wire.Fetch) {
	s := k.copies[owner]
	switch {
	case s == nil:
		k.env.Send(owner, &wire.Chunk{Last: true})
	case s.waiting != nil:
		if now < s.waitUntil && !s.failing {
			k.env.Send(owner, &wire.Chunk{Note: wire.ChunkComing})
		}
	case s.loan == nil || s.loan.end != m.Copy && s.loan.end != s.end && m.Bytes > 0:
		s.loan, s.waiting, s.waitUntil = nil, m, now.Add(readTime)
		k.env.Read(s.log)
	default:
		k.answer(now, s, m)
	}
}

// Loaded takes a copy that Lend asked the disk for.
func (k *Keeper) Loaded(now unit.Mono, log disk.LogID, c disk.Contents) {
	s := k.copies[unit.NodeID(log.N)]
	m := s.waiting
	s.waiting, s.failing = nil, c.Unread
	if c.Unread {
		return // The bytes may be sound, and the edge asks again.
	}
	s.loan = &loan{}
	for _, f := range c.Frames {
		x, data, err := unwrap(f.Data)
		if err != nil {
			c.Damaged = true
			break
		}
		f.Data = data
		s.loan.frames, s.loan.end = append(s.loan.frames, f), x.end
	}
	if c.Damaged {
		s.loan = &loan{}
		k.erase(s)
	}
	if !slices.Contains(k.lent, s) {
		k.lent = append(k.lent, s)
	}
	k.answer(now, s, m)
}

func (k *Keeper) answer(now unit.Mono, s *stored, m *wire.Fetch) {
	s.loan.due = now.Add(loanTime)
	c := &wire.Chunk{Note: wire.ChunkSent, Request: m.Request}
	if m.Bytes > 0 {
		c = s.loan.chunk(m)
	}
	k.env.Send(unit.NodeID(s.log.N), c)
}

// chunk cuts out what was asked for, or the loan's beginning if the edge has been fetching another.
func (l *loan) chunk(m *wire.Fetch) *wire.Chunk {
	at := m.From
	if m.Copy != l.end || at.Frame < 0 || at.Frame >= len(l.frames) || at.Byte < 0 || at.Byte > len(l.frames[at.Frame].Data) {
		at = wire.Place{}
	}
	c := &wire.Chunk{Copy: l.end, From: at}
	for room := min(m.Bytes, chunkBytes); room > 0 && at.Frame < len(l.frames); at = (wire.Place{Frame: at.Frame + 1}) {
		f := l.frames[at.Frame]
		rest := f.Data[at.Byte:]
		f.Data, c.Cut = slices.Clip(rest[:min(room, len(rest))]), len(rest) > room
		c.Frames, room = append(c.Frames, f), room-len(f.Data)
	}
	c.Last = at.Frame == len(l.frames) && !c.Cut
	return c
}

func (k *Keeper) endLoans(now unit.Mono) {
	k.lent = slices.DeleteFunc(k.lent, func(s *stored) bool {
		if s.loan != nil && now >= s.loan.due {
			s.loan = nil
		}
		return s.loan == nil
	})
}
