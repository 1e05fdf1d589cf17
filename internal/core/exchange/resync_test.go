package exchange

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestASilenceEndsAlthoughAFullMessageComesRightAfterAResync(t *testing.T) {
	var e End
	now := unit.Mono(0)
	for !e.Silent(now) {
		now = now.Add(time.Second)
		e.Next(now, true)
	}
	e.Resync(now)
	e.Receive(now, Header{Seq: 1, Full: true})
	asked := e.Next(now, false)
	if e.Receive(now, Header{Seq: 2, Ack: asked.Seq}); !asked.Urgent || e.Silent(now) {
		t.Errorf("it sent %+v, and after the answer Silent is %v", asked, e.Silent(now))
	}
}
