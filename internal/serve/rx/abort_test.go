package rx

import (
	"maps"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	v1 "headroom/api/headroomv1"
)

// Sessions of this lifetime end before a watchdog would speak.
func brief(c *Config) { c.Lifetime = 10 * time.Second }

func TestACallWhoseReservationEndsIsAbortedByAnyGateway(t *testing.T) {
	for _, kind := range []v1.Kind{v1.Kind_KIND_STRANDED, v1.Kind_KIND_RELEASED, v1.Kind_KIND_EXPIRED, v1.Kind_KIND_DROPPED} {
		for _, takenOver := range []bool{false, true} {
			inWorld(t, 1, func(w *world) {
				w.Log(kind, takenOver)
				first := w.gateway()
				p := first.call()
				if takenOver {
					first.stop()
					p = w.gateway().connect(proxy)
				}
				w.edge.happen(kind, downID)
				w.pass(settlingTime)
				w.check(p.Reply(p.hearsAbort(), diam.Success))
				w.holds(0, 0)
				p.gets(diam.UnknownSessionID, p.AAR(theCall, home, media(1, 80, 80)))
				p.gets(diam.Success, p.STR(theCall))
				w.pass(2 * retryDebts)
				p.hearsNothing()
			})
		}
	}
}

func TestOnlyTheGatewayThatServesACallTakesAWholeReleaseForAStrangers(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		standby, p := w.gateway().connect(proxy), w.gateway().call()
		w.edge.happen(v1.Kind_KIND_RELEASED, upID)
		w.edge.happen(v1.Kind_KIND_RELEASED, downID)
		w.pass(2 * retryDebts)
		p.hearsAbort()
		standby.hearsNothing()
	})
}

func TestACallIsAbortedAtItsExpiryEvenIfItsEdgeIsSilent(t *testing.T) {
	for f, delay := range map[fault]time.Duration{well: 0, dead: 0, hung: patience} {
		inWorld(t, 1, func(w *world) {
			p := w.gateway(brief).call()
			w.edge.become(f)
			w.pass(10*time.Second + grace - 1)
			p.hearsNothing()
			w.pass(1 + delay)
			p.hearsAbort()
		})
	}
}

func TestAGatewaysWrongClockEndsNoCallEarlyOrLate(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		inWorld(t, 1, func(w *world) {
			w.edge.behind = ahead
			p := w.gateway(brief).call()
			w.pass(10*time.Second + grace - 1)
			p.hearsNothing()
			w.pass(1)
			p.hearsAbort()
		})
	}
}

func TestAnAbortWaitsForItsPeerAndIsRepeatedUntilAnswered(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		first := w.gateway()
		first.call()
		first.stop()
		w.edge.happen(v1.Kind_KIND_STRANDED, upID)

		g := w.gateway()
		other := g.connect("other.test")
		w.pass(2 * retryDebts)
		other.hearsNothing()
		p := g.connect(proxy)
		w.pass(3 * retryDebts)
		original := p.hearsAbort()
		p.hearsNothing()
		p.Close()

		p = g.connect(proxy)
		w.pass(retryDebts)
		repeat := p.hearsAbort()
		if repeat.Header.EndToEndID != original.Header.EndToEndID || repeat.Header.CommandFlags-original.Header.CommandFlags != diam.RetransmittedFlag {
			w.Errorf("%v was repeated as %v", original.Header, repeat.Header)
		}
		w.check(g.connect("third.test").Reply(repeat, diam.Success))
		w.check(p.Reply(repeat, diam.TooBusy))
		w.holds(80, 80)
		p.hearsNothing()
		w.pass(retryDebts)
		anew := p.hearsAbort()
		if anew.Header.EndToEndID == original.Header.EndToEndID || anew.Header.CommandFlags != original.Header.CommandFlags {
			w.Errorf("%v was refused, and then sent as %v", original.Header, anew.Header)
		}
		w.check(p.Reply(anew, diam.UnknownSessionID))
		w.holds(0, 0)
	})
}

func TestACallIsAbortedIfItsEdgeComesBackWithoutItOrItsLastChange(t *testing.T) {
	for _, loses := range []string{"nothing", "the change", "the call"} {
		inWorld(t, 1, func(w *world) {
			w.Log("it loses", loses)
			p := w.gateway().call()
			books := map[string]map[string]fakeEntry{"the call": {}, "the change": maps.Clone(w.edge.book)}
			p.gets(diam.Success, p.AAR(theCall, media(2, 500, 500)))
			books["nothing"] = w.edge.book
			w.edge.become(dead)
			w.pass(10 * time.Second)
			p.hearsNothing()
			w.edge.do(func() { w.edge.book, w.edge.fault = books[loses], fenced })
			w.pass(longestBackoff)
			if loses != "nothing" {
				p.hearsAbort()
			}
			p.hearsNothing()
		})
	}
}

func TestADeadEdgesCallsAreAbortedOnlyOnceItsQuotaIsFreed(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().call()
		w.edges[1].become(dead)
		w.pass(forfeitTime)
		if n := w.surveys.Load(); n > 0 {
			w.Errorf("the stewards were asked %d times about an edge with no calls", n)
		}
		w.edge.become(dead)
		w.pass(2 * forfeitTime)
		p.hearsNothing()
		w.edge.forfeited.Store(true)
		w.pass(forfeitTime)
		p.hearsAbort()
	})
}

func TestAnotherTenantsReservationOfTheSameIDAbortsNothing(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.do(func() {
			w.edge.events = append(w.edge.events, &v1.Event{Kind: v1.Kind_KIND_RELEASED, Reservation: &v1.Reservation{Id: upID, Tenant: "other"}})
		})
		w.pass(retryDebts)
		p.hearsNothing()
	})
}

func TestEdgesAreFollowedAsTheyComeAndGo(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		first := w.gateway()
		first.call()
		first.stop()
		w.keepFirst(0)
		p := w.gateway().connect(proxy)
		w.keepFirst(1)
		p.hearsNothing()
		w.keepFirst(0)
		p.hearsAbort()
	})
}
