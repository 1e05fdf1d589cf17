package rx

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"headroom/internal/lab/rxpeer"
)

func TestAReservationNamesItsSubscriberAndClass(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		p.gets(diam.Success, p.AAR("help", rxpeer.Subscriber("10.9.0.1"), rxpeer.Subscriber("2001:db8::7"), rxpeer.TGPP(avp.ServiceURN, datatype.OctetString("sos.fire"))))
		for id, want := range map[string]string{upID: "10.0.0.7 voice", "rx/pcscf.test/help/down": "2001:db8::7 emergency"} {
			if r := w.edge.book[id]; r.GetOwner()+" "+r.GetClass() != want {
				w.Errorf("%s is %v, want %s", id, r.Reservation, want)
			}
		}
	})
}

func TestARefusalChangesNothing(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(noSuchSubscriber, p.AAR(theCall, rxpeer.Subscriber("10.9.0.1"), media(1, 80, 80)))
		if why := p.gets(serviceNotAuthorized, p.AAR(theCall, home, media(1, 80, fakeCapacity+1))).Why(); why != "edge 0: LINK_FULL on core" {
			w.Errorf("the reason is %q", why)
		}
		w.holds(0, 0)
		p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 40, 40), media(2, 1, fakeCapacity)))
		p.gets(diam.Success, p.AAR(theCall))
		w.holds(80, 80)
		p.hearsNothing()
	})
}

func TestACallWaitsOutAStewardsElectionButNoLongerCut(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(cutOff)
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(2, 500, 500)))
		upgrade := p.Send(p.AAR(theCall, media(2, 500, 500)))
		w.pass(retryTime - retryPause)
		w.edge.become(well)
		p.awaits(diam.Success, upgrade)
		w.holds(580, 580)
	})
}

func TestTheLifetimeIsTheLeastOfThePeersTheGatewaysAndMaxTTL(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		for i, c := range []struct {
			asked      uint32
			flag, want time.Duration
		}{{60, lifetime, time.Minute}, {0, lifetime, lifetime}, {1<<32 - 1, lifetime, lifetime}, {0, 5 * time.Hour, time.Hour - grace}} {
			p := w.gateway(func(config *Config) { config.Lifetime = c.flag }).connect(proxy)
			a := p.gets(diam.Success, p.AAR(fmt.Sprint(i), home, rxpeer.Base(avp.AuthorizationLifetime, datatype.Unsigned32(c.asked))))
			if a.Lifetime() != c.want {
				w.Errorf("%+v: got %v", c, a.Lifetime())
			}
		}
	})
}

func TestAnUpdateRenewsUnlessTheEdgeRefusesThat(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(brief).call()
		w.pass(9 * time.Second)
		renewed := p.gets(diam.Success, p.AAR(theCall)).Lifetime()
		w.pass(9 * time.Second)
		w.edge.become(giving)
		left := p.gets(diam.Success, p.AAR(theCall, media(1, 90, 40))).Lifetime()
		if renewed != 10*time.Second || left != time.Second {
			w.Errorf("the lifetimes were %v and %v", renewed, left)
		}
		w.holds(90, 40)
		p.hearsNothing()
	})
}

func TestRepeatedAndLateRequests(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		first, second, end := p.AAR(theCall, home, media(1, 80, 80)), p.AAR(theCall, media(1, 500, 500)), p.STR(theCall)
		for _, await := range []func() (rxpeer.Answer, error){p.Send(first), p.Send(first), p.Send(second), p.Send(first)} {
			p.awaits(diam.Success, await)
		}
		w.holds(500, 500)
		p.gets(diam.Success, end)
		p.gets(diam.Success, end)
		p.gets(diam.UnknownSessionID, first)
		w.gateway().connect(proxy).gets(diam.UnknownSessionID, first)

		p.gets(diam.UnknownSessionID, p.STR("overtaken"))
		p.gets(diam.UnknownSessionID, p.AAR("overtaken", home, media(1, 80, 80)))
		p.gets(diam.UnknownSessionID, p.AAR("never opened", home, rxpeer.Number(avp.RxRequestType, updateRequest)))
		w.holds(0, 0)
		p.hearsNothing()
	})
}

func TestAGatewayThatHasNotHeardOfASessionStillChangesAndEndsIt(t *testing.T) {
	for name, update := range map[string]avps{
		"with no address":          {media(2, 0, 0)},
		"with an address":          {home, media(2, 0, 0)},
		"with too little for new":  {home, rxpeer.Component(1, rxpeer.Number(avp.MediaType, audio)), media(2, 0, 0)},
		"with the first's request": {home, media(1, 80, 80), rxpeer.Component(2, rxpeer.Number(avp.FlowStatus, flowRemoved))},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				second, third := w.gateway().connect(proxy), w.gateway().connect(proxy)
				w.edge.become(lagging)
				second.gets(diam.Success, proxy.AAR("earlier", home))
				second.gets(diam.Success, proxy.STR("earlier"))
				w.gateway().call().gets(diam.Success, proxy.AAR(theCall, media(2, 500, 500)))
				w.edges[1].become(hung)
				began := time.Now()
				second.gets(diam.Success, proxy.AAR(theCall, update...))
				w.holds(80, 80)
				third.gets(diam.Success, proxy.STR(theCall))
				w.holds(0, 0)
				if took := time.Since(began); took > 0 {
					w.Errorf("another edge held it up for %v", took)
				}
			})
		})
	}
}

func TestASearchOutlastsATakeover(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		w.edge.become(lagging)
		w.gateway().call()
		w.edge.become(dropsReads)
		update := p.Send(p.AAR(theCall, media(1, 5, 5)))
		w.pass(time.Second)
		w.edge.become(lagging)
		p.awaits(diam.Success, update)
		w.holds(5, 5)
	})
}

func TestASearchThatIsNotSureNeverSaysGone(t *testing.T) {
	for _, f := range []fault{dead, hung, fenced} {
		inWorld(t, 3, func(w *world) {
			g := w.gateway()
			if f == fenced { // That takes a restart.
				w.edge.become(dead)
				w.pass(0)
			}
			w.edge.become(f)
			g.connect(proxy).gets(diam.UnableToComply, proxy.AAR(theCall, media(1, 80, 80)))
			g.connect(proxy).gets(diam.UnableToComply, proxy.STR(theCall))
			w.edge.become(well)
			w.pass(relistTime)
			g.connect(proxy).gets(diam.UnknownSessionID, proxy.STR(theCall))
		})
	}
}

func TestSearchesShareRoundsAndArePaced(t *testing.T) {
	const edges, unknown = 1000, 2000
	inWorld(t, edges, func(w *world) {
		p := w.gateway().connect(proxy)
		for _, e := range w.edges {
			e.become(hung)
		}
		var answers []func() (rxpeer.Answer, error)
		for i := range unknown {
			answers = append(answers, p.Send(p.STR(fmt.Sprint(i))))
			w.pass(time.Second/unknown - 1)
		}
		if n := w.calls.Load(); n != 5000 {
			w.Errorf("the edges had %d calls in a second", n)
		}
		for _, await := range answers {
			p.awaits(diam.UnableToComply, await)
		}
	})
}

func TestATerminationIsCarriedOutOnceTheEdgeIsBack(t *testing.T) {
	for _, knowsTheEdge := range []bool{true, false} {
		inWorld(t, 2, func(w *world) {
			p := w.gateway().call()
			w.edge.become(dead)
			if !knowsTheEdge {
				p = w.gateway().connect(proxy)
			}
			p.gets(diam.UnableToComply, p.STR(theCall))
			w.pass(lifetime - time.Minute)
			w.holds(80, 80)
			w.edge.become(well)
			w.pass(longestBackoff + retryDebts)
			w.holds(0, 0)
		})
	}
}

func TestAReleaseThatTheEdgeLosesIsMadeAgain(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		backup := maps.Clone(w.edge.book)
		p.gets(diam.Success, p.STR(theCall))
		w.holds(0, 0)
		w.edge.become(dead)
		w.pass(3 * remembered)
		w.edge.do(func() { w.edge.book, w.edge.fault = backup, fenced })
		w.pass(longestBackoff + retryDebts)
		w.holds(0, 0)
	})
}

func TestALostReleaseIsMadeAgainHoweverOldItIs(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		restore := w.edge.backUp()
		p.gets(diam.Success, p.STR(theCall))
		w.pass(3 * remembered)
		w.edge.become(dead)
		w.pass(0)
		restore()
		w.pass(longestBackoff)
		w.holds(0, 0)
	})
}

func TestAFailedAdmitIsNotUndoneOnceAnotherGatewayHasGrantedIt(t *testing.T) {
	for _, f := range []fault{dead, mute} {
		inWorld(t, 1, func(w *world) {
			var cut atomic.Bool
			p, other := w.gateway(w.behind(&cut)).connect(proxy), w.gateway().connect(proxy)
			request := p.AAR(theCall, home, media(1, 80, 80))
			w.edge.become(f)
			first := p.Send(request)
			w.set(&cut, true)
			p.awaits(diam.UnableToComply, first)
			if f == mute { // The first gateway could not tell that this one had granted it.
				w.edge.become(overdrawn)
				other.gets(serviceNotAuthorized, p.AAR(theCall, home, media(1, 80, 80)))
			}
			w.edge.become(well)
			other.gets(diam.Success, request)
			w.set(&cut, false)
			w.check(p.Reply(p.isAsked(), diam.Success))
			w.pass(retryDebts)
			w.holds(80, 80)
			p.hearsNothing()
		})
	}
}

func TestASecondFailedAdmitDoesNotHideTheFirst(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		var cut atomic.Bool
		p := w.gateway(w.behind(&cut)).connect(proxy)
		w.edge.become(oneWay)
		first := p.Send(p.AAR(theCall, home, media(1, 80, 80)))
		w.set(&cut, true)
		p.awaits(diam.UnableToComply, first)
		p.gets(diam.UnableToComply, p.AAR(theCall, home, media(1, 80, 80)))
		w.holds(80, 80)
		w.edge.become(well)
		w.set(&cut, false)
		w.pass(2 * retryDebts)
		w.holds(0, 0)
		p.hearsAbort()
	})
}

func TestAnAdmitThatWasNotAnsweredIsUndone(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		w.edge.become(mute)
		p.gets(diam.UnableToComply, p.AAR(theCall, home, media(1, 80, 80)))
		w.holds(0, 0)
	})
}

func TestAnUnansweredUpdateIsNotTakenForAnAdmit(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().call().Close()
		w.pass(time.Minute)
		w.edge.become(dead)
		p := w.gateway().connect(proxy)
		p.gets(diam.UnableToComply, p.AAR(theCall, home, media(1, 80, 80)))
		w.edge.become(well)
		w.check(p.Reply(p.isAsked(), diam.Success))
		w.pass(retryDebts)
		w.holds(80, 80)
		p.hearsNothing()
	})
}

func TestAChangeThatWasNotAnsweredNeverLeavesACallUncovered(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(mute)
		p.gets(diam.Success, p.AAR(theCall, media(1, 40, 80)))
		p.gets(diam.UnableToComply, p.AAR(theCall, media(1, 40, 90)))
		p.hearsNothing()
		p.gets(diam.UnableToComply, p.AAR(theCall, media(1, 90, 40)))
		p.hearsAbort()
	})
}

func TestALowerTotalDoesNotCoverAComponentThatRose(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(mute)
		p.gets(diam.UnableToComply, p.AAR(theCall, media(1, 10, 10), media(2, 60, 60)))
	})
}

func TestAHungEdgeHoldsUpOnlyItsOwnCallsAndOnlySoMany(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		w.edges[1].become(hung)
		began, away := time.Now(), rxpeer.Subscriber("10.1.0.7")
		var stuck []func() (rxpeer.Answer, error)
		for i := range maxCallsPerEdge {
			stuck = append(stuck, p.Send(p.AAR(fmt.Sprint(i), away)))
		}
		for range maxJobsPerSession - 1 {
			stuck = append(stuck, p.Send(p.AAR("0", away)))
		}
		w.pass(0)
		p.gets(diam.TooBusy, p.AAR("one more", away))
		p.gets(diam.TooBusy, p.AAR("0", away))
		p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
		took := time.Since(began)
		for _, await := range stuck {
			p.awaits(diam.UnableToComply, await)
		}
		if took > 0 || time.Since(began) > patience+retryPause {
			w.Errorf("the other edge's call took %v, and the rest %v", took, time.Since(began))
		}
	})
}

func TestTheTableIsBoundedAndEmptiesItself(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		g := w.gateway(func(c *Config) { c.MaxSessions = 3 })
		p := g.call()
		w.edges[1].become(dead)
		p.gets(diam.UnableToComply, p.STR("unknown"))
		p.gets(diam.UnableToComply, p.AAR("away", rxpeer.Subscriber("10.1.0.7")))
		if why := p.gets(diam.TooBusy, p.AAR("fourth", home)).Why(); !strings.Contains(why, "limit of 3 sessions") {
			w.Errorf("the reason is %q", why)
		}
		p.Close()
		w.pass(remembered)
		g.connect(proxy).gets(diam.Success, p.AAR("fourth", home))
		w.pass(lifetime + debtTime + remembered)
		w.holds(0, 0)
		g.table.locked(func() {
			if n := len(g.table.sessions) + len(g.table.aborting) + len(g.edges.get("0").sessions) + len(g.edges.get("1").sessions); n > 0 {
				w.Errorf("%d entries are left", n)
			}
		})
	})
}
