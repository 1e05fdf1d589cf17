package edge

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file keeps a run that already serves from answering by its book what a copy that is on its way may contradict.
// A renewal makes a restored reservation an ordinary one, which no release in that copy could end any more.

// offerLasts is how long a backup's word of its copy counts while no fetch has begun. It repeats that twice a second.
const offerLasts = 2 * time.Second

var copyComing = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is reading a backup's copy of its log, which holds more than it has restored"}

// offeredCopy is a node's last word of a copy that the edge wants.
type offeredCopy struct {
	end    unit.Mark
	at     unit.Mono
	stalls bool // A fetch of it has been given up, and none has got anything since.
}

// behind reports whether a backup that answers holds more than the book. One that is away or cannot read holds up nothing.
func (r *restorer) behind() bool {
	if in := r.intake; in != nil && in.savedAt == 0 {
		return true
	}
	if r.mayHaveBeenBehind() {
		return true
	}
	for node, o := range r.offered {
		now, f := r.clock.Mono().Add(-r.pause()), r.fetcher(node)
		if !o.stalls && r.wants(node, o.end) && (f == nil && now.Sub(o.at) < offerLasts || f != nil && r.coming(now, f)) {
			return true
		}
	}
	return false
}

// pause returns how long the process has just been paused for, or zero. It could hear no backup meanwhile.
func (r *restorer) pause() time.Duration {
	if gap := r.clock.Mono().Sub(r.wokeAt); r.wokeAt != 0 && gap > longestIdle {
		return gap
	}
	return 0
}

// discountPause is called in each step. It leaves a pause out of the backups' silences, and returns it.
func (r *restorer) discountPause(now unit.Mono) time.Duration {
	pause := r.pause()
	if r.wokeAt = now; pause == 0 {
		return 0
	}
	for _, f := range r.fetchers {
		f.Discount(now, pause)
	}
	for node, o := range r.offered {
		o.at = min(now, o.at.Add(pause))
		r.offered[node] = o
	}
	return pause
}

// mayHaveBeenBehind reports whether a process that has just resumed its run has yet to hear from a backup that the last one had not read.
func (r *restorer) mayHaveBeenBehind() bool {
	unheard := func(node unit.NodeID) bool { _, heard := r.offered[node]; return !heard }
	return r.machine.Resumed(offerLasts) && r.machine.Doubtful() && slices.ContainsFunc(r.unread(), unheard)
}

func (r *restorer) noteStall(node unit.NodeID, stalls bool) {
	if o, found := r.offered[node]; found {
		o.stalls = stalls
		r.offered[node] = o
	}
}

// restsOnEarlierRuns reports whether the answer to a request depends on what earlier incarnations did.
// A release stands whatever they did, and a new id is decided as in any doubt.
func (e *Edge) restsOnEarlierRuns(r *call.Request) bool {
	if r.Op == call.List || r.Op == call.ListEvents || r.Op == call.Release {
		return r.Op == call.List
	}
	k := book.KeyOf(r.ID)
	switch entry, state := e.book.Find(k); {
	case state == book.Live:
		return entry.Restored
	case state == book.Dead, e.endedHere(k):
		return false
	}
	return r.Op != call.Reserve || r.Revision != 0 || e.lapsed(k)
}
