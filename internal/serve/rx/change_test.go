package rx

import (
	"strings"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
	"headroom/internal/serve/diameter"
)

func TestALateCopyOfAnUpdateUndoesNoLaterOne(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, other := w.gateway().call(), w.gateway().connect(proxy)
		lower := p.AAR(theCall, media(1, 40, 40))
		lower.Header.EndToEndID += 1 << 31 // Not every peer counts.
		other.gets(diam.Success, lower)
		other.gets(diam.Success, p.AAR(theCall, media(1, 500, 500)))
		p.gets(diam.Success, lower)
		w.holds(500, 500)
	})
}

func TestAnUpdateThatWasOvertakenTakesNothingAway(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, other := w.gateway().call(), w.gateway().connect(proxy)
		refresh, lower := p.AAR(theCall), p.AAR(theCall, media(1, 40, 40))
		other.gets(diam.Success, p.AAR(theCall, media(1, 500, 500)))
		p.gets(diam.Success, refresh)
		p.gets(diam.UnableToComply, lower)
		w.holds(500, 500)
		other.gets(diam.Success, lower) // On one connection, the order of arrival counts.
		w.holds(40, 40)
	})
}

func TestAnUpdateThatTheEdgeRejectsIsGrantedOnlyIfItIsCovered(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		p.gets(diam.Success, p.AAR(theCall, media(2, 500, 500)))
		w.edge.become(overdrawn)
		p.gets(diam.Success, p.AAR(theCall, media(1, 80, 80)))
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 81, 81)))
		p.gets(diam.Success, p.AAR(theCall, rxpeer.Component(2, rxpeer.Number(avp.FlowStatus, flowRemoved))))
		p.gets(diam.Success, p.AAR(theCall, media(1, 40, 40)))
		w.edge.become(well)
		w.pass(2 * retryDebts)
		w.holds(40, 40)

		p.gets(diam.Success, p.AAR(theCall, media(1, 80, 80), media(2, 500, 500)))
		p.gets(diam.Success, p.AAR(theCall, rxpeer.Number(avp.SIPForkingIndication, severalDialogues)))
		w.edge.become(overdrawn)
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 80, 80), media(2, 500, 500)))
		w.pass(2 * retryDebts)
		p.hearsNothing()
	})
}

func TestAnEdgeThatRefusesANewGroupStillRenews(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(brief).call()
		w.pass(9 * time.Second)
		w.edge.become(renewing)
		if got := p.gets(diam.Success, p.AAR(theCall, media(1, 80, 80))).Lifetime(); got != 10*time.Second {
			w.Errorf("the lifetime is %v", got)
		}
	})
}

func TestAnEdgeWhoseLogIsFullRenewsACallThatStepsDown(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, other := w.gateway(brief).call(), w.gateway(brief).connect(proxy)
		w.edge.become(logFull)
		for range 3 {
			w.pass(5 * time.Second)
			if got := p.gets(diam.Success, p.AAR(theCall, media(1, 40, 40))).Lifetime(); got < 9*time.Second {
				w.Fatalf("the lifetime is %v", got)
			}
		}
		update := rxpeer.Number(avp.RxRequestType, updateRequest)
		other.gets(diam.UnableToComply, p.AAR(theCall, update, media(1, 30, 30)))
		other.gets(diam.Success, p.AAR(theCall, append(shadow(30, 30, "covered"), update)...))
		p.hearsNothing()
		other.hearsNothing()
		w.edge.become(well)
		p.gets(diam.Success, p.AAR(theCall, media(1, 30, 30)))
		w.holds(30, 30)
	})
}

func TestOneCallGivesWayForTheLinksOfBothDirections(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(brief).call()
		p.gets(diam.Success, p.AAR("other", home))
		w.edge.do(func() { w.edge.yields = map[string]string{} })
		w.pass(4 * time.Second)
		first, second := p.gets(diam.Success, p.AAR(theCall)).Lifetime(), p.gets(diam.Success, p.AAR("other")).Lifetime()
		if first != 6*time.Second || second != 10*time.Second {
			w.Errorf("the lifetimes are %v and %v", first, second)
		}
	})
}

func TestALoweringThatDidNotReachTheEdgeIsMadeUp(t *testing.T) {
	for _, byAnUpdate := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			p := w.gateway().call()
			w.edge.become(deaf)
			p.gets(diam.Success, p.AAR(theCall, media(1, 40, 40)))
			w.pass(time.Second)
			if w.edge.become(well); byAnUpdate {
				p.gets(diam.Success, p.AAR(theCall))
			}
			w.pass(retryDebts)
			w.holds(40, 40)
		})
	}
}

func TestALoweringThatIsMadeUpLeavesNoLaterGrantUncovered(t *testing.T) {
	for f, refusal := range map[fault]diameter.Result{deaf: diam.UnableToComply, overdrawn: serviceNotAuthorized} {
		inWorld(t, 1, func(w *world) {
			p, other, update := w.gateway().call(), w.gateway().connect(proxy), rxpeer.Number(avp.RxRequestType, updateRequest)
			w.edge.become(f)
			p.gets(diam.Success, p.AAR(theCall, media(1, 40, 40)))
			other.gets(refusal, p.AAR(theCall, update, media(1, 80, 80)))
			other.gets(diam.Success, p.AAR(theCall, update))
			w.edge.become(well)
			w.pass(2 * retryDebts)
			w.holds(40, 40)
			other.hearsNothing()
		})
	}
}

func TestTheCallOfAMovedSubscriberTakesNoMoreOfItsOldEdge(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway(brief).call()
		w.shift.Store(1)
		w.pass(4 * time.Second)
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 80, 90)))
		if left := p.gets(diam.Success, p.AAR(theCall, media(1, 80, 40))).Lifetime(); left != 6*time.Second {
			w.Errorf("the lifetime is %v", left)
		}
		w.holds(80, 40)
	})
}

func TestAnEdgeWithALowerMaxTTLAdmitsAndRenewsForThat(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.edge.maxTTL = time.Minute
		p := w.gateway().connect(proxy)
		for range 2 {
			if got := p.gets(diam.Success, p.AAR(theCall, home)).Lifetime(); got != time.Minute-grace {
				w.Errorf("the lifetime is %v", got)
			}
			w.pass(10 * time.Second)
		}
	})
}

func TestAnEdgeThatIsCutOffAdmitsForTheTimeThatItMayPromise(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.edge.horizon = lifetime / 3
		if got := w.gateway().connect(proxy).gets(diam.Success, proxy.AAR(theCall, home)).Lifetime(); got > w.edge.horizon || got < w.edge.horizon/2 {
			w.Errorf("the lifetime is %v", got)
		}
	})
}

func TestAnEdgeThatIsCutOffRenewsForTheTimeThatItMayPromise(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g := w.gateway()
		p := g.call()
		w.edge.do(func() { w.edge.horizon = lifetime / 3 })
		if got := p.gets(diam.Success, p.AAR(theCall)).Lifetime(); got < lifetime-patience {
			w.Errorf("the lifetime has fallen to %v", got)
		}
		w.pass(lifetime - time.Minute)
		p = g.connect(proxy)
		for range 5 {
			if got := p.gets(diam.Success, p.AAR(theCall, media(1, 80, 80))).Lifetime(); got > lifetime/3 || got < lifetime/6 {
				w.Fatalf("the lifetime is %v", got)
			}
			w.pass(time.Minute)
		}
		w.holds(80, 80)
	})
}

func TestASlowAnswerStatesNoMoreTimeThanIsLeft(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(brief).connect(proxy)
		w.edge.become(slow)
		w.pass(p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80))).Lifetime())
		w.holds(80, 80)
	})
}

func TestAnyGatewayKeepsAShortenedLifetime(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		first, standby := w.gateway(), w.gateway().connect(proxy)
		p := first.call()
		for range 2 {
			if got := p.gets(diam.Success, p.AAR(theCall, base(avp.AuthorizationLifetime, datatype.Unsigned32(5)))).Lifetime(); got != 5*time.Second {
				w.Errorf("the lifetime is %v", got)
			}
			w.pass(5*time.Second + grace - 1)
		}
		p.Close()
		w.holds(80, 80)
		first.stop()
		w.pass(1)
		standby.hearsAbort()
		w.holds(0, 0)
	})
}

func TestACallWithTheMostMediaIsShortened(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		p.gets(diam.Success, p.AAR(theCall, media(1, 8000, 8000)))
		for n := uint32(2); ; n++ {
			answer, err := p.Send(p.AAR(theCall, media(n, 1, 1)))()
			if w.check(err); answer.Code() != diam.Success {
				break
			}
		}
		p.gets(diam.Success, p.AAR(theCall, lasting(5)))
		w.pass(5*time.Second + grace)
		p.hearsAbort()
		w.holds(0, 0)
	})
}

func TestAnUpdateAtAGatewayOfThePreviousReleaseEndsAShortenedLifetime(t *testing.T) {
	for _, components := range []avps{{home}, {home, media(1, 80, 80)}} {
		inWorld(t, 1, func(w *world) {
			p := w.gateway().connect(proxy)
			p.gets(diam.Success, p.AAR(theCall, components...))
			p.gets(diam.Success, p.AAR(theCall, base(avp.AuthorizationLifetime, datatype.Unsigned32(5))))
			w.edge.do(func() { // Such a gateway keeps the stamp, and spells the media out anew.
				for _, id := range []string{upID, downID} {
					group := strings.Join(strings.Fields(w.edge.book[id].Group), " ")
					w.edge.decide(&v1.Operation{Call: &v1.Operation_Modify{Modify: &v1.ModifyRequest{Id: id, Group: &group}}})
				}
			})
			later := w.gateway().connect(proxy)
			w.pass(4 * retryDebts)
			p.hearsNothing()
			later.hearsNothing()
		})
	}
}

func TestAnUpdateThatIsSentAgainAfterAFailoverUndoesNoLaterOne(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		lower := p.AAR(theCall, media(1, 40, 40))
		lower.Header.CommandFlags |= diam.RetransmittedFlag
		p.gets(diam.Success, p.AAR(theCall, media(1, 500, 500)))
		p.gets(diam.UnableToComply, lower)
		w.holds(500, 500)
	})
}
