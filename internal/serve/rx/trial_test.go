package rx

import (
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func (w *world) beginTrial() {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{{Id: "0", Url: "http://localhost:1", OnTrial: true}}})
	w.check(err)
	w.mu.Lock()
	w.nodes = d.Edges()
	w.mu.Unlock()
	w.edge.do(func() { w.edge.advises = true })
}

const fillerCall = "pcscf.test;1;filler"

// passConnected lets time pass, and has the peers answer each watchdog.
func (w *world) passConnected(d time.Duration, peers ...peer) {
	for end := time.Now().Add(d); time.Now().Before(end); w.pass(retryDebts) {
		for _, p := range peers {
			p.gets(diam.Success, p.Request(diam.DeviceWatchdog, 0))
		}
	}
}

// The peer answers no question about the call, as Kamailio does not.
func TestAnUnbookedCallThatEndsAtTheOtherGatewayDoesNotStayBooked(t *testing.T) {
	for _, updated := range []bool{false, true} {
		for _, roomAfter := range []time.Duration{0, 5 * time.Minute} {
			inWorld(t, 1, func(w *world) {
				w.beginTrial()
				p, other := w.gateway().connect(proxy), w.gateway().connect(proxy)
				p.gets(diam.Success, p.AAR(fillerCall, home, media(1, fakeCapacity, fakeCapacity)))
				p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
				p.Close()
				if updated {
					other.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
					other.gets(diam.Success, p.STR(theCall))
				} else {
					other.gets(diam.UnknownSessionID, p.STR(theCall))
				}
				w.passConnected(roomAfter, other)
				other.gets(diam.Success, p.STR(fillerCall))
				w.edge.do(func() { clear(w.edge.book) }) // It forgets the ids that have ended.
				w.pass(2 * retryDebts)
				w.holds(0, 0)
			})
		}
	}
}

func TestAGatewayServesASessionIDAgainThatHadEndedUnbooked(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.beginTrial()
		p := w.gateway().connect(proxy)
		p.gets(diam.UnknownSessionID, p.STR(theCall))
		w.passConnected(3*remembered, p)
		w.edge.become(slow) // The event comes before the answer.
		p.gets(diam.Success, p.AAR(theCall, home, media(1, 80, 80)))
		w.pass(2 * retryDebts)
		w.holds(80, 80)
	})
}

func TestARestartedProxyTakesOverOrEndsACallThatWasLetThrough(t *testing.T) {
	for _, ends := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			w.beginTrial()
			p := w.gateway().connect(proxy)
			p.gets(diam.Success, p.AAR(fillerCall, home, media(1, fakeCapacity, fakeCapacity)))
			p.gets(diam.Success, p.AAR("first", append(shadow(80, 80, "call:00000a1"), home)...))
			want := 80
			if ends {
				want = 0
				p.gets(diam.UnknownSessionID, p.AAR("second", append(shadow(1, 1, "call:00000a1", "resumes", "keeps", "ends"), home)...))
			} else {
				p.gets(diam.Success, p.AAR("second", append(shadow(1, 1, "call:00000a1", "resumes", "keeps"), home)...))
			}
			p.gets(diam.Success, p.STR(fillerCall))
			w.edge.do(func() { clear(w.edge.book) })
			w.pass(2 * retryDebts)
			w.holds(want, want)
		})
	}
}
