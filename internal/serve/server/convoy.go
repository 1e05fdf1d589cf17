package server

import (
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// convoy is the flight of one batch, or of several that a stream delivered together.
//
// Each answer is encoded as it comes, so a convoy holds next to nothing that the collector must scan.
// Protobuf messages that are joined end to end are merged, so a response is its results in a row,
// each encoded as a BatchResponse of one.
type convoy struct {
	flight
	ops     []operation
	batches []batchAnswer
	slots   []int32 // each submitted request's index in ops
	results []byte
	texts   texts
}

// operation says where its result lies in the convoy's.
type operation struct {
	op       call.Op
	from, to int32
}

// batchAnswer is one batch's part of a convoy.
type batchAnswer struct {
	convoy   *convoy
	from, to int // in ops
}

// sharedResults begin every convoy's. They are a release's result and then a refusal for overload.
var sharedResults, releasedBytes = func() ([]byte, int32) {
	b := appendAlone(nil, released)
	return appendAlone(b, shedResult), int32(len(b))
}()

var convoys sync.Pool

func (a *admission) newConvoy(excess bool) *convoy {
	c, ok := convoys.Get().(*convoy)
	if !ok {
		c = &convoy{results: append([]byte(nil), sharedResults...)}
		c.landed, c.reply = make(chan struct{}, 1), c.replyToCaller
	}
	c.begin(a, excess)
	return c
}

// Answer implements Answerer.
func (c *convoy) Answer(i int, a *call.Answer) {
	c.note(&c.ops[c.slots[i]], a)
	c.arrive()
}

func (c *convoy) note(o *operation, a *call.Answer) {
	c.to.calls.Answered(o.op, a.Outcome)
	switch {
	case o.op == call.Release && a.Outcome == call.OK:
		o.from, o.to = 0, releasedBytes
	case isShed(a):
		o.from, o.to = releasedBytes, int32(len(sharedResults))
	default:
		o.from = int32(len(c.results))
		c.results = appendResult(c.results, o.op, a)
		o.to = int32(len(c.results))
	}
}

// AppendBinary appends the batch's BatchResponse.
func (r *batchAnswer) AppendBinary(b []byte) ([]byte, error) {
	for _, o := range r.convoy.ops[r.from:r.to] {
		b = append(b, r.convoy.results[o.from:o.to]...)
	}
	return b, nil
}

// message is for Connect, which may have to send it as JSON.
func (r *batchAnswer) message() (*v1.BatchResponse, error) {
	b, _ := r.AppendBinary(nil)
	m := new(v1.BatchResponse)
	return m, m.UnmarshalVT(b)
}

func (c *convoy) replyToCaller() {
	c.caller.Reply(&c.batches[0])
	c.recycle()
}

func (c *convoy) recycle() {
	c.ops, c.batches, c.slots, c.results = c.ops[:0], c.batches[:0], c.slots[:0], c.results[:len(sharedResults)]
	c.texts, c.caller = c.texts[:0], nil
	convoys.Put(c)
}
