package pair

import (
	"slices"
	"sort"

	"headroom/internal/core/backup"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	windowBytes  = 512 << 10 // So much may be on its way to the standby's disk.
	messageBytes = 128 << 10
	mostFrames   = 1 << 13
)

// stream is the end of the leader's log that the standby has not synced, and how much of that has been sent.
type stream struct {
	before  wire.Point    // The log stood here before the first frame,
	dropped unit.Position // at this position.
	frames  []frame
	bytes   int

	shift    wire.Shift // The stream goes to this one. It is zero while it fits no log.
	attempt  uint32
	sent     int         // So many of the frames have left,
	inFlight int         // with so many bytes.
	replaces *wire.Point // The first frame replaces the log that ends here. It is nil once the standby has taken that.
	misfit   bool        // The standby has last named an end that no frame follows.
}

type frame struct {
	wire.Part
	end wire.Point
}

// add takes the log's next frame. A standby that falls too far behind loses the stream.
func (s *stream) add(p wire.Part) {
	p.Frame.Data = slices.Clip(p.Frame.Data)
	if n := len(s.frames); n > 0 && p.Position() != s.frames[n-1].Position()+1 {
		s.forget()
	}
	for s.bytes > 2*backup.TailBytes || len(s.frames) >= mostFrames {
		s.shift = 0
		s.drop(1)
	}
	s.frames, s.bytes = append(s.frames, frame{p, wire.PointOf(p)}), s.bytes+len(p.Frame.Data)
}

func (s *stream) forget() { *s = stream{attempt: s.attempt} }

func (s *stream) drop(frames int) {
	for i, f := range s.frames[:frames] {
		s.before, s.dropped, s.bytes = f.end, f.Position(), s.bytes-len(f.Frame.Data)
		if i < s.sent {
			s.inFlight -= len(f.Frame.Data)
		}
	}
	clear(s.frames[:frames])
	if s.sent = max(s.sent-frames, 0); frames == len(s.frames) {
		s.frames = s.frames[:0]
	} else {
		s.frames = s.frames[frames:]
	}
}

func (s *stream) dropUpTo(pos unit.Position) {
	s.drop(sort.Search(len(s.frames), func(i int) bool { return s.frames[i].Position() > pos }))
}

// find returns how many of the frames a log has that ends at a point, if the rest would follow it.
func (s *stream) find(p wire.Point) (frames int, found bool) {
	switch p {
	case wire.Point{}:
		return 0, false
	case s.before:
		return 0, true
	}
	for i := range s.frames {
		if s.frames[i].end == p {
			return i + 1, true
		}
	}
	return 0, false
}

// aim has the stream go on after so many of its frames.
func (s *stream) aim(at wire.Shift, frames int) {
	s.shift, s.attempt, s.sent, s.inFlight = at, s.attempt+1, frames, 0
	for _, f := range s.frames[:frames] {
		s.inFlight += len(f.Frame.Data)
	}
}

// hear takes the word of the standby that the stream goes to, and reports whether that has synced more, or all.
func (s *stream) hear(m *wire.Mirrored) (keepsUp bool) {
	has, found := s.find(m.Has)
	if found {
		s.replaces, s.misfit = nil, false
	}
	switch {
	case m.Refused != s.attempt:
	case s.replaces != nil:
		s.aim(s.shift, 0)
		s.replaces = &m.Has
	case found:
		s.aim(s.shift, has)
	case !s.misfit: // The refusal may have been overtaken.
		s.misfit = true
		s.aim(s.shift, 0)
	default: // No frame follows that log, as when one that the last process lost has reached it late.
		s.shift = 0
	}
	synced, found := s.find(m.Synced)
	s.drop(synced)
	return found && (synced > 0 || len(s.frames) == 0)
}

// due reports whether more of the first so many frames may be sent.
func (s *stream) due(frames int) bool {
	return s.shift != 0 && s.sent < frames && s.inFlight < windowBytes
}

// fill puts those that are due into a message.
func (s *stream) fill(m *wire.Mirror, frames int) {
	switch m.For, m.Attempt = s.shift, s.attempt; {
	case s.shift == 0:
	case s.sent > 0:
		m.After = s.frames[s.sent-1].end
	case s.replaces != nil:
		m.After, m.Afresh = *s.replaces, true
	default:
		m.After = s.before
	}
	for full := s.inFlight + messageBytes; s.due(frames) && s.inFlight < full; s.sent++ {
		m.Parts, s.inFlight = append(m.Parts, s.frames[s.sent].Part), s.inFlight+len(s.frames[s.sent].Frame.Data)
	}
}
