package replay

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

const (
	// Standing reservations are placed in batches, a tick apart, at this rate or within placeTime.
	placeTick = 5 * time.Millisecond
	placeRate = 100_000 // a second
	placeTime = 5 * time.Second
	// A standing reservation is tried for this long, plus ten refills.
	placePatience = 2 * time.Second

	// Releases wait in slots of this length, which keeps millions of them out of the event queue.
	releaseSlot = 20 * time.Millisecond
	retryPause  = 100 * time.Millisecond
	readBatch   = 256
	readTries   = 20

	idBase = 32 // a request's id is its index, written in this base
)

// clients is the state of all the clients. A request goes by its index in the record.
type clients struct {
	waiting   []call.Op // what each request has sent and not had answered, or zero
	placing   int       // standing requests still being tried
	releases  [][]uint32
	nextSlot  int
	owed      []uint32   // releases for edges that are down
	batches   [][]uint32 // by edge
	request   call.Request
	renewing  map[uint32]bool // those whose Extend has not been answered
	followers []follower      // by edge; nil unless a fibre is cut
	refusals  *judge.Refusals

	halfCalled map[uint32]unit.NodeID // by request, if its edge has a standby

	unread    []uint32
	readsSent time.Duration // when this round of reads began
	lastTry   bool
}

func ticket(i uint32, op call.Op) call.Ticket { return call.Ticket(i)<<8 | call.Ticket(op) }

func (p *player) add(row workload.Row) uint32 {
	p.rec.Requests, p.waiting = append(p.rec.Requests, p.rec.Network.Request(row)), append(p.waiting, 0)
	if n := len(p.waiting); p.options.Progress != nil && n%(1<<14) == 0 {
		p.options.Progress(n)
	}
	return uint32(len(p.waiting) - 1)
}

// submit must be called within a step of m.
func (p *player) submit(m *world.Machine, i uint32, op call.Op) {
	switch id := strconv.FormatUint(uint64(i), idBase); op {
	case call.Reserve:
		p.request = p.rec.Reserve(i, id)
		if p.request.Op == call.Reserve {
			p.request.Made = p.Time()
		}
	case call.Ensure:
		p.request = p.rec.Raise(i, id)
	case call.Extend:
		p.request = call.Request{Op: op, ID: id, TTL: p.rec.Requests[i].TTL}
	default:
		p.request = call.Request{Op: op, ID: id}
	}
	m.Process.Submit(ticket(i, op), &p.request)
}

func (p *player) send(i uint32, op call.Op) {
	m := p.route(i)
	p.waiting[i] = op
	if !m.Up() {
		p.abandon(i)
		return
	}
	m.Ask(func() { p.submit(m, i, op) })
}

// abandon gives up on an answer from a process that is gone.
func (p *player) abandon(i uint32) {
	op := p.waiting[i]
	p.waiting[i] = 0
	switch op {
	case call.Reserve:
		p.rec.Requests[i].Answer(p.now(), record.Reply{})
		p.planRelease(i)
	case call.Release:
		p.owed = append(p.owed, i)
	}
}

func (p *player) reserve(i uint32) {
	p.rec.Requests[i].Send(p.now())
	p.send(i, call.Reserve)
}

func (p *player) release(i uint32) {
	r := &p.rec.Requests[i]
	r.ReleaseSent = min(r.ReleaseSent, p.now())
	p.send(i, call.Release)
}

func (p *player) answered(t call.Ticket, a *call.Answer) {
	i, op := uint32(t>>8), call.Op(t)
	if op == call.ListEvents {
		p.heard(unit.NodeID(i), a)
		return
	}
	if op == call.Hint { // Its request is not in the record yet.
		return
	}
	r := &p.rec.Requests[i]
	switch op {
	case call.Ensure:
		p.rec.NoteRaise(i, p.now(), p.rec.Reply(r, a))
	case call.Extend:
		p.renewed(i, p.rec.Reply(r, a))
	case call.Reserve:
		p.waiting[i] = 0
		p.reserved(i, r, a)
	case call.Release:
		if p.waiting[i] = 0; a.Outcome == call.OK {
			r.ReleaseAcked = p.now()
		} else {
			p.After(retryPause, func() { p.release(i) })
		}
	case call.Get:
		p.read(i, a)
	}
}

func (p *player) reserved(i uint32, r *record.Request, a *call.Answer) {
	if a.Waited && !r.Retried {
		p.rec.Parts[0].Waited++
	}
	r.Answer(p.now(), p.rec.Reply(r, a))
	p.refusals.Add(r)
	switch {
	case !r.Standing() && r.WantsRetry(p.options.Retries):
		p.After(p.rec.RetryDelay(a.RetryAfter), func() { p.reserve(i) })
	case !r.Standing():
		p.afterLastAnswer(i)
	case a.Outcome == call.OK || p.now()-r.Sent > placePatience+10*p.options.Refill:
		p.placing--
	case a.Reason == call.QuotaOnItsWay:
		p.After(max(a.RetryAfter, placeTick), func() { p.batch(i) })
	default:
		p.After(max(a.RetryAfter, 2*retryPause), func() { p.batch(i) })
	}
}

func (p *player) afterLastAnswer(i uint32) {
	if p.rec.WantsRaise(i, p.now()) {
		p.After(0, func() { p.raise(i) })
	}
	p.planRelease(i)
	p.planRenewal(i, p.rec.FirstRenewal(i))
}

func (p *player) planRelease(i uint32) {
	switch due := p.rec.Requests[i].ReleaseDue(p.now(), p.options.Retries); {
	case due > max(p.rec.Duration, p.now()):
	case int(due/releaseSlot) < p.nextSlot || due > p.rec.Duration:
		p.After(due-p.now(), func() { p.release(i) })
	default:
		p.releases[due/releaseSlot] = append(p.releases[due/releaseSlot], i)
	}
}

// sendReleases moves a slot's releases into the event queue as it begins.
func (p *player) sendReleases(slot int) {
	p.nextSlot = slot + 1
	for _, i := range p.releases[slot] {
		p.planRelease(i)
	}
	if p.releases[slot] = nil; p.nextSlot < len(p.releases) {
		p.After(releaseSlot, func() { p.sendReleases(slot + 1) })
	}
}

func (p *player) batch(i uint32) {
	edge := p.edgeOf(i)
	p.batches[edge] = append(p.batches[edge], i)
}

// sendBatches gives each running edge up to most of its batched requests in one step, and
// reports whether any are left.
func (p *player) sendBatches(op call.Op, most int) (left bool) {
	for edge, all := range p.batches {
		m, batch := p.leadingHalf(unit.NodeID(edge)), all[:min(most, len(all))]
		if len(batch) == 0 || !m.Running() {
			continue
		}
		p.batches[edge] = all[len(batch):]
		left = left || len(all) > most
		m.Ask(func() {
			for _, i := range batch {
				if op == call.Reserve {
					p.rec.Requests[i].Send(p.now())
				}
				p.submit(m, i, op)
			}
		})
	}
	return left
}

// placeStanding places the rows before zero, and returns the first row after them.
func (p *player) placeStanding(ctx context.Context, rows *workload.Rows, count int64) (workload.Row, bool) {
	p.batches = make([][]uint32, len(p.Machines))
	perTick := int(max(placeRate/int64(time.Second/placeTick), count/int64(placeTime/placeTick)))
	row, more := rows.Next()
	for ctx.Err() == nil && (more && row.Standing() || p.placing > 0) {
		for n := 0; n < perTick && more && row.Standing(); n++ {
			p.placing++
			p.batch(p.add(row))
			row, more = rows.Next()
		}
		p.sendBatches(call.Reserve, perTick)
		p.Run(placeTick)
	}
	p.Run(rest)
	return row, more
}

// readBack reads every request that was admitted, trying again where an edge gives an error.
func (p *player) readBack() {
	for i := range p.rec.Requests {
		if p.rec.Requests[i].Admitted != record.Never {
			p.unread = append(p.unread, uint32(i))
		}
	}
	p.rec.Reads = make([]record.Read, 0, len(p.unread))
	for try := 0; len(p.unread) > 0; try++ {
		for _, i := range p.unread {
			p.batch(i)
		}
		p.unread, p.readsSent, p.lastTry = p.unread[:0], p.now(), try == readTries
		for left := true; left; p.Run(time.Millisecond) {
			left = p.sendBatches(call.Get, readBatch)
		}
		p.Run(retryPause)
	}
}

func (p *player) read(i uint32, a *call.Answer) {
	if failed := a.Outcome == call.Unavailable || a.Outcome == call.NotLeader || a.Outcome == call.Overloaded; failed && !p.lastTry {
		p.unread = append(p.unread, i)
		return
	}
	p.rec.NoteRead(i, p.readsSent, p.now(), a)
}

// abandonEdges gives up on every answer that some edges owe.
func (p *player) abandonEdges(edges []unit.NodeID) {
	gone := make([]bool, len(p.Machines))
	for _, e := range edges {
		gone[e] = true
	}
	for i, op := range p.waiting {
		if op != 0 && gone[p.lastCalled(uint32(i))] {
			p.abandon(uint32(i))
		}
	}
	for _, i := range slices.Sorted(maps.Keys(p.renewing)) {
		if gone[p.lastCalled(i)] {
			p.renewed(i, record.Reply{})
		}
	}
	for e := range p.followers {
		p.followers[e].asking = p.followers[e].asking && !gone[p.followers[e].asked]
	}
	for _, e := range edges {
		if other, paired := p.plan.Partner(e); paired {
			p.After(retryPause, func() { p.follow(p.Machines[other]) })
		}
	}
}

// resendReleases tries again the releases that found their edge down.
func (p *player) resendReleases() {
	owed := p.owed
	p.owed = nil
	for _, i := range owed {
		p.release(i)
	}
}
