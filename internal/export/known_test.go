package export

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestKnownIssueOnceSucceedsWithoutARetiredEdgesLastEvents(t *testing.T) {
	r, retired := newTrial(t), &fakeEdge{last: 1}
	r.check(r.run(&fakeEdge{}, retired))
	retired.last++
	r.check(r.run(&fakeEdge{}))
	r.expect("edge=e1 last_sequence=1")
}

// missesALoss runs a story in which the target loses event 1, and wants the export to be sure of that event in the end.
func missesALoss(t *testing.T, story func(target *lazyTarget, take func(event, at uint64), waitAndCheck func())) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r, target := newTrial(t), new(lazyTarget)
		s, err := OpenState(r.state)
		r.check(err)
		defer s.Close()
		story(target, func(event, at uint64) {
			target.taken, target.has = at, at
			s.advance("e", place{Sequence: event})
			r.check(s.save(target))
		}, func() {
			if time.Sleep(syncedAfter); s.confirm(t.Context(), target) != nil {
				s.rewind()
			}
			r.check(s.save(target))
		})
		if s.saved.surePlace("e").Sequence == 0 {
			t.Error("the export can send the lost event again")
		}
	})
}

func TestKnownIssueAStreamThatSyncsLateLosesEventsForGood(t *testing.T) {
	missesALoss(t, func(target *lazyTarget, take func(event, at uint64), waitAndCheck func()) {
		take(1, 1)
		waitAndCheck()
		target.has = 0
		waitAndCheck()
	})
}

func TestKnownIssueAnotherPublisherHidesAStreamsLoss(t *testing.T) {
	missesALoss(t, func(_ *lazyTarget, take func(event, at uint64), waitAndCheck func()) {
		take(1, 1)
		f := flight{stored: make([]bool, 1), floor: 1, ended: make(chan error, 1)}
		if f.note(0, []byte(`{"stream":"S","seq":3}`)); f.taken > 0 { // The stream has lost all, and another publisher has filled 1 and 2.
			take(2, f.last)
			waitAndCheck()
		}
	})
}
