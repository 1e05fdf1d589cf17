package shelf

import (
	"math"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// Nothing bounds the list. It is measured for a part of 128 GiB, since all of it would take a gigabyte of memory.
func TestKnownIssueTheListOfVeryManyEventsFitsNoMessage(t *testing.T) {
	const bytes, events, parts = 64 << 10, 16 << 10, 32
	s := Open(Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}, nil, 0)
	r := s.rows[0]
	for i := range uint64(128 << 30 / parts / bytes) {
		r.volumes = append(r.volumes, wire.Volume{Stream: math.MaxUint64, First: i * events, Next: (i + 1) * events, At: 1e18, Bytes: bytes, Sum: math.MaxUint64})
	}
	if size := len(wire.Append(nil, s.catalogue(r, new(peer), s.listing(r)))); parts*size <= wire.MaxBytes {
		t.Errorf("the list of %d volumes takes only %d bytes", len(r.volumes), size)
	}
}
