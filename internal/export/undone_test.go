package export

import (
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/semaphore"

	v1 "headroom/api/headroomv1"
)

var lostTail = &v1.Gap{Kind: v1.GapKind_GAP_KIND_LOST_TAIL, First: 5, Last: 99}

// passTail gives one page to an export.
func (r *trial) passTail(events ...*v1.Event) (reached map[string]place, _ error) {
	log, state := slog.New(slog.NewTextHandler(&r.told, nil)), &State{stored: storedState{Edges: map[string]place{}}}
	x := &exporter{
		Config: Config{Target: newLines(r.options.Stdout), State: state, Log: log},
		fail:   func(error) {}, underWay: semaphore.NewWeighted(mostUnderWay), target: trouble{log: log},
	}
	page := &v1.ListEventsResponse{Events: events, Gaps: []*v1.Gap{lostTail}, Next: "next"}
	return state.stored.Edges, newFollower(x, "c", "e", place{}).pass(r.Context(), page)
}

func TestATargetIsToldOfUndoneEventsInTheirPlace(t *testing.T) {
	r := newTrial(t)
	_, err := r.passTail(&v1.Event{Sequence: 4}, &v1.Event{Sequence: 100})
	r.check(err)
	r.expect("may have lost the tail", "e/4", "e/99", "e/100")
	const notice = `{"specversion":"1.0","id":"e/99","source":"urn:headroom:c:e","edge":"e","type":"headroom.events.undone",` +
		`"datacontenttype":"application/json","data":{"kind":"KIND_UNSPECIFIED","reservation":{"id":""},"sequence":"99","first":"5","last":"99"}}`
	if !strings.Contains(r.out.String(), notice) {
		t.Errorf("the target has %s", &r.out)
	}
}

func TestNoCursorPassesATailUntilTheTargetHasItsNotice(t *testing.T) {
	r := newTrial(t)
	r.options.Stdout = &failingOutput{&r.out, 0, syscall.EPIPE}
	if reached, err := r.passTail(); err == nil || len(reached) > 0 {
		t.Errorf("the export has reached %v, with %v", reached, err)
	}
	reached, err := r.passTail()
	r.check(err)
	if len(withProgress(nil, nil, reached, receipt{Sequence: 1})) == 0 {
		t.Error("a stream that loses the notice would not get it again")
	}
}

func TestATailIsTakenBackThoughThisStateDeliveredNoneOfIt(t *testing.T) {
	for _, exported := range []uint64{4, 5} {
		r := newTrial(t)
		r.check(r.run(&fakeEdge{last: exported}))
		r.check(r.run(&fakeEdge{last: 100, tail: lostTail}))
		r.expect("may have lost the tail", "e0/99", "e0/100")
	}
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(text []byte) (int, error) { return w(text) }

func TestATailIsTakenBackIfARunMayHaveDeliveredItUnsaved(t *testing.T) {
	for _, killed := range []bool{false, true} {
		r := newTrial(t)
		r.check(r.run(&fakeEdge{last: 4}))
		var midway []byte
		r.options.Stdout = writerFunc(func([]byte) (int, error) {
			midway, _ = os.ReadFile(r.state)
			return 0, syscall.EPIPE
		})
		r.fails(r.run(&fakeEdge{last: 6}), "does not take")
		if r.options.Stdout = &r.out; killed {
			r.check(os.WriteFile(r.state, midway, 0o600))
		}
		r.fails(r.run(&fakeEdge{refusal: os.ErrClosed}), "not caught up")
		r.check(r.run(&fakeEdge{last: 100, tail: lostTail}))
		r.expect("", "e0/99", "e0/100")
	}
}

// In each of these, no edge remembers the run that delivered the tail.
func (r *trial) exportsATailAfterItsStateChanges(change func(older []byte)) {
	r.check(r.run(&fakeEdge{last: 4}))
	older, err := os.ReadFile(r.state)
	r.check(err)
	r.check(r.run(&fakeEdge{last: 6}))
	change(older)
	r.check(r.run(&fakeEdge{first: 5, last: 100, tail: lostTail}))
}

func TestATailIsTakenBackIfTheStateWasPutBackOrLost(t *testing.T) {
	putBack, lost := newTrial(t), newTrial(t)
	putBack.exportsATailAfterItsStateChanges(func(older []byte) { putBack.check(os.WriteFile(putBack.state, older, 0o600)) })
	putBack.expect("", "e0/99", "e0/100")
	lost.exportsATailAfterItsStateChanges(func([]byte) { lost.check(os.Remove(lost.state)) })
	lost.expect("", "e0/99", "e0/100")
}

func TestAnExportWithANewStateFileTakesBackAnEarlierTail(t *testing.T) {
	r := newTrial(t)
	r.exportsATailAfterItsStateChanges(func([]byte) { r.state += ".new" })
	r.expect("may have lost the tail", "e0/99", "e0/100")
}
