package rx

import (
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
)

func TestACallThatEndsAtAnotherGatewayGetsNoAbort(t *testing.T) {
	for name, change := range map[string]func(*fakeEdge){
		"its edge only releases":  func(e *fakeEdge) { e.fault = overdrawn },
		"its edge keeps no notes": func(e *fakeEdge) { e.dropsNotes = true },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				p := w.gateway().call()
				w.edge.do(func() { change(w.edge) })
				w.gateway().connect(proxy).gets(diam.Success, p.STR(theCall))
				w.holds(0, 0)
				w.pass(2 * settlingTime)
				p.hearsNothing()
			})
		})
	}
}

func TestACallThatEndsAtAGatewayWhichHasNotReadOfItsUpdateGetsNoAbort(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, other := w.gateway().call(), w.gateway().connect(proxy)
		w.edge.become(lagging)
		other.gets(diam.Success, p.AAR(theCall, media(1, 160, 160)))
		p.gets(diam.Success, p.STR(theCall))
		w.edge.become(well)
		w.pass(2 * settlingTime)
		w.holds(0, 0)
		other.hearsNothing()
	})
}
