package rx

import (
	"sync/atomic"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
)

// These pass for as long as the issues in docs/known-issues.md and docs/concepts/limits.md show.

func TestKnownIssueAProgramAtAnRxPeersAddressPassesForIt(t *testing.T) {
	for listed, isAway := range map[string]bool{"pcscf.test=127.0.0.1": true, "pcscf.test=127.0.0.0/31": false} {
		inWorld(t, 1, func(w *world) {
			g := w.gateway(listing(listed))
			if p := g.call(); isAway {
				p.Close()
			}
			g.connect(proxy).gets(diam.Success, proxy.STR(theCall))
			w.holds(0, 0)
		})
	}
}

func TestKnownIssueAnRxAdmitWhoseGatewayCrashedStaysBooked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		var cut atomic.Bool
		g, other := w.gateway(w.behind(&cut)), w.gateway().connect(proxy)
		p := g.connect(proxy)
		w.edge.become(mute)
		first := p.Send(p.AAR(theCall, home, media(1, 80, 80)))
		w.set(&cut, true)
		p.awaits(diam.UnableToComply, first)
		g.stop() // It has no notebook, as if it had crashed before it could write that.
		w.edge.become(well)
		w.pass(4 * retryDebts)
		other.hearsNothing()
		w.holds(80, 80)
		w.pass(lifetime)
		w.holds(0, 0)
	})
}

func TestKnownIssueAnUnansweredRxRaiseStaysBooked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(mute)
		p.gets(diam.UnableToComply, p.AAR(theCall, media(2, 500, 500)))
		w.edge.become(well)
		w.pass(4 * retryDebts)
		p.gets(diam.Success, p.AAR(theCall, media(1, 80, 80)))
		w.holds(580, 580)
	})
}

func TestKnownIssueAnRxPeerThatDoesNotCountCanBeRefusedALowering(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		lower := proxy.AAR(theCall, media(1, 40, 40))
		w.gateway().call()
		w.pass(replyTime)
		w.gateway().connect(proxy).gets(diam.UnableToComply, lower)
		w.holds(80, 80)
	})
}

func TestKnownIssueAnRxCallOfALostTailIsNotReservedAgain(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(dead)
		w.pass(longestBackoff)
		w.edge.do(func() { clear(w.edge.book) })
		w.edge.become(well)
		w.pass(longestBackoff)
		p.hearsAbort()
		w.holds(0, 0)
	})
}

func TestKnownIssueAFencedEdgesRxCallIsRefusedAtAnotherGateway(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().call()
		w.edge.become(overdrawn)
		w.gateway().connect(proxy).gets(serviceNotAuthorized, proxy.AAR(theCall, media(1, 40, 40)))
		w.holds(80, 80)
	})
}

func TestKnownIssueAnRxUpdateWithMediaIsRefusedWhileItsEdgeIsDead(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(dead)
		p.gets(diam.UnableToComply, p.AAR(theCall, media(1, 80, 80)))
	})
}

func TestKnownIssueAFullLogAbortsAnRxCallsFirstLoweringAtAnotherGateway(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().call()
		other := w.gateway().connect(proxy)
		w.edge.become(logFull)
		other.gets(diam.UnableToComply, proxy.AAR(theCall, media(1, 40, 40)))
		other.hearsAbort()
	})
}

func TestKnownIssueARestartedKamailiosRefreshNeedsRoom(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR("first", append(shadow(80, 80, "call:00000a1"), home)...))
		w.overfill()
		p.gets(serviceNotAuthorized, p.AAR("second", append(shadow(80, 80, "call:00000a1", "resumes"), home)...))
	})
}

func TestKnownIssueARestartedKamailioCannotEndACallWhoseEdgeIsAway(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR("first", append(shadow(80, 80, "call:00000a1"), home)...))
		w.edge.become(dead)
		p.gets(diam.UnableToComply, p.AAR("second", append(shadow(1, 1, "call:00000a1", "resumes", "keeps", "ends"), home)...))
		w.edge.become(well)
		w.pass(4 * retryDebts)
		w.holds(80, 80)
	})
}

func TestKnownIssueARestartedKamailioCannotFindAMovedSubscribersCall(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR("first", append(shadow(80, 80, "call:00000a1"), home)...))
		w.shift.Store(1)
		p.gets(diam.UnknownSessionID, p.AAR("second", append(shadow(80, 80, "call:00000a1", "resumes"), home)...))
		p.gets(diam.UnknownSessionID, p.AAR("last", append(shadow(1, 1, "call:00000a1", "resumes", "keeps", "ends"), home)...))
		w.holds(80, 80)
	})
}

func TestKnownIssueARestartedKamailioCannotEndWhatTheOtherGatewayLetThrough(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.beginTrial()
		p, other := w.gateway().connect(proxy), w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR(fillerCall, home, media(1, fakeCapacity, fakeCapacity)))
		p.gets(diam.Success, p.AAR("first", append(shadow(80, 80, "call:00000a1"), home)...))
		other.gets(diam.UnknownSessionID, p.AAR("second", append(shadow(1, 1, "call:00000a1", "resumes", "keeps", "ends"), home)...))
		p.gets(diam.Success, p.STR(fillerCall))
		w.pass(2 * retryDebts)
		w.holds(80, 80)
	})
}

func TestKnownIssueInATrialAMadeUpRouteBooksACall(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.beginTrial()
		w.gateway().connect(proxy).gets(diam.Success, proxy.AAR("made up", append(shadow(80, 80, "call:00000a1", "resumes"), home)...))
		w.holds(80, 80)
	})
}

func TestKnownIssueAGatewayThatHasNeverReachedAnEdgeRefusesARefresh(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().call()
		w.edge.become(dead)
		w.gateway().connect(proxy).gets(diam.UnableToComply, proxy.AAR(theCall, shadow(80, 80, "covered")...))
		w.holds(80, 80)
	})
}
