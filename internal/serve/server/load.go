package server

import (
	"sync/atomic"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
)

// Work piles up in flight when it comes faster than the disk or the core takes it. It is counted here, in operations.
// At the limit a call is refused at once, since a wait would hold up all that is behind it in its connection. Releases are taken
// for longer, since they are what makes room. Streams have a part of the limit to share, and wait for it.
//
// Work is counted until the node answers, and not until its caller leaves. Otherwise callers who give up on
// a stalled disk would make room for more, without bound.
//
// The limits are for all parties together, and each has a share of them.
const (
	maxLoad        = 16384
	maxReleaseLoad = 2 * maxLoad
	callLoad       = 7   // A call's own state takes as much memory as this many operations.
	pageShare      = 16  // This many items of a page take the memory of one operation.
	operationBytes = 512 // So do this many bytes in a request's lists.

	// Calls that wait for quota or events are counted apart, so that they cannot get any other refused. Past this
	// limit they lose their wait.
	maxWaitingLoad = 8192 * (1 + callLoad)

	maxStreamLoad = maxLoad / 8 * 5

	_ uint = call.MaxUnanswered - maxReleaseLoad - maxStreamLoad - maxWaitingLoad // The node must take them all.
)

var overloaded = call.Answer{Outcome: call.Overloaded, Cause: "the edge is overloaded; try again shortly"}

// room is what a party's share of the load has room for.
type room uint8

const (
	roomForAll room = iota
	roomForReleases
	noRoom
)

const callsPart = float64(maxLoad) / maxReleaseLoad

func (p *party) room() room {
	switch {
	case p.load.Below(callsPart):
		return roomForAll
	case p.load.Below(1):
		return roomForReleases
	}
	return noRoom
}

// busy reports that only a few connections' slices would fit. Turns wait for answers only within a budget, so a slow disk holds up little.
func (p *party) busy() bool { return !p.load.Below(callsPart * 3 / 4) }

// refusal is the answer to a request that has a flaw, or finds no room. Otherwise it is nil.
func refusal(op call.Op, flaw flaw, room room) *call.Answer {
	switch {
	case flaw != "":
		return &call.Answer{Outcome: call.Invalid, Cause: string(flaw)}
	case room == noRoom || room == roomForReleases && op != call.Release:
		return &overloaded
	}
	return nil
}

// longestHold is how long a Reserve or an Ensure may wait for its stream's turn. A Release on another connection can go by it, and keeps its
// id dead for only a minute. The rest of that is for the request's own wait, and for its way to the edge.
const longestHold = call.DeadTime / 2

var heldTooLong = call.Answer{Outcome: call.Overloaded, Cause: "the edge is overloaded, and this request has waited too long in its stream; send it again if it is still wanted"}

func refusalIfLate(op call.Op, late bool) *call.Answer {
	if late && op.Creates() {
		return &heldTooLong
	}
	return nil
}

// pendingCall is a call or a batch that the node has yet to answer.
type pendingCall struct {
	service  *admission
	party    *party
	conn     *intake.Conn
	load     int64
	counter  *intake.Share // This is the party's count that includes load.
	mayWait  bool
	decides  bool // Background work makes way for it.
	precedes bool // So do other parties' backlogs.
	started  time.Time
	waited   bool // It was not decided at once, so its time says nothing of the edge's speed.

	texts    message.Texts
	halfFree atomic.Bool // See letGo.
}

// begin counts requests that are about to be submitted. It may take their waits away.
func (p *pendingCall) begin(requests []call.Request) {
	a := p.service
	p.load = callLoad
	for i := range requests {
		p.load += int64(max(1, len(requests[i].Parts)) + requests[i].Limit/pageShare + listedBytes(&requests[i])/operationBytes)
		p.mayWait = p.mayWait || requests[i].Wait > 0
	}
	if p.mayWait && !p.roomToWait() {
		p.party.waitsDropped.Warn("too many calls are waiting, so one was answered without its wait")
		p.mayWait = false
		for i := range requests {
			requests[i].Wait = 0
		}
	}
	p.counter = p.party.load
	p.counter.Add(p.load)
	p.decides = !isListing(requests[0].Op)
	if p.decides {
		a.background.beginDeciding()
		a.contest.note(p.party)
		p.precedes = p.load < callLoad+longBatch && a.isContested() && p.conn.BeginShortCall(p.party.Party)
		p.started = p.conn.Arrived()
	} else {
		p.started = time.Now() // Readers wait by design, and a watch asks only once for all of its pages.
	}
	p.conn.BeginWork()
}

// listedBytes is the memory that a request's lists take. That can be a hundred times a plain request's.
func listedBytes(r *call.Request) int {
	n := namesBytes(r.Links...) + namesBytes(r.PathLinks...)
	for i := range r.Options {
		o := &r.Options[i]
		n += namesBytes(o.Path, o.Group) + namesBytes(o.Links...)
	}
	for i := range r.Parts {
		n += listedBytes(&r.Parts[i])
	}
	return n
}

func namesBytes(names ...string) (n int) {
	const stringBytes = 16
	for _, name := range names {
		n += stringBytes + len(name)
	}
	return n
}

func (p *pendingCall) roomToWait() bool { return p.party.waitingLoad.Fits(p.load) }

// setAside counts the call among those that wait, and reports whether that is news.
func (p *pendingCall) setAside() bool {
	p.endPrecedence()
	if p.counter == p.party.waitingLoad || !p.roomToWait() {
		return false
	}
	p.counter.Add(-p.load)
	p.counter = p.party.waitingLoad
	p.counter.Add(p.load)
	return true
}

func (p *pendingCall) endPrecedence() {
	if p.precedes {
		p.precedes = false
		p.conn.EndShortCall(p.party.Party)
	}
}

// note counts one of the node's answers.
func (p *pendingCall) note(op call.Op, a *call.Answer) {
	p.service.answered(op, a)
	p.party.noteRoute(len(a.Reservation.Links))
	p.waited = p.waited || a.Waited || op == call.ListEvents && p.mayWait
}

// end follows the last answer.
func (p *pendingCall) end() {
	p.endPrecedence()
	p.counter.Add(-p.load)
	if p.decides {
		p.service.background.endDeciding()
	}
	p.conn.EndWork()
	if !p.waited {
		p.service.calls.Took(time.Since(p.started))
	}
}
