package export

import (
	"os"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// refusingForks answers reports as an edge does.
func refusingForks() func(*v1.ReportExportRequest) error {
	var runs sync.Map
	return func(r *v1.ReportExportRequest) error {
		if last, known := runs.Load(r.Name); known && last != r.Run && !slices.Contains(r.EarlierRuns, last.(string)) {
			return status.Error(codes.AlreadyExists, "")
		}
		runs.Store(r.Name, r.Run)
		return nil
	}
}

func TestAnExportKeepsItsNameThoughAnEdgeMissesManyRuns(t *testing.T) {
	r, hear := newTrial(t), refusingForks()
	r.check(r.run(&fakeEdge{hear: hear}))
	for range mostRuns {
		r.fails(r.run(&fakeEdge{refusal: os.ErrClosed}), "not caught up")
	}
	if r.check(r.run(&fakeEdge{hear: hear})); r.told.Len() > 0 {
		t.Errorf("the export says %s", &r.told)
	}
}

func TestAnExportKeepsItsNameThoughTheHalvesOfAPairLeadInTurn(t *testing.T) {
	r, halves := newTrial(t), []*fakeEdge{{hear: refusingForks()}, {hear: refusingForks(), standby: true}}
	for turn, runs := range []int{1, mostRuns + 1, mostRuns + 1, 1} {
		for range runs {
			if r.check(r.run(halves[turn%2])); r.told.Len() > 0 {
				t.Fatalf("the export says %s", &r.told)
			}
		}
	}
}

func TestAStateThatWasPutBackTakesBackATailThatItKnowsNothingOf(t *testing.T) {
	r, witness := newTrial(t), &fakeEdge{hear: refusingForks()}
	r.check(r.run(&fakeEdge{last: 4}, witness))
	older, err := os.ReadFile(r.state)
	r.check(err)
	r.check(r.run(&fakeEdge{last: 6}, witness))
	r.check(os.WriteFile(r.state, older, 0o600))
	r.check(r.run(&fakeEdge{last: 99, tail: lostTail}, witness))
	r.expect("waits for both names", "e0/99")
}

func TestOneRunFailsIfACloneMayHaveLetAnEdgeRetire(t *testing.T) {
	r, witness := newTrial(t), &fakeEdge{hear: refusingForks()}
	r.check(r.run(witness, &fakeEdge{last: 1}))
	original, err := os.ReadFile(r.state)
	r.check(err)
	r.check(r.run(witness, &fakeEdge{last: 2}))
	r.check(os.WriteFile(r.state, original, 0o600))
	r.fails(r.run(witness), "were gone")
	r.check(r.run(witness))
}

// A clone of its process goes on with that run, and each report that names it takes back the clone's.
func TestAnExportThatLeavesItsNameNamesItsRunOnlyUntilAnEdgeHasHeardThat(t *testing.T) {
	r := newTrial(t)
	s, err := OpenState(r.state)
	r.check(err)
	defer s.Close()
	first, _ := s.nextReport("e")
	s.noteConfirmed("e", first.Run, false)
	s.leaveName(first.Name)
	for i, namesIt := range []bool{true, true, false} {
		next, _ := s.nextReport("e")
		if next.Run == first.Run || slices.Contains(next.EarlierRuns, first.Run) != namesIt || next.Attempt != uint64(i+2) {
			t.Errorf("after %v it reports %v", first, next)
		}
		if i > 0 {
			s.noteConfirmed("e", next.Run, false)
		}
	}
}
