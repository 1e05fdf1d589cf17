package export_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync"
	"syscall"
	"testing"

	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// ledger is a webhook that drops repeats by their ids, as the manual says to.
type ledger struct {
	t *testing.T

	mu                    sync.Mutex
	byID                  map[string]string
	got                   history
	refusals, lostAnswers int // So many of the next requests fail before, and after, their events are taken.
}

func (l *ledger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	l.mu.Lock()
	defer l.mu.Unlock()
	var e struct{ ID string }
	if err != nil || json.Unmarshal(body, &e) != nil || l.refusals > 0 {
		l.refusals = max(l.refusals-1, 0)
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if first, repeat := l.byID[e.ID]; !repeat {
		l.byID[e.ID] = string(body)
		l.got.add(l.t, body)
	} else if first != string(body) {
		l.t.Errorf("one id has named both %s and %s", first, body)
	}
	if l.lostAnswers > 0 {
		l.lostAnswers--
		panic(http.ErrAbortHandler)
	}
}

func (l *ledger) fail(refusals, lostAnswers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals, l.lostAnswers = refusals, lostAnswers
}

func (l *ledger) has(want history) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return rig.Unless(reflect.DeepEqual(l.got, want), "the webhook has\n%v\nand the callers have made\n%v", l.got, want)
}

// Each fault strikes while the export has events to deliver, and is mended only after more have been made.
func TestEveryAcknowledgedCallIsExportedInOrderUnderSeededFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			edges, random := []string{"e1", "e2", "e3"}, rand.New(rand.NewPCG(seed, 0))
			s, l := newStory(t, network(edges...)), &ledger{t: t, byID: map[string]string{}, got: history{}}
			hook := httptest.NewServer(l)
			t.Cleanup(hook.Close)
			x := s.follow(hook.URL)
			startExport := func() { x = s.follow(hook.URL) }
			at := func(action workload.Action) func() { return func() { s.Do(action, edges[0]) } }
			faults := []struct{ strike, mend func() }{
				{func() { _ = x.Stop(syscall.SIGKILL) }, startExport},
				{func() { _ = x.Stop(syscall.SIGTERM) }, startExport},
				{func() { x.Signal(syscall.SIGSTOP) }, func() { x.Signal(syscall.SIGCONT) }},
				{at(workload.Kill), at(workload.Restart)},
				{at(workload.Pause), at(workload.Resume)},
				{func() { l.fail(4, 0) }, func() { l.fail(0, 4) }},
			}
			s.sessions(edges...)
			x.Await(func() error { return l.has(s.made) })
			for _, i := range random.Perm(2 * len(faults)) {
				random.Shuffle(len(edges), func(a, b int) { edges[a], edges[b] = edges[b], edges[a] })
				s.sessions(edges[1], edges[0])
				faults[i/2].strike()
				s.sessions(edges[1:]...)
				if faults[i/2].mend(); random.IntN(2) == 0 {
					x.Await(func() error { return l.has(s.made) })
				}
			}
			x.Await(func() error { return l.has(s.made) })
		})
	}
}
