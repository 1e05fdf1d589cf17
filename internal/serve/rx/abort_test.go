package rx

import (
	"maps"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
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

func TestEveryGatewayAbortsACallThatAStrangerReleasesWhole(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		standby, p := w.gateway().connect(proxy), w.gateway().call()
		w.edge.happen(v1.Kind_KIND_RELEASED, upID)
		w.pass(time.Millisecond)
		w.edge.happen(v1.Kind_KIND_RELEASED, downID)
		w.pass(2 * retryDebts)
		p.hearsAbort()
		standby.hearsAbort()
	})
}

func TestACallThatItsPeerEndsAtAnotherGatewayIsNotAborted(t *testing.T) {
	for _, missed := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			var cut atomic.Bool
			p, other := w.gateway(w.behind(&cut)).call(), w.gateway().connect(proxy)
			w.set(&cut, missed)
			other.gets(diam.Success, p.STR(theCall))
			w.set(&cut, false)
			w.pass(2 * retryDebts)
			p.hearsNothing()
		})
	}
}

func TestAnEdgeThatRefusesEveryChangeStillReleases(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.become(overdrawn)
		w.gateway().connect(proxy).gets(diam.Success, p.STR(theCall))
		w.holds(0, 0)
	})
}

func TestACallIsAbortedAtItsExpiryOnItsEdgesWordOrTheStewards(t *testing.T) {
	for _, f := range []fault{well, dead, hung} {
		inWorld(t, 1, func(w *world) {
			p := w.gateway(brief).call()
			w.edge.become(f)
			w.losses.Store(&v1.GetLossesResponse{LapsedEdges: []string{"0"}})
			w.pass(10*time.Second + grace - 1)
			p.hearsNothing()
			if w.pass(1); f != well {
				w.pass(forfeitTime)
			}
			p.hearsAbort()
		})
	}
}

func TestAGatewayThatIsCutOffEndsNoCallThatAnotherRenews(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		var cut atomic.Bool
		p, other := w.gateway(brief, w.behind(&cut)).call(), w.gateway(brief).connect(proxy)
		for _, isCut := range []bool{true, true, false} {
			w.set(&cut, isCut)
			w.pass(9 * time.Second)
			other.gets(diam.Success, p.AAR(theCall))
		}
		p.hearsNothing()
	})
}

func TestADrainingEdgesCallsGoOnUntilALinkUnderThemIsDown(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.do(func() { w.edge.draining = true })
		w.losses.Store(&v1.GetLossesResponse{DownLinks: []string{"another"}})
		w.edge.happen(v1.Kind_KIND_STRANDED, upID)
		w.pass(2 * retryDebts)
		p.hearsNothing()
		w.losses.Store(&v1.GetLossesResponse{DownLinks: []string{"core"}})
		w.pass(forfeitTime + retryDebts)
		p.hearsAbort()
	})
}

func TestAnAbortTriesEachAgent(t *testing.T) {
	for _, bounces := range []bool{true, false} {
		inWorld(t, 1, func(w *world) {
			g := w.gateway()
			sound, broken := g.dial("dra-1.test", "127.0.0.1"), g.dial("dra-2.test", "127.0.0.1")
			sound.gets(diam.Success, sound.CER(rxpeer.Relay))
			sound.gets(diam.Success, proxy.AAR(theCall, home))
			broken.gets(diam.Success, broken.CER(rxpeer.Relay))
			w.pass(0)
			w.edge.happen(v1.Kind_KIND_STRANDED, upID)
			if first := broken.hearsAbort(); bounces {
				w.check(broken.Reply(first, diam.UnableToDeliver))
			}
			w.pass(retryDebts)
			sound.hearsAbort()
		})
	}
}

func TestAnUpdateAtAnyGatewayHidesNoLostRaise(t *testing.T) {
	for _, sawIt := range []bool{true, false} {
		inWorld(t, 1, func(w *world) {
			var cut atomic.Bool
			p := w.gateway(w.behind(&cut)).call()
			restore := w.edge.backUp()
			p.gets(diam.Success, p.AAR(theCall, media(2, 500, 500)))
			w.set(&cut, true)
			restore()
			if sawIt {
				w.set(&cut, false)
				p.gets(diam.UnknownSessionID, p.AAR(theCall, media(1, 80, 80)))
			} else {
				w.gateway().connect(proxy).gets(diam.Success, p.AAR(theCall, media(1, 80, 80)))
				w.set(&cut, false)
			}
			w.pass(longestBackoff)
			p.hearsAbort()
		})
	}
}

func TestChangesThatAGatewayHasMissedAreNoLoss(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		var cut atomic.Bool
		p, other := w.gateway(w.behind(&cut)).call(), w.gateway().connect(proxy)
		w.set(&cut, true)
		for i := range uint32(2 * digestsKept) {
			other.gets(diam.Success, p.AAR(theCall, media(1, 50-i, 50)))
		}
		w.set(&cut, false)
		w.pass(2 * retryDebts)
		p.hearsNothing()
	})
}

func TestAForfeitEndsNoCallThatWasAdmittedAfterTheStewardsSpoke(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR("elsewhere", rxpeer.Subscriber("10.1.0.7")))
		w.losses.Store(&v1.GetLossesResponse{ForfeitedEdges: []string{"0"}, Age: durationpb.New(time.Second)})
		w.surveyTime.Store(int64(3 * time.Second))
		w.pass(forfeitTime - 1)
		p.gets(diam.Success, p.AAR("after the look", home))
		w.pass(time.Second)
		w.losses.Store(nil)
		p.gets(diam.Success, p.AAR("after the question", home))
		w.pass(2 * forfeitTime)
		p.hearsNothing()
	})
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
	for _, f := range []fault{dead, hung} { // The watch of one that hangs has yet to fail.
		inWorld(t, 2, func(w *world) {
			g := w.gateway()
			w.edges[1].become(dead)
			w.pass(forfeitTime)
			if n := w.surveys.Load(); n > 0 {
				w.Errorf("the stewards were asked %d times about an edge with no calls", n)
			}
			p := g.call()
			w.edge.become(f)
			w.pass(2 * forfeitTime)
			p.hearsNothing()
			w.losses.Store(&v1.GetLossesResponse{ForfeitedEdges: []string{"0"}})
			w.pass(forfeitTime)
			p.hearsAbort()
		})
	}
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

func TestAStrandedCallWaitsOutAnElection(t *testing.T) {
	for _, elected := range []bool{true, false} {
		inWorld(t, 1, func(w *world) {
			p := w.gateway().call()
			w.edge.become(cutOff)
			w.edge.happen(v1.Kind_KIND_STRANDED, upID)
			w.pass(4 * time.Second)
			if p.hearsNothing(); elected {
				w.edge.happen(v1.Kind_KIND_MOVED, upID)
			}
			if w.pass(time.Second); !elected {
				p.hearsAbort()
			}
			p.hearsNothing()
		})
	}
}

func TestAGatewaysOwnChecksCrowdOutNoPeer(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway(brief).connect(proxy)
		for i := range maxCallsPerEdge {
			p.gets(diam.Success, p.AAR(strconv.Itoa(i), home))
		}
		w.edge.become(hung)
		w.pass(10*time.Second + grace + time.Second)
		w.edge.become(lagging)
		p.gets(diam.Success, p.AAR(theCall, home))
	})
}
