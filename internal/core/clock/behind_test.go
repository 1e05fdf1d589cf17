package clock

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAWallClockFarAheadIsFollowedOnlyWithAllOfThePeersButOne(t *testing.T) {
	for agreeing, want := range []time.Duration{0, 0, time.Hour, time.Hour} {
		b := newBench(0)
		b.run(time.Second, true)
		b.sleep(0, time.Hour)
		nonce := b.nonce
		for peer := range 3 {
			pong := &wire.Pong{Nonce: nonce, Sent: b.reading.Mono, Time: b.truth, Trusted: true, Wall: b.truth}
			if peer < agreeing {
				pong.Wall = b.reading.Wall
			}
			b.Hear(unit.NodeID(peer+1), pong)
		}
		if moved := b.Now().Sub(b.truth); moved != want {
			t.Errorf("with %d of 3 wall clocks agreeing, the time has moved by %v", agreeing, moved)
		}
	}
}
