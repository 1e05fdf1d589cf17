package daemon

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestWriteDoesNotEndAYieldersRest(t *testing.T) {
	var y yielder
	if y.wrote(0); y.next != unit.Mono(yieldEvery) {
		t.Fatalf("the first yield is due at %d", y.next)
	}
	const yieldRest = 100 * time.Millisecond
	y.next = unit.Mono(yieldRest)
	y.wrote(1)
	if y.offer(2); y.next != unit.Mono(yieldRest) {
		t.Fatalf("the rest now ends at %d", y.next)
	}
}
