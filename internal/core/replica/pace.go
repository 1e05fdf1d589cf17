package replica

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A new leader hears from every edge about every link, and deals each link afresh. For a large steward that fills a core for
// seconds, during which the node's heartbeats are late, and it is late to hear of its syncs.
//
// The invariant is that this work is no reason for another change of leader:
//  1. A sync says nothing of the disk if the node had a backlog of work meanwhile.
//  2. A leader leaves a slow disk only once that has cost as much time as the takeovers would.
//  3. A member that has left one wins the lead back later each time.
//  4. The longer a takeover may last, the longer followers wait for a heartbeat, and far longer while the leader says that it is strained.
//  5. A strained leader waits as long for their answers, and a strained member is not handed the lead for its seat.
//
// Nor is a change of a large plan, which the Arbiter commits whole. Its members copy it in one step, and their other messages queue behind it:
//  6. Followers wait at least as long as that takes, within the same bound.
//  7. A sync says nothing of the disk for a while after a large frame, since the plan's log and a checkpoint write as much again.

const (
	// No commit is quicker than the leader's own sync. A disk is slow beside another if it takes
	// slowFactor times as long, and long enough to matter beside a round trip.
	slowSync   = 10 * time.Millisecond
	slowFactor = 4
	// One sync that takes this long has cost more than a small steward's handover does.
	stuckSync = 50 * time.Millisecond

	takeoverPerShare = 25 * time.Microsecond  // A takeover needs this much of a core for each edge on each link.
	orderPerItem     = time.Microsecond       // Ordering a plan delays a heartbeat this much for each path and link in it.
	mostForbearance  = 450 * time.Millisecond // Refills must resume within a second of a leader's vanishing.
	longestStrain    = 5 * time.Second        // Unless it vanishes in the middle of a large takeover.
	longestRemorse   = 5 * time.Minute

	largeFrame = 4 << 20 // A good disk takes over stuckSync for a few times this.
	floodLasts = 3 * time.Second
)

// takeovers estimates how long each of a plan's stewards keeps a new leader busy.
func takeovers(p *plan.Plan) []time.Duration {
	all := make([]time.Duration, len(p.Stewards))
	for i := range p.Links {
		if link := &p.Links[i]; len(link.Sharers) > 0 {
			all[link.Steward] += time.Duration(len(link.Sharers)) * takeoverPerShare
		}
	}
	return all
}

// orderTime estimates how long a change of a plan holds up the heartbeats of the Arbiter's members.
func orderTime(p *plan.Plan) time.Duration {
	items := len(p.Links)
	for i := range p.Nodes {
		items += len(p.Nodes[i].Paths)
	}
	return time.Duration(items) * orderPerItem
}

// forbearance is how much later than usual a live member's message may be. Its node may be taking over any steward, or ordering a plan.
func (h *Host) forbearance(strained bool) time.Duration {
	usual := min(max(h.longestTakeover/2, h.orderTime), mostForbearance)
	if strained { // It may have only a small part of a core.
		return max(usual, min(3*h.longestTakeover, longestStrain))
	}
	return usual
}

// strained reports whether this node has lately had a backlog, or has just been given the cause of one.
func (h *Host) strained() bool { return h.now < h.strainedUntil }

func (h *Host) noteStrain() { h.strainedUntil = h.now.Add(h.forbearance(true)) }

// NoteBacklog says that the node has ended a step with work left to do.
func (h *Host) NoteBacklog() {
	h.backlogAt = max(h.backlogAt, h.now)
	h.noteStrain()
}

// noteFlood follows the writing of a large frame.
func (h *Host) noteFlood() {
	h.backlogAt = h.now.Add(floodLasts)
	h.noteStrain()
}

// priceOfLeaving is the work that others would have if this node handed over all that it leads.
func (h *Host) priceOfLeaving() (price time.Duration) {
	for _, g := range h.groups {
		if g.state == Leading {
			price += h.takeovers[g.ID()]
		}
	}
	return price
}

// syncTimes is how long a log's last few syncs took. One that is a little slow says little of a disk.
type syncTimes struct {
	last    [3]time.Duration
	slowFor time.Duration // The syncs since the last quick one add up to this.
}

func (t *syncTimes) add(d time.Duration) {
	t.last = [...]time.Duration{d, t.last[0], t.last[1]}
	if t.slowFor += d; d <= slowSync {
		t.slowFor = 0
	}
}

func (t *syncTimes) best() time.Duration  { return slices.Min(t.last[:]) }
func (t *syncTimes) worst() time.Duration { return slices.Max(t.last[:]) }

func slower(a, b time.Duration) bool { return a > slowSync && a > slowFactor*b }

// timesSync reports whether a sync is under way that shows how quick the disk is.
func (s *slot) timesSync() bool { return s.saved < s.written && s.host.backlogAt < s.waitingSince }

// syncing is how long such a sync has taken so far.
func (s *slot) syncing() time.Duration {
	if !s.timesSync() {
		return 0
	}
	return s.host.now.Sub(s.waitingSince)
}

// stuckAt is when it will have taken too long.
func (s *slot) stuckAt() unit.Mono {
	if !s.timesSync() {
		return unit.Never
	}
	return s.waitingSince.Add(stuckSync)
}

// slowestSync also counts the one that is under way.
func (s *slot) slowestSync() time.Duration { return max(s.syncs.worst(), s.syncing()) }

// remorse is what a member remembers of leaving the lead for its disk's sake. A disk may be slow only under a leader's load.
type remorse struct {
	sync  time.Duration
	lasts time.Duration
	until unit.Mono
}

// begin lasts twice as long as the last time, unless that was long ago.
func (r *remorse) begin(now unit.Mono, sync time.Duration) {
	if now.Sub(r.until) > longestRemorse {
		r.lasts = 0
	}
	if now >= r.until {
		r.lasts = min(max(2*r.lasts, minTenure), longestRemorse)
	}
	r.sync, r.until = sync, now.Add(r.lasts)
}

// admittedSync is how slow this member tells a leader that its disk is.
func (s *slot) admittedSync() time.Duration {
	if s.host.now < s.remorse.until {
		return max(s.slowestSync(), s.remorse.sync)
	}
	return s.slowestSync()
}
