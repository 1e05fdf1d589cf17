package rx

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

// told is what a peer has heard of one call.
type told struct {
	id             string
	kbps           [2]uint32 // Each component has at least this.
	granted, ended bool
	abortedFirst   bool // An abort came before its termination.
	inDoubt        bool // A request got no answer, or heard that its edge gave none.
}

// exchange is a peer with two gateways.
type exchange struct {
	*network
	addresses [2]string
	gateways  [2]*gateway
	lines     [2]atomic.Pointer[rxpeer.Peer]
	aborted   sync.Map
}

func (x *exchange) start(i int) {
	x.gateways[i] = x.gatewayAt(x.addresses[i])
	p := x.gateways[i].connect()
	x.lines[i].Store(p.Peer)
	go func() {
		for request := range p.Requests {
			if request.Header.CommandCode == diam.AbortSession {
				x.aborted.Store(rxpeer.Text(request, avp.SessionID), true)
			}
			_ = p.Reply(request, diam.Success) // The gateway may have been killed.
		}
	}()
}

// ask has no code if the gateway is killed first.
func (x *exchange) ask(random *rand.Rand, request *diam.Message) (code uint32) {
	time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
	if answer, err := x.lines[random.IntN(2)].Load().Ask(request); err == nil {
		code = answer.Code()
	}
	return code
}

// play opens a call and changes it. It ends two in three.
func (x *exchange) play(random *rand.Rand, id string) *told {
	call, host := &told{id: id}, rxpeer.Host(proxyName)
	for range 1 + random.IntN(8) {
		component, kbps := random.Uint32N(2), 1+random.Uint32N(4)
		switch x.ask(random, host.AAR(id, rxpeer.Subscriber(home), rxpeer.Media(component, kbps, kbps))) {
		case diam.Success:
			call.kbps[component], call.granted = kbps, true
		case 0, diam.UnableToComply:
			call.kbps[component], call.inDoubt = min(call.kbps[component], kbps), true
		}
	}
	if _, aborted := x.aborted.Load(id); aborted || random.IntN(3) > 0 {
		x.terminate(random, call)
	}
	return call
}

func (x *exchange) terminate(random *rand.Rand, call *told) {
	_, call.abortedFirst = x.aborted.Load(call.id)
	for !call.ended && x.t.Context().Err() == nil {
		code := x.ask(random, rxpeer.Host(proxyName).STR(call.id))
		call.ended = code != 0 && code != diam.TooBusy
	}
}

func (x *exchange) judge(calls []*told) (faults error) {
	booked := map[string]uint32{}
	for r, err := range x.edge.List(x.t.Context()) {
		booked[r.GetId()], faults = r.GetKbps(), err
	}
	for _, call := range calls {
		up, down := booked["rx/"+call.id+"/up"], booked["rx/"+call.id+"/down"]
		_, aborted := x.aborted.Load(call.id)
		over := aborted || call.ended || !call.granted && !call.inDoubt
		faults = errors.Join(faults,
			rig.Unless(!aborted || call.ended && !call.abortedFirst || call.inDoubt, "%+v was sound, and has been aborted", call),
			rig.Unless(!over || up+down == 0, "%+v is over, and holds %d and %d kbps", call, up, down),
			rig.Unless(over || min(up, down) >= call.kbps[0]+call.kbps[1], "%+v holds only %d and %d kbps", call, up, down))
	}
	return faults
}

func TestOnRealNodesAPeerHasWhatItWasGrantedAndNothingOnceItHasEnded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playCalls(t, seed) })
	}
}

func playCalls(t *testing.T, seed uint64) {
	x := &exchange{network: startNetwork(t), addresses: [2]string{rig.FreeAddress(t), rig.FreeAddress(t)}}
	x.start(0)
	x.start(1)
	playing, stop := context.WithCancel(t.Context())
	defer stop()
	var phones sync.WaitGroup
	calls := make([][]*told, 16)
	for i := range calls {
		phones.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(1+i))); playing.Err() == nil; {
				calls[i] = append(calls[i], x.play(random, fmt.Sprintf("%s;%d;%d", proxyName, i, len(calls[i]))))
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	x.Harass(random, "e1", func() {
		if i := random.IntN(4); i < len(x.gateways) {
			_ = x.gateways[i].Stop(syscall.SIGKILL)
			x.start(i)
		}
	})
	stop()
	phones.Wait()
	all := slices.Concat(calls...)
	rig.Check(t, rig.Unless(slices.ContainsFunc(all, func(call *told) bool { return call.granted }), "no call was granted"))
	for _, call := range all {
		if _, aborted := x.aborted.Load(call.id); aborted && !call.ended { // Its gateway may have been killed before it had the answer.
			x.terminate(random, call)
		}
	}
	rig.Eventually(t, func() error { return x.judge(all) })
	t.Logf("judged %d calls", len(all))
}
