package steward

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestARefoundedStewardCoversAnEdgesLastExpiryWhateverHasLapsed(t *testing.T) {
	for name, c := range map[string]struct {
		inDoubt bool
		ttl     time.Duration
	}{
		"declared":               {false, 4 * time.Hour},
		"restored":               {true, 4 * time.Hour},
		"restored, and due soon": {true, time.Minute},
	} {
		p := widePlan(1, 0, 2, 1)
		p.Reach, p.ReachEnds = 9*time.Hour, 1
		o := openOffice(t, p)
		books := o.steward.leader.ahead
		until, fenced := o.now.Wall.Add(c.ttl), books.RefoundingFence(0).Deadline.Horizon
		o.pass(time.Second)
		o.steward.Receive(1, &wire.CheckIn{Group: o.steward.leader.name, Mark: unit.Mark{Incarnation: 2, Run: 1}.At(1), InDoubt: c.inDoubt, Until: until})
		o.pass(time.Millisecond)
		if horizon := books.Account(1).Deadline.Horizon; horizon < until {
			t.Errorf("%s: the horizon is %v short", name, until.Sub(horizon))
		}
		if f := books.RefoundingFence(1); c.inDoubt && f.Deadline.Horizon != max(until, fenced) {
			t.Errorf("%s: the fence is off by %v", name, f.Deadline.Horizon.Sub(max(until, fenced)))
		}
	}
}
