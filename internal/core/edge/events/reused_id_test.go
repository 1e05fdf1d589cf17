package events

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/work"
)

func TestKnownIssueAReusedIDThatLosesItsLogUndoesItsPredecessorsEvents(t *testing.T) {
	const predecessors, successors = 1000, 5000
	h := NewHistory()
	h.BeginStream(7, successors) // No copy says where the successor's own sequences began.
	a := &Archive{history: &h, pacer: new(work.Pacer)}
	a.shelf = shelf.Open(shelf.Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}, nil, 0)
	page, err := a.Read(&call.Request{PastGaps: true})
	if err != nil || len(page.Gaps) != 1 || page.Gaps[0].Kind != call.LostTail || page.Gaps[0].First > predecessors {
		t.Errorf("a reader gets %+v and %v", page, err)
	}
}
