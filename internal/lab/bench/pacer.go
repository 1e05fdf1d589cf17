package bench

import (
	"container/heap"
	"time"

	"headroom/internal/lab/record"
)

// releaseSlack is how late a release may be sent. It lets releases ride with reserves, which
// saves wake-ups on a busy client. No measured latency waits for one.
const releaseSlack = time.Millisecond

// task is something to do for a request at a set time, besides its first Reserve.
type task struct {
	at      time.Duration
	request uint32
	kind    taskKind
}

type taskKind uint8

const (
	retryTask taskKind = iota
	releaseTask
	renewTask
	probeTask  // repeat a failed release, to learn whether the edge is back
	expireTask // for the progress display alone
)

// tasks is a heap. Its own methods avoid the allocation in heap.Push and heap.Pop.
type tasks []task

func (h *tasks) Len() int           { return len(*h) }
func (h *tasks) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }
func (h *tasks) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *tasks) Push(t any)         { *h = append(*h, t.(task)) }
func (h *tasks) Pop() any           { *h = (*h)[:len(*h)-1]; return nil }

func (h *tasks) add(t task) {
	*h = append(*h, t)
	heap.Fix(h, len(*h)-1)
}

func (h *tasks) next() time.Duration {
	if len(*h) == 0 {
		return record.Never
	}
	return (*h)[0].at
}

func (h *tasks) take() task {
	t := (*h)[0]
	heap.Pop(h)
	return t
}

// pacer keeps the tasks, and the alarm that wakes the goroutine that does them.
type pacer struct {
	alarm        *alarm // nil unless the trace is being played
	wakeAt       time.Duration
	sharp, loose tasks // loose ones may be late by releaseSlack
	inFlight     int
}

func (p *pacer) schedule(now time.Duration, t task) {
	if t.kind == retryTask {
		p.sharp.add(t)
	} else {
		p.loose.add(t)
		t.at += releaseSlack
	}
	p.wakeBy(now, t.at)
}

func (p *pacer) wakeBy(now, at time.Duration) {
	if at < p.wakeAt && p.alarm != nil {
		p.wakeAt = at
		p.alarm.set(at - now)
	}
}

// due takes a task whose time has come.
func (p *pacer) due(now time.Duration) (task, bool) {
	switch {
	case p.sharp.next() <= now:
		return p.sharp.take(), true
	case p.loose.next() <= now:
		return p.loose.take(), true
	}
	return task{}, false
}

// arm sets the alarm for the next task, or for a given time if that is sooner.
func (p *pacer) arm(now, latest time.Duration) {
	p.wakeAt = record.Never
	p.wakeBy(now, min(p.sharp.next(), min(p.loose.next(), latest)+releaseSlack, latest))
}

func (p *pacer) idle() bool { return p.inFlight+len(p.sharp)+len(p.loose) == 0 }
