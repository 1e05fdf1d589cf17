package rx

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"headroom/internal/lab/rxpeer"
)

func saying(attribute string) *diam.AVP {
	return rxpeer.TGPP(avp.CodecData, datatype.OctetString("uplink\noffer\nm=audio 9 RTP/AVP 0\r\na=headroom-"+attribute+"\r\n\x00"))
}

func TestWhatNeedsNoMoreIsGrantedWhileItsEdgeIsAwayButNotRenewed(t *testing.T) {
	for name, c := range map[string]struct {
		body    avps
		granted bool
	}{
		"no media":           {nil, true},
		"a covered lowering": {avps{media(1, 40, 80, saying("covered"))}, true},
		"a false claim":      {avps{media(1, 40, 81, saying("covered"))}, false},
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
		p.gets(diam.Success, p.AAR(theCall, media(1, 40, 40, saying("covered"))))
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 81, 40, saying("covered"))))
		w.holds(80, 80)
	})
}

func TestACallThatEndsAtARefusedRaiseIsReleasedOnceItsPeerAgrees(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		p.gets(serviceNotAuthorized, p.AAR(theCall, media(1, 80, fakeCapacity+1, saying("raises"))))
		abort := p.hearsAbort()
		w.holds(80, 80)
		w.check(p.Reply(abort, diam.Success))
		w.holds(0, 0)
	})
}

func TestASecondAddressCountsOnlyIfNoEdgeServesTheFirst(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		p := w.gateway().connect(proxy)
		p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80, saying("or:10.1.0.7"))))
		p.gets(diam.Success, p.AAR(theCall+"2", rxpeer.Subscriber("10.9.0.7"), media(1, 5, 5, saying("or:2001:db8::7"))))
		w.holds(85, 85)
	})
}
