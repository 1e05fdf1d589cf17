package rx

import (
	"path/filepath"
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

// shadow is what the example says of a call.
func shadow(upKbps, downKbps uint32, attributes ...string) avps {
	const endUserPrivate = 4
	sdp := "uplink\noffer\nm=audio 9 RTP/AVP 0\r\na=headroom-" + strings.Join(attributes, "\r\na=headroom-") + "\r\n\x00"
	return avps{
		grouped(avp.SubscriptionID, base(avp.SubscriptionIDType, datatype.Enumerated(endUserPrivate)), base(avp.SubscriptionIDData, datatype.UTF8String("headroom-shadow"))),
		media(1, upKbps, downKbps, rxpeer.TGPP(avp.CodecData, datatype.OctetString(sdp))),
	}
}

func TestWhatNeedsNoMoreIsGrantedWhileItsEdgeIsAwayButNotRenewed(t *testing.T) {
	for name, c := range map[string]struct {
		body    avps
		granted bool
	}{
		"no media":           {nil, true},
		"a covered lowering": {shadow(40, 80, "covered"), true},
		"a false claim":      {shadow(40, 81, "covered"), false},
		"a phone's claim":    {shadow(40, 80, "covered")[1:], false},
		"no claim":           {avps{media(1, 80, 80)}, false}, // Another gateway may have lowered it unseen.
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.gateway().call()
				g := w.gateway()
				w.pass(lifetime / 2)
				p := g.connect(proxy)
				w.edge.become(dead)
				if !c.granted {
					p.gets(diam.UnableToComply, p.AAR(theCall, c.body...))
				} else if left := p.gets(diam.Success, p.AAR(theCall, c.body...)).Lifetime(); left > lifetime/2 || left < lifetime/2-patience {
					w.Errorf("the lifetime is %v", left)
				}
				w.holds(80, 80)
				w.pass(lifetime / 2)
				g.connect(proxy).gets(diam.UnableToComply, p.AAR(theCall, c.body...))
			})
		})
	}
}

func TestAnyGatewayGrantsWhatIsCoveredOnAFencedEdge(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.gateway().call()
		w.edge.become(overdrawn)
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR(theCall, shadow(40, 40, "covered")...))
		p.gets(serviceNotAuthorized, p.AAR(theCall, shadow(81, 40, "covered")...))
		w.holds(80, 80)
	})
}

func TestACallThatEndsAtARefusedRaiseIsReleasedOnceItsPeerAgrees(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		p.gets(serviceNotAuthorized, p.AAR(theCall, shadow(80, fakeCapacity+1, "raises")...))
		abort := p.hearsAbort()
		w.holds(80, 80)
		w.check(p.Reply(abort, diam.Success))
		w.holds(0, 0)
	})
}

func TestASecondAddressCountsOnlyIfNoEdgeServesTheFirst(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR(theCall, append(shadow(80, 80, "or:10.1.0.7"), home)...))
		p.gets(diam.Success, p.AAR(theCall+"2", append(shadow(5, 5, "or:2001:db8::7"), rxpeer.Subscriber("10.9.0.7"))...))
		w.holds(85, 85)
	})
}

func TestARestartedProxysSessionTakesThePlaceOfItsCallsLast(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, other := w.gateway().connect(proxy), w.gateway().connect(proxy)
		opens := func(via peer, code diameter.Result, session string, upKbps, downKbps uint32, attributes ...string) {
			w.Helper()
			via.gets(code, via.AAR(session, append(shadow(upKbps, downKbps, attributes...), home)...))
		}
		opens(p, diam.Success, "first", 500, 6000, "call:00000a1")
		opens(p, diam.Success, "another call", 10, 10, "call:00000b2")
		opens(other, serviceNotAuthorized, "too much", 500, fakeCapacity, "call:00000a1", "resumes")
		opens(w.gateway().connect("other.test"), diam.UnknownSessionID, "another peer's", 1, 1, "call:00000a1", "resumes", "keeps")
		w.holds(510, 6010)
		opens(other, diam.Success, "second", 600, 7000, "call:00000a1", "resumes")
		w.holds(610, 7010)
		opens(p, diam.Success, "third", 1, 1, "call:00000a1", "resumes", "keeps")
		opens(p, diam.Success, "third", 1, 1, "call:00000a1", "resumes", "keeps")
		w.holds(610, 7010)
		p.gets(diam.Success, p.STR("third"))
		opens(p, diam.UnknownSessionID, "fourth", 1, 1, "call:00000a1", "resumes", "keeps")
		w.pass(2 * settlingTime)
		w.holds(10, 10)
		p.hearsNothing()
		other.hearsNothing()
	})
}

// overfill takes all of the path down, beside what is booked.
func (w *world) overfill() {
	w.edge.do(func() {
		w.edge.book["film"] = fakeEntry{Reservation: &v1.Reservation{Id: "film", Path: "down", Kbps: fakeCapacity, ExpiresAt: w.edge.expiry(time.Hour)}}
	})
}

func TestARestartedProxyGetsOnlyWhatItsCallHad(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().connect(proxy)
		opens := func(code diameter.Result, session string, body avps) {
			w.Helper()
			p.gets(code, p.AAR(session, append(body, home)...))
		}
		opens(diam.UnknownSessionID, "made up", shadow(80, 80, "call:00000a1", "resumes"))
		opens(diam.Success, "first", shadow(500, 500, "call:00000a1"))
		opens(diam.Success, "second", append(shadow(80, 900, "call:00000a1", "resumes", "at-least"), rxpeer.TGPP(avp.ServiceURN, datatype.OctetString("sos"))))
		w.holds(500, 900)
		w.edge.do(func() {
			if class := w.edge.book[keyOf("pcscf.test", "second").id(up)].Class; class != "voice" {
				w.Errorf("the call has the class %s", class)
			}
		})
		w.overfill()
		opens(diam.UnknownSessionID, "last", shadow(1, 1, "call:00000a1", "resumes", "keeps", "ends"))
		w.holds(0, fakeCapacity)
	})
}

func TestARestartedGatewayGrantsARefreshForTheTimeThatIsLeftUnlessItsMachineHasRebooted(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		path, began := filepath.Join(t.TempDir(), "notebook"), time.Now()
		inBoot := func(name uint64) *gateway {
			return w.gateway(func(c *Config) {
				c.Notebook, c.Boot = path, Boot{name, func() time.Duration { return time.Since(began) }}
			})
		}
		g := inBoot(1)
		g.call()
		w.edge.become(dead)
		for _, want := range []time.Duration{lifetime * 2 / 3, lifetime / 3} {
			g.stop()
			w.pass(time.Until(began.Add(lifetime - want)))
			g = inBoot(1)
			if left := g.connect(proxy).gets(diam.Success, proxy.AAR(theCall, shadow(80, 80, "covered")...)).Lifetime(); left > want || left < want-2*patience {
				w.Errorf("the lifetime is %v, want %v", left, want)
			}
		}
		g.stop()
		inBoot(2).connect(proxy).gets(diam.UnableToComply, proxy.AAR(theCall))
	})
}

// Its file leaves out the time for which it was down, so the call would seem to last for that much longer.
func TestARestartedGatewayStatesNoLifetimeUntilItHasHeardFromTheEdge(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notebook")
	kept := func(c *Config) { c.Notebook = path }
	inWorld(t, 1, func(w *world) {
		first := w.gateway(kept)
		first.call()
		first.stop()
		w.edge.become(dead)
		w.pass(lifetime / 2)
		p := w.gateway(kept).connect(proxy)
		p.gets(diam.UnableToComply, p.AAR(theCall))
		w.edge.become(well)
		w.pass(longestBackoff)
		w.edge.become(dead)
		if left := p.gets(diam.Success, p.AAR(theCall)).Lifetime(); left > lifetime/2-longestBackoff {
			w.Errorf("the lifetime is %v", left)
		}
	})
}
