package rx

import (
	"sync/atomic"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
)

// failsAtBoth has the edge take the call's admit from two gateways, and answer neither. Only the first has reason to doubt the call.
func (w *world) failsAtBoth() (g *gateway, p, other peer) {
	var cut atomic.Bool
	g = w.gateway(w.behind(&cut))
	p, other = g.connect(proxy), w.gateway().connect(proxy)
	w.edge.become(mute)
	first := p.Send(p.AAR(theCall, home, media(1, 80, 80)))
	w.set(&cut, true)
	p.awaits(diam.UnableToComply, first)
	other.gets(diam.UnableToComply, p.AAR(theCall, home, media(1, 80, 80)))
	w.edge.become(well)
	w.set(&cut, false)
	return g, p, other
}

func (p peer) isAsked() *diam.Message {
	p.w.Helper()
	p.w.pass(3 * retryDebts)
	m := p.hears(diam.ReAuth)
	if rxpeer.Text(m, avp.SessionID) != theCall || rxpeer.Text(m, avp.DestinationHost) != string(proxy) {
		p.w.Fatalf("the question is %v", m)
	}
	return m
}

func TestAnAdmitThatBothGatewaysLeftUnansweredGoesOnlyIfItsPeerDisownsIt(t *testing.T) {
	for code, kbps := range map[uint32]int{diam.UnknownSessionID: 0, diam.Success: 80, diam.CommandUnsupported: 80} {
		inWorld(t, 1, func(w *world) {
			_, p, _ := w.failsAtBoth()
			w.check(p.Reply(p.isAsked(), code))
			w.pass(2 * retryDebts)
			if w.holds(kbps, kbps); kbps > 0 {
				p.hearsNothing()
			}
		})
	}
}

func TestACallThatIsGrantedAfterItsPeerDisownedItStays(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		_, p, other := w.failsAtBoth()
		question := p.isAsked()
		w.edge.become(lagging)
		other.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
		w.check(p.Reply(question, diam.UnknownSessionID))
		w.pass(retryDebts / 2)
		w.holds(80, 80)
	})
}

func TestAPeerThatMayHaveRestartedIsNotAsked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g, p, _ := w.failsAtBoth()
		p.Close()
		p = g.connect(proxy)
		w.pass(4 * retryDebts)
		p.hearsNothing()
		w.holds(80, 80)
	})
}

func TestOnlyTheAnswerToItsQuestionEndsADoubtfulCallHoweverLate(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		g, p, _ := w.failsAtBoth()
		question := p.isAsked()
		w.check(g.connect(proxy).Reply(question, diam.UnknownSessionID))
		question.Header.HopByHopID++
		w.check(p.Reply(question, diam.UnknownSessionID))
		question.Header.HopByHopID--
		w.pass(2 * retryDebts)
		w.holds(80, 80)
		w.check(p.Reply(question, diam.UnknownSessionID))
		w.pass(retryDebts)
		w.holds(0, 0)
	})
}
