package backup

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps the end of the log in memory, for as long as some backup may still need it.

// Append takes the log's next synced frame. If its data lies in the spare capacity of the frame
// before, right behind it, the two are shipped as one.
func (s *Shipper) Append(p wire.Part) {
	// No stream runs on across a break, or into a log that was taken from a backup.
	if n := len(s.tail); n > 0 && (p.Position() != s.tail[n-1].Position()+1 || p.End.Incarnation != s.tail[n-1].End.Incarnation) {
		s.tail, s.offsets, s.before = nil, nil, unit.Mark{}
	}
	if p.Frame.Trim {
		s.trimmed = p.Position()
	}
	s.tail, s.offsets = append(s.tail, p), append(s.offsets, s.total)
	s.head = p.End
	s.tagging.appended(p)
	s.total += len(p.Frame.Data)
	for len(s.tail) > 1 && !s.keepsFirst() {
		s.before, s.tail[0] = s.tail[0].End, wire.Part{}
		s.tail, s.offsets = s.tail[1:], s.offsets[1:]
	}
}

// SetRoom lets the tail grow by so many bytes for a backup that is answering. With room for a restatement
// of the log, a slow backup gets all of one, and the edge need not wait for it.
func (s *Shipper) SetRoom(bytes int) { s.room = bytes }

// keepsFirst reports whether the tail's first frame stays.
func (s *Shipper) keepsFirst() bool {
	const partBytes = 80
	pos, bytes := s.tail[0].Position(), s.total-s.offsets[1]
	if bytes <= TailBytes && len(s.tail) <= tailParts {
		return !s.everywhere(pos)
	}
	return bytes+partBytes*len(s.tail) <= TailBytes+s.room && slices.ContainsFunc(s.targets, func(t *target) bool {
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
func (s *Shipper) index(pos unit.Position) int { return int(pos) - int(s.tail[0].Position()) }

func (s *Shipper) bytesFrom(pos unit.Position) int {
	if i := max(0, s.index(pos)); i < len(s.tail) {
		return s.total - s.offsets[i]
	}
	return 0
}

// gather takes a backup's next frames, joined into as few parts as can be had without copying.
func (s *Shipper) gather(t *target) (parts []wire.Part) {
	size, first := 0, s.index(t.next)
	for _, p := range s.tail[first:] {
		if len(parts) == 0 || !join(&parts[len(parts)-1], p) {
			parts = append(parts, p)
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
