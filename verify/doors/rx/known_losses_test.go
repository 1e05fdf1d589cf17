package rx

import (
	"fmt"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"headroom/internal/lab/rxpeer"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// The way down has a protection on which none of the calls fits.
const thinProtection = `
max_ttl: 1h
trust_disk: true
links: [{id: inward, capacity: 100Mbps}, {id: outward, capacity: 100Mbps}, {id: spare, capacity: 5Mbps}]
edges:
  - {id: e0, paths: &paths {up: [inward], down: {links: [outward], protect: [spare]}}}
  - {id: e1, subscribers: [127.0.11.0/24], paths: *paths}
  - {id: e2, paths: *paths}
  - {id: e3, paths: *paths}
`

// abortsWithin agrees to whatever the gateway asks, until it has aborted so many calls or the time is over.
func (p peer) abortsWithin(patience time.Duration, calls int) error {
	p.t.Helper()
	for aborted, over := 0, time.After(patience); aborted < calls; {
		select {
		case <-over:
			return fmt.Errorf("%d of %d calls were aborted within %v", aborted, calls, patience)
		case request, open := <-p.Requests:
			rig.Check(p.t, rig.Unless(open, "the gateway has hung up"))
			if rig.Check(p.t, p.Reply(request, diam.Success)); request.Header.CommandCode == diam.AbortSession {
				aborted++
			}
		}
	}
	return nil
}

func TestKnownIssueALinkThatIsDeclaredDownSparesADeadEdgesCalls(t *testing.T) {
	const calls = 10
	t.Parallel()
	rig.KnownIssue(t, func(t *testing.T, dead bool) error {
		n := startNetworkOf(t, thinProtection)
		p := n.gateway().connect()
		for i := range calls {
			p.soonSucceeds(func() *diam.Message {
				return p.AAR(fmt.Sprint("call-", i), rxpeer.Subscriber(home), rxpeer.Media(1, 9000, 9000))
			})
		}
		if dead {
			n.Do(workload.Kill, "e1")
		}
		time.Sleep(3 * time.Second)
		n.Headroom("link-down", "outward", "--edge", "e0")
		return p.abortsWithin(30*time.Second, calls)
	})
}

// The call takes 80% of its links, so it does not fit again beside the fence. The control refreshes it at its own gateway.
func TestKnownIssueASecondGatewayRefusesARefreshAfterALostDisk(t *testing.T) {
	t.Parallel()
	rig.KnownIssue(t, func(t *testing.T, elsewhere bool) error {
		n := startNetwork(t)
		p, second := n.gateway().connect(), n.gateway().connect()
		p.soonSucceeds(func() *diam.Message { return p.AAR(session, rxpeer.Subscriber(home), rxpeer.Media(1, 8000, 8000)) })
		time.Sleep(2 * time.Second)
		for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
			n.Do(action, "e1")
		}
		n.holds("down=8000 up=8000")
		if time.Sleep(8 * time.Second); elsewhere {
			p = second
		}
		answer, err := p.Ask(p.AAR(session, rxpeer.Media(1, 8000, 8000)))
		rig.Check(t, err)
		return rig.Unless(answer.Code() == diam.Success, "the refresh got %d %s", answer.Code(), answer.Why())
	})
}
