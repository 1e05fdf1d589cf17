package pair

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Shown is the best that has lately been said of the other machine's log. It outlasts a shift.
//
// Only a fresh word of a process that could start lets this machine go ahead, but any word may hold a break up. Its
// sender may be stopping or have just crashed, or the next word may be that of an empty machine with the same name.
type Shown struct {
	end            unit.Mark
	endFor, fitFor int // The two words count for so many more beats.
}

func (s *Shown) hear(m *wire.Mirrored) {
	if m.Fit {
		s.fitFor = beatsToOvertake
	}
	if m.End != (unit.Mark{}) && m.End.Compare(s.end) >= 0 {
		s.end, s.endFor = m.End, beatsToOvertake
	}
}

func (s *Shown) beat() {
	if s.endFor, s.fitFor = max(0, s.endFor-1), max(0, s.fitFor-1); s.endFor == 0 {
		s.end = unit.Mark{}
	}
}

func (s *Shown) fit() bool { return s.fitFor > 0 }
