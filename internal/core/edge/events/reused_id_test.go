package events

import (
	"slices"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/work"
)

func TestAReusedIDUndoesNoneOfItsPredecessorsEvents(t *testing.T) {
	for predecessor, kind := range map[string]call.GapKind{"e1": call.NotKept, "e0": call.LostTail} {
		h := NewHistory()
		h.BeginStream(7, 5000) // The edge has lost every copy of its log, or first ran on 0.7.0.
		p := &plan.Plan{Nodes: []plan.Node{{Name: predecessor, State: plan.Retired}, {Name: "e1"}}}
		a := &Archive{history: &h, pacer: new(work.Pacer), shelf: shelf.Open(shelf.Config{Self: 1, Plan: p}, nil, 0)}
		if page, err := a.Read(&call.Request{PastGaps: true}); err != nil || !slices.Equal(page.Gaps, []call.Gap{{Kind: kind, First: 1, Last: 4999}}) {
			t.Errorf("after %s, a reader of e1 gets %+v and %v", predecessor, page, err)
		}
	}
}
