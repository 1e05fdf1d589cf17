package clock

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestASlowReplyDelaysExpiriesOnlyUntilTheNextPing(t *testing.T) {
	const trip = 300 * time.Millisecond
	for _, slow := range []unit.NodeID{1, 2, 3} {
		b := newBench(0)
		b.run(5*time.Second, true)
		usual := b.Lead()
		then := b.truth.Add(-trip / 2)
		b.Hear(slow, &wire.Pong{Nonce: b.nonce, Sent: b.reading.Mono.Add(-trip), Time: then, Trusted: true, Wall: then})
		if b.Lead() < trip/2 {
			t.Fatalf("a lead of %v does not cover what the reply leaves open", b.Lead())
		}
		if b.run(calmPeriod, true); b.Lead() != usual {
			t.Errorf("after a slow reply of peer %d the lead is still %v, and was %v", slow, b.Lead(), usual)
		}
	}
}
