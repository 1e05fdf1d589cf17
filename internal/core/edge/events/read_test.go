package events

import (
	"slices"
	"testing"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/work"
)

// readAfterRestarts reads an edge that has had one event before each restart, and has no volume.
func readAfterRestarts(t *testing.T, restarts int) *call.Page {
	h := NewHistory()
	h.BeginStream(1, 1)
	for i := range uint64(restarts) {
		h.Add(book.Event{Kind: call.Admitted}, 1, []byte("id"), new(book.Entry), new(record.Names))
		h.ReplayNote(*h.Branch(2 + i))
	}
	a := &Archive{history: &h, shelf: shelf.Open(shelf.Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}, nil, 0), pacer: new(work.Pacer)}
	page, err := a.Read(&call.Request{PastGaps: true, Limit: restarts})
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestRestartsHideNoEventInSilence(t *testing.T) {
	for restarts, gaps := range map[int][]call.Gap{1000: nil, 1030: {{Kind: call.NotKept, First: 1, Last: 7}}} {
		page := readAfterRestarts(t, restarts)
		if !slices.Equal(page.Gaps, gaps) || len(page.Events) != restarts-7*len(gaps) {
			t.Errorf("after %d restarts a reader gets %d events and the gaps %v", restarts, len(page.Events), page.Gaps)
		}
	}
}

func TestOnlyABreakUndoesTheSequencesBeforeAnEdgesFirst(t *testing.T) {
	for gaps, begin := range []func(*History, uint64, uint64){(*History).Found, (*History).BeginStream} {
		h := NewHistory()
		begin(&h, 7, 5000)
		a := &Archive{history: &h, shelf: shelf.Open(shelf.Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}, nil, 0), pacer: new(work.Pacer)}
		if page, err := a.Read(&call.Request{PastGaps: true}); err != nil || len(page.Gaps) != gaps {
			t.Errorf("a reader gets %+v and %v, and not %d gaps", page, err, gaps)
		}
	}
}
