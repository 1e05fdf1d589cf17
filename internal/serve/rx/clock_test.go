package rx

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func lasting(seconds uint32) *diam.AVP {
	return base(avp.AuthorizationLifetime, datatype.Unsigned32(seconds))
}

func withWrongClocks(t *testing.T, story func(*world)) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		inWorld(t, 1, func(w *world) {
			w.Log("the gateway is ahead by", ahead)
			w.edge.behind = ahead
			story(w)
		})
	}
}

func TestAWrongClockMisstatesNoLifetime(t *testing.T) {
	withWrongClocks(t, func(w *world) {
		first := w.gateway()
		first.call()
		ends := time.Now().Add(lifetime)
		first.stop()
		w.pass(20 * time.Second)
		w.edge.become(giving)
		if got := w.gateway().connect(proxy).gets(diam.Success, proxy.AAR(theCall)).Lifetime(); got != time.Until(ends).Truncate(time.Second) {
			w.Errorf("the lifetime is %v", got)
		}
	})
}

func TestAnEventWhoseTimeIsAGuessShortensNoCall(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := w.gateway().call()
		w.edge.do(func() {
			guess := &v1.Event{Kind: v1.Kind_KIND_RELEASED, At: timestamppb.New(time.Now().Add(2 * lifetime)), TimeUnsure: new(true), Reservation: &v1.Reservation{Id: "film"}}
			w.edge.events = append(w.edge.events, guess)
		})
		w.pass(time.Second)
		w.edge.become(dead)
		p.gets(diam.Success, proxy.AAR(theCall))
	})
}

func TestAWrongClockDropsNoOwedTermination(t *testing.T) {
	withWrongClocks(t, func(w *world) {
		p := w.gateway().call()
		restore := w.edge.backUp()
		p.gets(diam.Success, p.STR(theCall))
		w.edge.become(dead)
		w.pass(3 * remembered)
		restore()
		w.pass(longestBackoff + retryDebts)
		w.holds(0, 0)
	})
}

func TestARestartedGatewayEndsAShortenedCallOnTime(t *testing.T) {
	withWrongClocks(t, func(w *world) {
		path := filepath.Join(w.TempDir(), "notebook")
		kept := func(c *Config) { c.Notebook = path }
		first := w.gateway(kept)
		first.call().gets(diam.Success, proxy.AAR(theCall, lasting(20)))
		first.stop()
		w.pass(10 * time.Second)
		w.gateway(kept)
		w.pass(10 * time.Second)
		w.holds(80, 80)
		w.pass(grace + retryPause)
		w.holds(0, 0)
	})
}

func TestARestartWithAFastClockEndsNoShortenedCall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notebook")
	kept := func(c *Config) { c.Notebook = path }
	var book map[string]fakeEntry
	inWorld(t, 1, func(w *world) {
		w.gateway(kept).call().gets(diam.Success, proxy.AAR(theCall, lasting(300)))
		book = w.edge.book
	})
	inWorld(t, 1, func(w *world) { // It begins at the same time.
		w.pass(time.Hour)
		w.edge.book, w.edge.behind = book, time.Hour
		w.gateway(kept)
		w.pass(299 * time.Second)
		w.holds(80, 80)
	})
}
