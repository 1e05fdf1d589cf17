package clients

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/serve/message"
	"headroom/verify/doors/rig"
)

var (
	stormSeed  = flag.Uint64("storm-seed", 1, "the seed of the storm's wishes and faults")
	stormSteps = flag.Int("storm-steps", 120, "so many wishes are stated in the storm")
)

// storm is a proxy that loses, delays and repeats calls, and loses and delays their answers, until it is calm.
type storm struct {
	mux    *http.ServeMux
	calm   atomic.Bool
	copies sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
}

func (s *storm) draw(n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.random.IntN(n)
}

func toss[Q, A any](s *storm, name string, method func(context.Context, *Q, ...grpc.CallOption) (*A, error)) {
	lost := message.ConnectError(reason.Unavailable.New("it was lost"))
	wait := func() { time.Sleep(time.Duration(s.draw(300)) * time.Millisecond) }
	s.mux.Handle(name, connect.NewUnaryHandlerSimple(name, func(ctx context.Context, r *Q) (*A, error) {
		send := func() (*A, error) { return method(context.WithoutCancel(ctx), r) }
		fate := s.draw(12)
		if s.calm.Load() {
			fate = 11
		}
		if fate < 4 {
			s.copies.Go(func() {
				wait()
				_, _ = send() // Nobody hears the answer.
			})
		}
		if fate < 1 {
			return nil, lost
		}
		answer, err := send()
		switch fate {
		case 3, 4:
			return nil, lost
		case 5, 6:
			wait()
		}
		return answer, message.ConnectError(err)
	}))
}

// The scene's judge holds all that the boxes played against the edge's events.
func TestAStormOfWishesAndLateCalls(t *testing.T) {
	inEachScene(t, "classes: [{id: tv}, {id: vod}]"+network, func(s *scene) {
		s.fill(60_000)
		proxy := &storm{mux: http.NewServeMux(), random: rand.New(rand.NewPCG(*stormSeed, 0))}
		toss(proxy, v1.AdmissionService_Ensure_FullMethodName, s.north.Admission.Ensure)
		toss(proxy, v1.AdmissionService_Release_FullMethodName, s.north.Admission.Release)
		s.settings.Addresses, s.settings.TTLMs = []string{serve(s.t, proxy.mux)}, 2000
		b, random := s.box(), rand.New(rand.NewPCG(*stormSeed, 1))
		b.tune("first", 8000)
		b.expect("trying")
		rates := []string{`"kbps":8000`, `"kbps":30000`, `"kbps":50000`, `"options":[{"kbps":50000},{"kbps":25000},{"kbps":2000}]`}
		for range *stormSteps {
			class := []string{"tv", "tv", "tv", "vod"}[random.IntN(4)]
			b.order("tune", fmt.Sprintf(`{"path":"iptv","group":"channel-%d","class":%q,%s}`, random.IntN(4), class, rates[random.IntN(len(rates))]))
			time.Sleep(time.Duration(random.ExpFloat64() * float64(40*time.Millisecond)))
			for len(b.unread) > 0 {
				<-b.unread
			}
		}
		proxy.calm.Store(true)
		b.tune("last", 8000)
		rig.Eventually(s.t, func() error { return rig.Unless(b.await().Playing == "last", "it reported %q", b.history()) })
		b.call("off", "{}")
		proxy.copies.Wait()
		s.holds("nothing")
		said := fmt.Sprint(b.history())
		if strings.Count(said, "@") < *stormSteps/12 || strings.Contains(said, "ID_IN_USE") || strings.Contains(said, "OUTDATED") {
			s.t.Errorf("it reported %s", said)
		}
	})
}
