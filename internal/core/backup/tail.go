package backup

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps the end of the log in memory, for as long as some backup may still need it.

// tailPart is a frame, and how many bytes were appended before it.
type tailPart struct {
	wire.Part
	offset int
}

// Append takes the log's next synced frame, and holds its data until Oldest has passed it. If that lies in the spare
// capacity of the frame before, right behind it, the two are shipped as one.
func (s *Shipper) Append(p wire.Part) {
	// No stream runs on across a break, or into a log that was taken from a backup.
	if n := s.tail.Len(); n > 0 && (p.Position() != s.tail.All()[n-1].Position()+1 || p.End.Incarnation != s.tail.All()[n-1].End.Incarnation) {
		s.tail, s.before = work.Queue[tailPart]{}, unit.Mark{}
	}
	if p.Frame.Trim {
		s.trimmed = p.Position()
	}
	s.tail.Push(tailPart{p, s.total})
	s.head = p.End
	s.tagging.appended(p)
	s.total += len(p.Frame.Data)
	for s.tail.Len() > 1 && !s.keepsFirst() {
		s.before = s.tail.Pop().End
	}
}

// Oldest returns the first frame of the tail.
func (s *Shipper) Oldest() (_ unit.Position, holds bool) {
	if s.tail.Len() == 0 {
		return 0, false
	}
	return s.tail.All()[0].Position(), true
}

// SetRoom lets the tail grow by so many bytes for a backup that is answering. With room for a restatement
// of the log, a slow backup gets all of one, and the edge need not wait for it.
func (s *Shipper) SetRoom(bytes int) { s.room = bytes }

// keepsFirst reports whether the tail's first frame stays.
func (s *Shipper) keepsFirst() bool {
	const partBytes = 80
	pos, bytes := s.tail.All()[0].Position(), s.total-s.tail.All()[1].offset
	if bytes <= TailBytes && s.tail.Len() <= tailParts {
		return !s.everywhere(pos)
	}
	return bytes+partBytes*s.tail.Len() <= TailBytes+s.room && slices.ContainsFunc(s.targets, func(t *target) bool {
		resuming := t.next == 0 && t.sent.Incarnation == s.head.Incarnation && t.sent == s.before
		return !t.absent(s.now) && (resuming || t.next >= pos && t.confirmed() < pos)
	})
}

func (s *Shipper) everywhere(pos unit.Position) bool {
	return s.begun && !slices.ContainsFunc(s.targets, func(t *target) bool { return t.confirmed() < pos })
}

// confirmed is the last frame that the backup does not need.
func (t *target) confirmed() unit.Position {
	switch {
	case t.next == 0:
		return 0
	case t.has.Incarnation == t.sent.Incarnation:
		return max(t.has.In(t.sent.Run), t.start-1)
	}
	return t.start - 1
}

// index returns a frame's place in the tail, which is negative if it has been dropped.
func (s *Shipper) index(pos unit.Position) int { return int(pos) - int(s.tail.All()[0].Position()) }

func (s *Shipper) bytesFrom(pos unit.Position) int {
	if i := max(0, s.index(pos)); i < s.tail.Len() {
		return s.total - s.tail.All()[i].offset
	}
	return 0
}

// gather takes a backup's next frames, joined into as few parts as can be had without copying. They are valid until the next call.
func (s *Shipper) gather(t *target) []wire.Part {
	parts, size, first := s.parts[:0], 0, s.index(t.next)
	for _, p := range s.tail.All()[first:] {
		if len(parts) == 0 || !join(&parts[len(parts)-1], p.Part) {
			parts = append(parts, p.Part)
		}
		t.next++
		size += len(p.Frame.Data)
		if size >= min(shipBytes, t.backlog.limit()/2) {
			break
		}
	}
	for i := range parts {
		parts[i].Frame.Data = slices.Clip(parts[i].Frame.Data)
	}
	s.tag(parts, first)
	s.parts = parts
	return parts
}

// join extends a part over the next one, if their flags allow it and their data is adjacent.
func join(p *wire.Part, next wire.Part) bool {
	data, more := p.Frame.Data, next.Frame.Data
	behind := data[len(data):cap(data)]
	if p.Frame.Trim || next.Frame.Base || p.Unsynced != next.Unsynced || len(more) == 0 || len(behind) < len(more) || &behind[0] != &more[0] {
		return false
	}
	p.End, p.Frame.Trim, p.Frame.Data = next.End, next.Frame.Trim, data[:len(data)+len(more)]
	return true
}
