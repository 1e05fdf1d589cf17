package client

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/host/stopwatch"
)

const (
	// attemptTimeout keeps a connection that has gone silent from using up all the time that is left.
	attemptTimeout = 5 * time.Second
	// renewalCalls batches may be under way at once, which renews 40,000 sessions a second over a round trip of 50 ms.
	renewalCalls = 8
	// Renewals are brought forward to a multiple of renewalBeat, so that they share batches.
	renewalBeat = 10 * time.Millisecond
	// batchBytes leaves room for one more operation of any size, and for framing.
	batchBytes = api.MaxMessageBytes / 2
	// An edge that is short of memory drops large responses and refuses large requests, but serves a batch of leastBatch.
	leastBatch = 8
	// While repeats renew nothing, they get one place in futilePart that another session could use.
	futilePart = 16
	// A repeat that is renewed clears so many more of the sessions that its link had refused.
	clearedByOne = 8

	// clocksApart is more than an edge's time and a sound wall clock differ by.
	clocksApart = 300 * time.Millisecond
	// peersAnswerWithin is long enough for an edge that was frozen to hear the time from any peer that is in reach.
	peersAnswerWithin = 2 * time.Second
)

var errNoAnswer = errors.New("the edge did not answer before the expiry")

// renewer renews all the sessions of one client. While the edge fails, it sends one batch after each
// pause however many sessions wait, so an outage costs neither side anything. It has no goroutine of its own.
type renewer struct {
	edge  v1.AdmissionServiceClient
	epoch time.Time

	lead func() time.Duration // Every time here is by now, which adds this.

	mu      sync.Mutex
	resting queue // By when each is due.
	ready   queue // Those that are due, by when each expires,
	again   queue // and likewise those of them that have been refused, by a link that is not known to be back.
	refused queue // Those that the edge has turned away since it began to fail, by when it last did.
	owed    int   // A repeat has renewed nothing, so the other sessions come first for so many more places in batches.
	futile  int   // So many repeats have renewed nothing. Each place that goes to a refused session works one off.
	places  int   // It counts all that have been given out.
	calls   int
	batch   int // The most sessions in one call. It halves when a call fails, and doubles when one is answered.
	alarm   *time.Timer

	sessions map[*Session]bool
	watching bool          // watchForWaking is going to run again.
	lastLead time.Duration // It saw this when it last ran.

	clock      stopwatch.EdgeClock // That of the session which is held longest,
	clockUntil time.Time           // and until when it is.
	admitsShow stopwatch.SteadyClock

	failure error // Why the last call failed as a whole, if it did.
	answers bool  // The edge answered that call, so a full batch that it has not seen need not wait.
	pause   time.Duration
	resume  time.Time
}

func newRenewer(edge v1.AdmissionServiceClient) *renewer {
	byDue := func(r *renewal) time.Time { return r.due }
	byExpiry := func(r *renewal) time.Time { return r.until }
	return &renewer{
		edge:    edge,
		epoch:   time.Now(),
		batch:   streamBatch,
		resting: queue{key: byDue},
		ready:   queue{key: byExpiry},
		again:   queue{key: byExpiry, turns: newTurns()},
		refused: queue{key: byDue},

		lead:     stopwatch.Lead,
		sessions: map[*Session]bool{},
	}
}

func (n *renewer) add(s *Session, until time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s.renewal.until = until
	n.enrol(s, func() time.Duration { return s.renewed(until) })
}

// enrol needs the lock. The function sets the session's timer, and returns the pause before its first step.
func (n *renewer) enrol(s *Session, begin func() time.Duration) {
	if !n.watching {
		n.lastLead = n.lead()
	}
	s.renewal.expiry = time.AfterFunc(n.timeTo(s.renewal.ends()), func() { n.expire(s) })
	n.rest(s, begin())
	n.learnClock(s)
	n.send()
	if n.sessions[s] = true; !n.watching {
		n.watchForWaking()
	}
}

func (n *renewer) termsOf(s *Session) terms {
	n.mu.Lock()
	defer n.mu.Unlock()
	return s.renewal.terms
}

// modifying returns the terms from which the owner's Modify starts.
func (n *renewer) modifying(s *Session) (latest terms, start *v1.Reservation) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s.renewal.modifying = true
	// From a revision before that of an open Modify, the edge could answer that the terms are met, and leave that one free to land.
	return s.renewal.terms, cmp.Or(s.renewal.open, s.renewal.terms.Reservation)
}

// modified takes the outcome of the owner's Modify. The session renews at once if it cannot be sure of the
// terms, or if the edge has lost an extension. The last attempt started from one reservation, if that is known,
// and otherwise from the revision that the owner named. It takes no success that the session's own step may have undone.
func (n *renewer) modified(s *Session, replaces, named uint64, from, shown *v1.Reservation, err error) (taken bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	crossed := s.renewal.crossed
	if s.renewal.crossed = false; crossed && err == nil {
		return false
	}
	s.renewal.modifying, s.renewal.shutPause = false, 0
	unsure := MayHaveTakenEffect(err) || status.Code(err) == codes.NotFound || status.Code(err) == codes.DataLoss || s.renewal.open != nil
	// A new revision must not hide a lost change. Of two attempts, only that from the later revision can land.
	if MayHaveTakenEffect(err) && from.GetRevision() >= max(replaces, s.renewal.open.GetRevision(), 1) {
		s.renewal.keepOpen(from)
	}
	if MayHaveTakenEffect(err) && from == nil && !slices.Contains(s.renewal.unseen, named) {
		s.renewal.unseen = append(s.renewal.unseen, named)
		s.renewal.keepOpen(s.renewal.open)
	}
	if err == nil {
		unsure = shown.ExpiresAt.AsTime().Before(s.renewal.terms.ExpiresAt.AsTime())
		latest := s.renewal.terms.Revision
		if s.see(shown, replaces); unsure && s.renewal.terms.Revision != latest { // Otherwise a renewal has overtaken the answer.
			n.shorten(s, shown.ExpiresAt.AsTime())
		}
		unsure = unsure || s.renewal.open != nil
	}
	s.renewal.outdated = s.renewal.outdated || unsure
	if unsure && s.renewal.queue == &n.resting {
		heap.Remove(&n.resting, s.renewal.index)
		n.rest(s, 0)
		n.send()
	}
	return true
}

// shorten has a session end by an expiry that the edge has stated, unless it renews first.
func (n *renewer) shorten(s *Session, expiry time.Time) {
	r := &s.renewal
	stated, _ := r.clock.When(expiry)
	if s.Err() != nil || !stated.Before(r.until) {
		return
	}
	r.until = stated
	n.setExpiry(s)
	if r.queue != nil {
		heap.Fix(r.queue, r.index)
	}
}

func (n *renewer) expire(s *Session) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case s.Err() != nil:
	case n.timeTo(s.renewal.ends()) > 0:
		n.setExpiry(s)
	default:
		s.lose(cmp.Or(n.failure, s.renewal.failure, errNoAnswer))
	}
}

func lost(why error) error { return fmt.Errorf("%w: %w", ErrLost, why) }

func (s *Session) lose(why error) { s.finish(lost(why)) }

func (s *Session) finish(cause error) {
	s.end(cause)
	s.renewal.expiry.Stop()
	delete(s.client.renewer.sessions, s)
	if q := s.renewal.queue; q != nil {
		heap.Remove(q, s.renewal.index)
	}
}

func (n *renewer) rest(s *Session, pause time.Duration) {
	after := n.now().Sub(n.epoch) + pause
	if pause >= 2*renewalBeat {
		after = after.Truncate(renewalBeat)
	}
	s.renewal.due = n.epoch.Add(after)
	heap.Push(&n.resting, s)
}

// send starts as many calls as it may, and sets the alarm for the next that no answer will start.
func (n *renewer) send() {
	now, most := n.now(), renewalCalls
	for n.resting.Len() > 0 && !n.resting.first().After(now) {
		n.lineUp(heap.Pop(&n.resting).(*Session))
	}
	if n.failure != nil {
		most = 1
	}
	for n.line() != nil && n.calls < most && (!now.Before(n.resume) || n.answers && n.ready.Len()+n.again.Len() >= streamBatch) {
		n.calls++
		go n.call(n.nextBatch())
	}
	switch {
	case n.calls >= most: // An answer comes first.
	case n.line() != nil:
		n.wakeAt(n.resume)
	case n.resting.Len() > 0:
		n.wakeAt(n.resting.first())
	}
}

func (n *renewer) lineUp(s *Session) {
	if s.renewal.refused {
		heap.Push(&n.again, s)
	} else {
		heap.Push(&n.ready, s)
	}
}

// next takes the session for the next place in a batch, which is usually the most urgent. But those that are refused
// again and again become the most urgent of all, so while repeats renew nothing, nearly all places go to the
// others. And the links then take turns at every other place of the refused, since one may be back.
func (n *renewer) next() *Session {
	q, index := n.line(), 0
	if n.places++; n.owed > 0 {
		n.owed--
		if n.ready.Len() > 0 && n.places%futilePart != 0 {
			q = &n.ready
		}
	}
	if n.futile > 0 && q != &n.ready {
		n.futile--
		if q == &n.again && n.futile%2 == 0 {
			index = q.turns.next().renewal.index
		}
	}
	return heap.Remove(q, index).(*Session)
}

// line returns the queue with the most urgent session, or nil. An edge that refuses some sessions may renew others,
// so those that it has not seen go first.
func (n *renewer) line() *queue {
	switch {
	case n.again.Len() > 0 && (n.ready.Len() == 0 || n.again.first().Before(n.ready.first())):
		return &n.again
	case n.ready.Len() > 0:
		return &n.ready
	case n.refused.Len() > 0:
		return &n.refused
	}
	return nil
}

func (n *renewer) wakeAt(at time.Time) {
	if n.alarm != nil {
		n.alarm.Reset(n.timeTo(at))
		return
	}
	n.alarm = time.AfterFunc(n.timeTo(at), func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.send()
	})
}

func (n *renewer) nextBatch() (sessions []*Session, _ *v1.BatchRequest) {
	batch := new(v1.BatchRequest)
	for size := 0; n.line() != nil && len(sessions) < n.batch && size < batchBytes; {
		s := n.next()
		op := s.operation()
		sessions, batch.Operations, size = append(sessions, s), append(batch.Operations, op), size+op.SizeVT()
	}
	return sessions, batch
}

func (n *renewer) call(sessions []*Session, batch *v1.BatchRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	sent := n.now()
	response, err := n.edge.Batch(ctx, batch)
	if err == nil && len(response.Results) != len(sessions) {
		err = fmt.Errorf("the edge sent %d results for %d operations", len(response.Results), len(sessions))
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls--
	if n.answers = err == nil; n.answers {
		n.batch, err = min(2*n.batch, streamBatch), edgeFailure(batch, response)
	} else {
		n.batch = max(n.batch/2, leastBatch)
	}
	n.note(err)
	for i, s := range sessions {
		repeat, link := s.renewal.refused, s.renewal.obstacle()
		switch {
		case s.Err() != nil:
		case !n.answers: // That says nothing of the session, which keeps its place.
			n.lineUp(s)
		case err != nil:
			s.renewal.due, s.renewal.refused = sent, true
			heap.Push(&n.refused, s)
		default:
			n.take(s, sent, response.Results[i])
		}
		if n.answers && repeat {
			n.noteRepeat(link, !s.renewal.refused)
		}
	}
	n.send()
}

// noteRepeat takes the outcome of a step by a session that a link had refused.
func (n *renewer) noteRepeat(link string, renewed bool) {
	if !renewed {
		n.owed = min(n.owed+futilePart, renewalCalls*streamBatch)
		n.futile++
		return
	}
	for range clearedByOne {
		if line := n.again.turns.byLink[link]; line != nil {
			heap.Push(&n.ready, heap.Remove(&n.again, line.first().renewal.index))
		}
	}
}

// edgeFailure finds a response which says only that the edge as a whole can do nothing now.
func edgeFailure(batch *v1.BatchRequest, response *v1.BatchResponse) error {
	for i, result := range response.Results {
		code := codes.Code(result.GetError().GetCode())
		overloaded := code == codes.ResourceExhausted && batch.Operations[i].GetExtend() != nil // A full edge still extends.
		if code != codes.Unavailable && !overloaded {
			return nil
		}
	}
	return ResultError(response.Results[0])
}

// note keeps the backoff that all sessions share.
func (n *renewer) note(failure error) {
	n.failure = failure
	if failure == nil {
		n.pause, n.resume = 0, time.Time{}
		for n.refused.Len() > 0 {
			n.lineUp(heap.Pop(&n.refused).(*Session))
		}
		return
	}
	n.pause = min(max(2*n.pause, firstPause), lastPause)
	n.resume = n.now().Add(jitter(n.pause))
}

func (n *renewer) take(s *Session, sent time.Time, result *v1.Result) {
	shown, err := cmp.Or(result.GetAdmitted(), result.GetReservation()), ResultError(result)
	switch {
	case result.GetRejected() != nil:
		err = rejectedError(result.GetRejected())
	case shown == nil && err == nil:
		err = errors.New("the edge neither admitted nor rejected")
	}
	if pause, taken := s.takeExcused(sent, shown, err); taken {
		n.rest(s, pause)
		return
	}
	if s.renewal.step.endsWith(err) {
		if n.timeTo(s.renewal.until) <= 0 { // The answer has overtaken the expiry's timer, and must not hide why no renewal came in time.
			err = cmp.Or(s.renewal.failure, err)
		}
		s.lose(err)
		return
	}
	pause := s.settle(sent, shown, err)
	if s.renewal.outdated {
		pause = 0
	}
	n.rest(s, pause)
	n.learnClock(s)
}

func (n *renewer) learnClock(s *Session) {
	if r := &s.renewal; r.until.After(n.clockUntil) {
		n.clock, n.clockUntil = r.clock, r.until
	}
}

// firstClock is the clock of a new session, given the reading in its admit. If the edge seems to have been frozen, it starts
// from what the other sessions know. That counts for no longer than one of them goes by it, since this machine's stopwatch
// may have been slewed, and only until the edge has kept to its late time for so long that its peers must have it too, which is at steadyAt.
func (n *renewer) firstClock(reading, sent time.Time, seemsFrozen bool) (c stopwatch.EdgeClock, steadyAt time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.now()
	n.admitsShow.Follow(reading, sent, now)
	steadyAt = n.admitsShow.Since.Add(peersAnswerWithin)
	if seemsFrozen && now.Before(n.clockUntil) && sent.Before(steadyAt) {
		c = n.clock
	}
	c.Observe(reading, sent, now)
	return c, steadyAt
}
