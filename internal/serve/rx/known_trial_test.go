package rx

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
)

// A call adds video that does not fit. Once there is room, that is booked only if the same gateway had the call's refresh.
func TestKnownIssueATrialsCallStaysBookedTooLowAfterARefreshAtTheOtherGateway(t *testing.T) {
	for _, turns := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			w.beginTrial()
			p, other := w.gateway().connect(proxy), w.gateway().connect(proxy)
			p.gets(diam.Success, p.AAR(fillerCall, home, media(1, fakeCapacity-80, fakeCapacity-80)))
			p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
			p.gets(diam.Success, p.AAR(theCall, media(2, 500, 500)))
			w.passConnected(2*replyTime, p, other)
			if turns {
				other.gets(diam.Success, p.AAR(theCall))
			} else {
				p.gets(diam.Success, p.AAR(theCall))
			}
			p.gets(diam.Success, p.STR(fillerCall))
			if w.passConnected(4*retryDebts, p, other); turns {
				w.holds(80, 80)
			} else {
				w.holds(580, 580)
			}
		})
	}
}
