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
	chunkBytes  = 256 << 10
	windowBytes = 8 * chunkBytes   // So much of a copy is in memory at a time.
	loanTime    = 10 * time.Second // A loan lasts this long after its last Fetch.
	readTime    = time.Minute      // An edge is told to wait for a read of the disk for this long.
)

// loan is the part of a sealed copy that is in memory while its edge fetches it.
type loan struct {
	end     unit.Mark
	askedAt unit.Mono

	first  int // The window begins with this frame.
	window []wire.Part
	last   bool // The window reaches the loan's end.
}

// lending is how far a keeper has got with giving one copy back.
type lending struct {
	loan      *loan       // A trim ends it, since frames are counted from the last.
	waiting   *wire.Fetch // It is answered when the disk has been read.
	waitUntil unit.Mono
	failing   bool // The last read failed.
}

// lend answers an edge that wants its log back, reading from disk first if need be.
// If the copy is no longer what the edge was told, it is told again.
func (k *Keeper) lend(now unit.Mono, owner unit.NodeID, m *wire.Fetch) {
	var s *slot
	if c := k.copies[owner]; c != nil && c.seal == m.Number {
		s = c.wholeCopy()
	}
	if s == nil || s.end != m.Copy {
		k.seal(now, owner, m.Number)
		return
	}
	if s.loan != nil {
		s.loan.askedAt = now
	}
	switch {
	case s.rereading:
	case s.waiting != nil:
		if now < s.waitUntil && !s.failing {
			k.env.Send(owner, &wire.Chunk{Note: wire.ChunkComing})
		}
	case m.Bytes <= 0:
		k.env.Send(owner, &wire.Chunk{Note: wire.ChunkSent, Request: m.Request})
	default:
		k.serve(now, s, *m)
	}
}

func (k *Keeper) serve(now unit.Mono, s *slot, m wire.Fetch) {
	if s.loan == nil || s.loan.end != s.end {
		s.loan = &loan{end: s.end, askedAt: now}
		if !slices.Contains(k.lent, s) {
			k.lent = append(k.lent, s)
		}
	}
	l := s.loan
	if m.From.Frame < 0 || m.From.Byte < 0 {
		m.From = wire.Place{}
	}
	if i := m.From.Frame - l.first; i >= 0 && i < len(l.window) {
		k.env.Send(s.owner(), l.chunk(&m))
		return
	}
	l.first, l.window, l.last = m.From.Frame, nil, false
	s.waiting, s.waitUntil = &m, now.Add(readTime)
	k.env.ReadWindow(s.log, disk.Window{From: l.first, Bytes: windowBytes})
}

// Loaded takes a window that lend asked the disk for. If it answers nothing, the edge asks again.
func (k *Keeper) Loaded(now unit.Mono, log disk.LogID, c disk.Contents) {
	kept := k.copies[unit.NodeID(log.N)]
	s := kept.slot(log)
	if s.rereading {
		k.reopened(kept, s, c)
		return
	}
	l, m := s.loan, s.waiting
	s.waiting, s.failing = nil, c.Unread
	if l == nil || c.Unread {
		return
	}
	l.askedAt = now
	for _, f := range c.Frames { // The frames of a copy that was written in one piece all have its last mark.
		x, data, err := unwrap(f.Data)
		f.Data, c.Damaged = data, err != nil
		if l.window, l.last = append(l.window, wire.Part{End: x.End, Frame: f, Proof: x.Proof}), x.End == l.end && x.Whole; l.last || c.Damaged {
			break
		}
	}
	switch {
	case c.Damaged:
		k.keepSoundPart(kept, s, c.Salvaged)
	case len(l.window) > 0:
		k.env.Send(s.owner(), l.chunk(m))
	}
}

// chunk cuts what was asked for out of the window.
func (l *loan) chunk(m *wire.Fetch) *wire.Chunk {
	c := &wire.Chunk{Copy: l.end, From: m.From}
	i, skip := m.From.Frame-l.first, m.From.Byte
	for room := min(m.Bytes, chunkBytes); room > 0 && i < len(l.window); i, skip = i+1, 0 {
		part, f := l.window[i], l.window[i].Frame
		if skip == 0 && part.Proof != (wire.PartProof{}) {
			c.Parts = append(c.Parts, wire.StoredPart{End: part.End, Proof: part.Proof})
		}
		rest := f.Data[min(skip, len(f.Data)):]
		f.Data, c.Cut = slices.Clip(rest[:min(room, len(rest))]), len(rest) > room
		c.Frames, room = append(c.Frames, f), room-len(f.Data)
	}
	c.Last = l.last && i == len(l.window) && !c.Cut
	return c
}

func (k *Keeper) endLoans(now unit.Mono) {
	k.lent = slices.DeleteFunc(k.lent, func(s *slot) bool {
		if s.loan != nil && now.Sub(s.loan.askedAt) >= loanTime {
			s.loan = nil
		}
		return s.loan == nil
	})
}
