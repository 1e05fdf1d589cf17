package server

import (
	"cmp"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// addAtomic gives the node a batch's operations as one request, or none of them if the API refuses any.
func (g *batchGroup) addAtomic(b *batch, operations []*v1.Operation, room room) {
	first, n := len(g.parts), len(operations)
	g.parts, b.parts = slices.Grow(g.parts, n)[:first+n], slices.Grow(b.parts, n)[:n] // What lies past their ends is zero.
	whole := call.Request{Op: call.Atomic, Tenant: g.caller.Tenant, Parts: slices.Clip(g.parts[first:]), Room: &b.room}
	var aborted *call.Answer
	for i, operation := range operations {
		r := &whole.Parts[i]
		refused := g.request(b, r, operation, room)
		if r.Wait > 0 { // A part's own wait makes the whole batch wait.
			whole.Selective = r.Selective && (whole.Selective || whole.Wait == 0)
		}
		b.parts[i], whole.Wait, whole.Stream = r.Op, max(whole.Wait, r.Wait), r.Stream
		if refused != nil && aborted == nil {
			b.response.Results[i], aborted = b.result(r.Op, g.service.refuse(r, refused)), call.AbortedBy(i)
		}
	}
	if aborted == nil {
		g.requests, g.slots = append(g.requests, whole), append(g.slots, slot{b, 0, call.Atomic})
		return
	}
	for i, op := range b.parts {
		if b.response.Results[i] == nil {
			b.take(i, op, aborted)
		}
	}
}

// takeAtomic takes the node's one answer to all of a batch's operations.
func (b *batch) takeAtomic(a *call.Answer) {
	var part call.Answer
	for i, op := range b.parts {
		part = *a.Part(i)
		part.Waited, part.Plan = a.Waited, cmp.Or(part.Plan, a.Plan)
		b.take(i, op, &part)
	}
}
