package rx

import (
	"errors"
	"syscall"
	"testing"

	"headroom/verify/doors/rig"
)

func startProxy(t *testing.T, flags ...string) (*network, *gateway, *proxy) {
	t.Helper()
	n := startNetwork(t)
	g := n.gateway(flags...)
	return n, g, n.proxy(g, n.gateway(flags...))
}

func TestACallAndItsUpgrade(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+upgrades(4000)+pause+hangsUp, picksUp(4500)+agrees(6000)+isHungUpOn)
	n.holds("down=4564 up=564")
	p.goOn()
	n.holds("down=6064 up=4064") // The new rate would not fit beside the old.
	p.goOn()
	p.finish()
	g.answeredOnce("STR", 2001)
	n.holds("")
	n.history("ADMITTED 4564, CHANGED 6064, RELEASED 6064")
}

func TestARefusedUpgradeKeepsTheOldRateInBothDirections(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials(home)+isConnected+upgrades(4000)+isCutOff, picksUp(700)+agrees(20_000)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5063)
	n.holds("down=764 up=564") // Kamailio terminates no session that has had a refusal.
	n.history("ADMITTED 764")
}

func TestACallOverAFullLinkIsRefused(t *testing.T) {
	n, g, p := startProxy(t)
	n.Headroom("reserve", "film", "--edge", "e1", "--path", "down", "--rate", "5000kbps", "--ttl", "1h", "--wait", "10s")
	p.call(dials(home)+isRefused, rings(4937))
	p.finish()
	g.answeredOnce("AAR", 5063)
	n.holds("down=5000")
}

func TestACallOfAnUnknownSubscriberIsRefused(t *testing.T) {
	n, g, p := startProxy(t)
	p.call(dials("127.0.99.7")+isConnected+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 5065)
	n.history("")
}

func TestAFibreCutEndsACall(t *testing.T) {
	n, _, p := startProxy(t)
	p.call(dials(home)+isConnected+pause+isCutOff, picksUp(500)+isHungUpOn)
	p.goOn()
	n.Headroom("link-down", "outward")
	p.finish()
	n.holds("")
	n.history("ADMITTED 564, STRANDED 564, RELEASED 564")
}

func TestACallEndsWithItsLifetime(t *testing.T) {
	n, g, p := startProxy(t, "--rx-lifetime", "5s")
	p.call(dials(home)+isConnected+isCutOff, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("AAR", 2001)
	n.holds("")
}

// Every gateway that a proxy is connected to sends it an abort, so one may come after the session has gone.
func TestAnAbortOfASessionThatKamailioLacksDoesNoHarm(t *testing.T) {
	n, g, p := startProxy(t)
	g.counts("unfollowed_edges 0")
	n.Headroom("reserve", "rx/"+session+"/up", "--edge", "e1", "--path", "up", "--rate", "1kbps", "--ttl", "1s", "--wait", "10s")
	g.counts(`aborts_total{cause="expired"} 1`)
	p.call(dials(home)+isConnected+hangsUp, picksUp(500)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
}

// takeOver kills the gateway that has admitted the call, and returns the other.
func takeOver(n *network, caller, callee string) (*gateway, *proxy) {
	first, second := n.gateway(), n.gateway()
	p := n.proxy(first, second)
	p.call(dials(home)+isConnected+pause+caller, picksUp(500)+callee)
	p.awaitPause()
	first.answeredOnce("AAR", 2001)
	_ = first.Stop(syscall.SIGKILL)
	second.Await(func() error {
		return rig.Unless(errors.Is(p.hasConnected(first), errNotConnected), "Kamailio has not noticed")
	})
	n.holds("down=564 up=564")
	p.goOn()
	return second, p
}

func TestAnotherGatewayChangesAndEndsTheCallOfOneThatWasKilled(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, upgrades(2000)+hangsUp, agrees(2000)+isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.holds("")
	n.history("ADMITTED 564, CHANGED 2064, RELEASED 2064")
}

func TestAnotherGatewayFindsTheEdgeFromTheSessionIDAlone(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, hangsUp, isHungUpOn)
	p.finish()
	g.answeredOnce("STR", 2001)
	n.history("ADMITTED 564, RELEASED 564")
}

func TestAnotherGatewayAbortsTheCallOfOneThatWasKilled(t *testing.T) {
	n := startNetwork(t)
	g, p := takeOver(n, isCutOff, isHungUpOn)
	n.Headroom("link-down", "inward")
	p.finish()
	g.counts(`aborts_total{cause="stranded"} 1`)
	n.holds("")
}
