package rx

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/lab/rxpeer"
)

// belief is what a peer has been told of one call.
type belief struct {
	kbps           [2]uint32 // These are of its two components.
	granted, ended bool
	failedAt       [2]bool // Once both gateways have left it unanswered, neither can tell that the other has not granted it.
	mayBeAborted   bool    // A change went unanswered, or the edge lost its disk.
}

// trial is a peer with two gateways, and one edge.
type trial struct {
	*world
	*rand.Rand
	folder   string
	cuts     [2]atomic.Bool
	gateways [2]*gateway
	lines    [2]peer
	beliefs  []*belief
	aborted  sync.Map
}

func (r *trial) start(i int) {
	r.gateways[i] = r.gateway(r.behind(&r.cuts[i]), func(c *Config) { c.Notebook = filepath.Join(r.folder, fmt.Sprint(i)) })
	p := r.gateways[i].connect(proxy)
	r.lines[i] = p
	go func() {
		for request := range p.Requests {
			if request.Header.CommandCode == diam.AbortSession {
				r.aborted.Store(rxpeer.Text(request, avp.SessionID), true)
			}
			_ = p.Reply(request, diam.Success) // The gateway may be stopping.
		}
	}()
}

func (r *trial) request(via int) {
	n := min(len(r.beliefs), max(0, len(r.beliefs)-2)+r.IntN(3))
	if n == len(r.beliefs) {
		r.beliefs = append(r.beliefs, new(belief))
	}
	b, id := r.beliefs[n], fmt.Sprint(n)
	if _, aborted := r.aborted.Load(id); aborted || b.ended {
		return
	}
	component, kbps := r.Uint32N(2), 10+10*r.Uint32N(3)
	request := proxy.AAR(id, home, media(component, kbps, kbps))
	if b.ended = b.granted && r.IntN(5) == 0; b.ended {
		request = proxy.STR(id)
	}
	answer, err := r.lines[via].Ask(request)
	r.check(err)
	r.Logf("call %d at %d: ends %v, or %d=%d: %d %s", n, via, b.ended, component, kbps, answer.Code(), answer.Why())
	if answer.Code() == diam.Success {
		b.kbps[component], b.granted = kbps, true
	}
	b.failedAt[via] = b.failedAt[via] || strings.Contains(answer.Why(), context.DeadlineExceeded.Error())
	b.mayBeAborted = b.mayBeAborted || b.granted && answer.Code() == diam.UnableToComply
}

func (r *trial) judge() {
	for n, b := range r.beliefs {
		var booked uint32
		r.edge.do(func() { booked = r.edge.book[keyOf(identity(proxy), fmt.Sprint(n)).id(down)].GetKbps() })
		switch _, aborted := r.aborted.Load(fmt.Sprint(n)); {
		case aborted && b.granted && !b.ended && !b.mayBeAborted:
			r.Errorf("call %d was sound, and has been aborted", n)
		case (aborted || b.ended || !b.granted && b.failedAt != [2]bool{true, true}) && booked > 0:
			r.Errorf("call %d is over, and holds %d kbps", n, booked)
		case !aborted && !b.ended && booked < b.kbps[0]+b.kbps[1]:
			r.Errorf("call %d was granted %v kbps, and holds %d", n, b.kbps, booked)
		}
	}
}

func (r *trial) run() {
	r.start(0)
	r.start(1)
	restore := r.edge.backUp()
	for range 60 {
		switch i, step := r.IntN(2), r.IntN(30); {
		case step < 18:
			r.request(i)
		case step < 24:
			f := []fault{well, well, well, well, dead, mute, oneWay, overdrawn, renewing}[r.IntN(9)]
			r.Log("the edge has fault", f)
			r.edge.become(f)
		case step < 26:
			r.Log("gateway", i, "is cut off:", !r.cuts[i].Load())
			r.set(&r.cuts[i], !r.cuts[i].Load())
		case step < 28:
			r.Log("gateway", i, "restarts")
			r.gateways[i].stop()
			r.start(i)
		case step < 29:
			r.Log("the backups catch up")
			restore = r.edge.backUp()
		default:
			r.Log("the edge loses its disk")
			r.edge.become(dead)
			r.pass(0)
			restore()
			for _, b := range r.beliefs {
				b.mayBeAborted = true
			}
		}
		r.pass(time.Duration(r.IntN(3)) * time.Second)
	}
	r.edge.become(well)
	r.set(&r.cuts[0], false)
	r.set(&r.cuts[1], false)
	r.pass(4 * retryDebts)
}

func TestUnderFaultsAPeerHasWhatItWasGrantedAndNothingOnceItHasEnded(t *testing.T) {
	seeds := []uint64{114, 289, 1229} // These have found bugs.
	for seed := range uint64(50) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				r := &trial{world: w, Rand: rand.New(rand.NewPCG(seed, 0)), folder: w.TempDir()}
				r.run()
				r.judge()
			})
		})
	}
}
