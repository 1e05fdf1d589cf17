package steward

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/exchange"
	"headroom/internal/core/unit"
)

// Without the order's time, the edge would call all that it finds dropped, even what had expired long before.
func TestNoQuotaIsFreedWithoutTheTimeOfTheOrder(t *testing.T) {
	o := newOffice(t)
	o.join(1, new(exchange.End))
	o.pass(time.Minute)
	sound, seen := o.site.Clock, o.steward.committed.Account(1).Epoch

	o.site.Clock = clock.New(o.now, 0, rand.New(rand.NewPCG(1, 2)))
	o.site.Clock.SetPeers([]unit.NodeID{2, 3})
	if err := o.steward.Forfeit(1, seen, disk.NeverAgain); !errors.Is(err, ErrClockSuspect) {
		t.Fatalf("a leader whose clock no peer has confirmed answers %v", err)
	}
	o.site.Clock = sound
	ordered := sound.Now()
	err := o.steward.Forfeit(1, seen, disk.NeverAgain)
	if o.pass(10 * time.Millisecond); err != nil || o.steward.committed.FirstForfeit(1).At != ordered {
		t.Errorf("it then answers %v, and has noted %+v", err, o.steward.committed.FirstForfeit(1))
	}
}
