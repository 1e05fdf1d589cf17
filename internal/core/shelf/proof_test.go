package shelf

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestAnEarlyDateDoesNotSpareAVolumeOfLaterEventsItsTag(t *testing.T) {
	key := &wire.LogKey{Since: 5}
	s := Open(Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}, Key: func() (*wire.LogKey, bool) { return key, true }}, nil, 0)
	s.file(place{label{Volume: wire.Volume{Stream: 1, First: 1, Next: 5, At: 2}}, 0})
	s.file(place{label{Volume: wire.Volume{Stream: 1, First: 10, Next: 20, At: key.Since}}, 1})
	for v, refused := range map[wire.Volume]bool{
		{Stream: 1, First: 10, Next: 21, At: 1}: true,
		{Stream: 1, First: 11, Next: 20, At: 1}: true,
		{Stream: 1, First: 20, Next: 30, At: 1}: true,
		{Stream: 1, First: 5, Next: 10, At: 3}:  false,
		{Stream: 2, First: 10, Next: 21, At: 1}: false,
	} {
		data := []byte("events")
		if got := s.forged(s.rows[0], v, data); got != refused {
			t.Errorf("%+v is refused without a tag: %t", v, got)
		}
		if s.forged(s.rows[0], s.finished(v, data), data) {
			t.Errorf("%+v is refused with its tag", v)
		}
	}
}
