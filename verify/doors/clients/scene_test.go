package clients

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/verify/doors/rig"
)

const ttl = 8 * time.Second

const network = `
max_ttl: 60s
links:
  - {id: core, capacity: 100Mbps}
edges:
  - {id: north, subscribers: [10.1.0.0/16], paths: {iptv: [core]}}
  - {id: south, paths: {iptv: [core]}}
  - {id: west, paths: {iptv: [core]}}
`

// scene is a cluster, with boxes at the edge north. When the test ends, it judges them by that edge's events.
type scene struct {
	*rig.Cluster
	t        *testing.T
	language language
	north    *client.Client
	settings settings
	boxes    []*box
	events   []*v1.Event
}

// inEachScene gives each language a cluster of its own.
func inEachScene(t *testing.T, topology string, test func(*scene)) {
	t.Helper()
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		c := rig.StartCluster(t, topology)
		s := &scene{Cluster: c, t: t, language: l, north: c.Client("north")}
		s.settings = settings{Addresses: []string{c.API("north")}, ID: "box", TTLMs: ttl.Milliseconds()}
		stop := s.record()
		defer stop()
		test(s)
		for _, b := range s.boxes {
			b.pullThePlug()
		}
		stop()
		for _, b := range s.boxes {
			s.judge(b)
		}
	})
}

func (s *scene) box() *box {
	s.t.Helper()
	s.boxes = append(s.boxes, startBox(s.t, s.language, s.settings))
	return s.boxes[len(s.boxes)-1]
}

// watching returns a box that plays the news.
func (s *scene) watching() *box {
	s.t.Helper()
	b := s.box()
	b.tune("news", 8000)
	b.expect("trying", "news@8000")
	return b
}

// record reads the events as they come, since a lost disk can take some. Its stop waits for the last.
func (s *scene) record() (stop func()) {
	var after string
	read := func() error {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		page, err := s.north.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: after, PastGaps: true})
		if err != nil {
			return err
		}
		s.events, after = append(s.events, page.Events...), page.Next
		return rig.Unless(page.CaughtUp, "there are more events")
	}
	var over atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
			_ = read() // The edge may be away.
		}
	})
	return func() {
		if over.Swap(true) {
			return
		}
		if reader.Wait(); !s.t.Failed() {
			rig.Eventually(s.t, read)
		}
	}
}

// judge fails the test if a box played anything, other than on advice, at a moment for which the edge had not promised it that.
func (s *scene) judge(b *box) {
	s.t.Helper()
	reports := b.history()
	for i, r := range reports {
		if r.Playing == "" || r.Advice != "" {
			continue
		}
		if end, held := reports[i+1].time(), s.heldUntil(b.id, r); held.Before(end) {
			s.t.Errorf("it played %s from %s to %s, but the edge held that until %s", r,
				r.time().Format(time.StampMilli), end.Format(time.StampMilli), held.Format(time.StampMilli))
		}
	}
}

// byOperator is the note of a Release that the box cannot know of until it renews.
const byOperator = 7

// heldUntil returns the end of the unbroken time, from a report on, in which the edge held what that shows.
func (s *scene) heldUntil(id string, r report) (until time.Time) {
	const slack = time.Millisecond // The edge's clock is not quite the wall clock.
	for _, e := range s.events {
		at, held := e.At.AsTime(), e.Reservation
		same := held.Group == r.Playing && held.Kbps >= r.Kbps && e.Kind != v1.Kind_KIND_RELEASED
		switch {
		case held.Id != id, e.Note == byOperator:
		case same && (at.Before(r.time().Add(slack)) || at.Before(until)):
			until = held.ExpiresAt.AsTime()
		case at.Add(slack).Before(until):
			until = at.Add(slack)
		}
	}
	return until
}

// holds fails unless the box's id has this at the edge, in the form of a report, or else "nothing".
func (s *scene) holds(want string) {
	s.t.Helper()
	held, err := s.north.Get(s.t.Context(), s.settings.ID)
	got := fmt.Sprintf("%s@%d", held.GetGroup(), held.GetKbps())
	if reason.Of(err) == reason.NotLive {
		got = "nothing"
	}
	if got != want {
		s.t.Fatalf("the edge holds %s (%v), and not %s", got, err, want)
	}
}

// wire lies between boxes and their edge. While it is deaf, requests arrive and their answers do not.
type wire struct {
	deaf    atomic.Bool
	dropped atomic.Int32
	far     atomic.Value // It leads to this host and port.
}

// lead has the wire lead to a URL. A connection to the former one ends in place of its next answer.
func (w *wire) lead(url string) { w.far.Store(strings.TrimPrefix(url, "http://")) }

func (s *scene) layWire() *wire {
	s.t.Helper()
	l, err := net.Listen("tcp", rig.FreeAddress(s.t))
	rig.Check(s.t, err)
	s.t.Cleanup(func() { _ = l.Close() })
	w := new(wire)
	w.lead(s.settings.Addresses[0])
	s.settings.Addresses = []string{"http://" + l.Addr().String()}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go w.carry(near, w.far.Load().(string))
		}
	}()
	return w
}

func (w *wire) carry(near net.Conn, edge string) {
	defer near.Close()
	far, err := net.Dial("tcp", edge)
	if err != nil {
		return
	}
	go func() {
		defer far.Close()
		_, _ = io.Copy(far, near) // Either end may go.
	}()
	buffer := make([]byte, 1<<16)
	for n, err := far.Read(buffer); err == nil && w.far.Load() == edge; n, err = far.Read(buffer) {
		if w.deaf.Load() && strings.Contains(string(buffer[:n]), "iptv") {
			w.dropped.Add(1)
			return
		}
		_, _ = near.Write(buffer[:n]) // The copy above then ends too.
	}
}
