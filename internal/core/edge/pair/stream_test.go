package pair

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestARefusalEndsTheStreamOnlyIfNoFrameCanFollow(t *testing.T) {
	part := func(pos unit.Position, data string) wire.Part {
		return wire.Part{End: unit.Mark{}.At(pos), Frame: disk.Frame{Data: []byte(data)}}
	}
	log := []wire.Part{part(1, "a"), part(2, "b"), part(3, "c")}
	for name, c := range map[string]struct {
		has    wire.Point
		goesOn bool
	}{
		"a frame was lost on its way":               {wire.PointOf(log[1]), true},
		"the log ends before the stream begins":     {wire.PointOf(log[0]), false},
		"a frame of the last process has come late": {wire.PointOf(part(3, "lost")), false},
		"the standby's log is no longer fit":        {wire.Point{}, false},
	} {
		var s stream
		for _, p := range log {
			s.add(p)
		}
		s.aim(1, 2)
		s.hear(&wire.Mirrored{Shift: 1, Has: wire.PointOf(log[1]), Synced: wire.PointOf(log[1])})
		if s.hear(&wire.Mirrored{Shift: 1, Has: c.has, Refused: s.attempt}); !s.due(len(s.frames)) {
			t.Errorf("%s: a refusal that may have been overtaken ends the stream", name)
		}
		s.hear(&wire.Mirrored{Shift: 1, Has: c.has, Refused: s.attempt})
		if goesOn := s.due(len(s.frames)); goesOn != c.goesOn {
			t.Errorf("%s: the stream goes on: %v", name, goesOn)
		}
	}
}
