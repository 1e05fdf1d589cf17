package events

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

const (
	// Events go into a volume once so many wait, or a quarter of what memory holds. So they are
	// on the disk and with the backups long before they leave the history, and with it the log.
	mostWaiting = 1 << 14
	// A volume that is smaller than this part of a full one is written again with the next events, so renewals cannot multiply the volumes.
	smallPart = 8

	// Once events that no volume has fill so much of what memory holds, work that can wait does, and then the callers. Work that
	// went on to the callers' limit would have them wait for every volume. See journal/slices.md.
	workEighths, callerEighths = 3, 4

	// Nothing waits for a disk that has saved no volume for this long, since it may be failing, nor longer for the standby of one that is full.
	longestHold = time.Second
	// A volume that has no room tries again so often.
	roomPeriod = time.Second

	// While events keep coming, so many are packed for each new one. Otherwise a volume's whole cost would fall on the requests
	// of a few milliseconds. After a lull the rest are packed as fast as the pacer allows. See journal/hot-edge-storage.md.
	packingPace = 2
	lull        = 10 * time.Millisecond

	// The drafts keep their tools for so long after the last event was packed.
	toolsKeptFor = 5 * time.Second
)

// Archive is all the events that an edge keeps: the history, and before that the volumes on its shelf, which lack the renewals.
type Archive struct {
	history *History
	shelf   *shelf.Shelf
	log     *commitlog.Log
	pacer   *work.Pacer

	frames []frameEnd // These are not yet synced.
	synced uint64     // The log has synced the events before this one. A crash may give the others' numbers again.

	whole    draft
	abridged draft  // It is filled beside the other, while that has flooders.
	goal     uint64 // The drafts are being filled up to this event. It is zero while too few wait.
	credit   int    // So many more may be packed before the lull.
	lullAt   unit.Mono
	packedAt unit.Mono
	floods   floods
	saving   []unsaved
	fullAt   unit.Mono // The drafts have had no room since then. It is Never while they have.
	squeezed bool      // Volumes have given way since reshelve last went back.
	searched int       // The shelf had so many volumes when it was last searched for forgotten streams.
}

// unsaved is a volume that has been put on the shelf, and waits for the disk.
type unsaved struct {
	wire.Volume
	news uint64 // No earlier volume has its events from this one on.
}

// frameEnd says that the log has the events before next, once it is synced up to a frame.
type frameEnd struct {
	frame unit.Position
	next  uint64
}

// OpenArchive goes on from the last of the history's events that a volume has.
func OpenArchive(h *History, s *shelf.Shelf, log *commitlog.Log, pacer *work.Pacer) *Archive {
	a := &Archive{history: h, shelf: s, log: log, pacer: pacer, synced: h.Next, fullAt: unit.Never, floods: floods{backlog: map[unit.Tenant]*int{}}}
	a.recallStreams()
	next := a.firstUnshelved()
	a.whole.Next = next
	a.begin("")
	h.release(next)
	s.SetLogged(h.logged())
	s.SetKeptFrom(a.keptFrom)
	a.shelveOldStreams()
	if a.keptFrom() > 1 {
		s.Expect()
	}
	return a
}

func (a *Archive) firstUnshelved() uint64 {
	next := a.history.First
	for _, v := range a.shelf.Own() {
		if a.covers(&v, next) && (!v.Surplus() || a.hasAbridgement(v.Next-1)) {
			next = a.provenEnd(&v, next)
		}
	}
	return next
}

func (a *Archive) hasAbridgement(number uint64) bool {
	return slices.ContainsFunc(a.shelf.Own(), func(v wire.Volume) bool { return v.Abridged && a.covers(&v, number) })
}

// reshelve goes back for the events that memory alone still has, once a disk that made their volumes give way has room again.
func (a *Archive) reshelve() {
	h, short := a.history, a.shelf.Squeezed()
	if a.squeezed = a.squeezed || short; !a.squeezed || short || a.shelf.Spare() < h.Records || a.goal != 0 || a.shelf.Restoring() {
		return
	}
	a.squeezed = false
	if next := a.firstUnshelved(); next < a.whole.unshelved() {
		h.Shelve(a.whole.Next)
		a.whole.Next = next
		a.begin("")
	}
}

// begin starts new drafts where the last ones end.
func (a *Archive) begin(flooders wire.TenantList) {
	first := a.whole.Next
	v := wire.Volume{Stream: a.history.Cursor(first).Stream, First: first, Next: first, Packed: true, Flooders: flooders}
	a.whole, a.goal = draft{Volume: v}, 0
	v.Abridged = true
	a.abridged = draft{Volume: v}
}

// Flush puts events into volumes, and returns when to call it again.
func (a *Archive) Flush(now unit.Mono) unit.Mono {
	h := a.history
	a.followLog(now)
	a.reshelve()
	wake := a.pack(now)
	a.saving = slices.DeleteFunc(a.saving, func(u unsaved) bool { return !a.shelf.Saving(u.Volume) })
	shelved := a.whole.unshelved()
	if len(a.saving) > 0 {
		shelved = a.saving[0].news
	}
	h.release(shelved)
	a.shelf.SetLogged(h.logged())

	lacksRoom := a.lacksRoom()
	if lacksRoom {
		a.fullAt = min(a.fullAt, now)
		a.finish(&a.whole)
		a.shelf.Entrust(a.forPeers(), a.whole.data)
	}
	h.unshelvable = now >= a.patienceEnd()
	h.HoldsLog = a.behind(now, a.synced, callerEighths)
	switch {
	case lacksRoom && h.unshelvable:
		return now.Add(roomPeriod)
	case lacksRoom, a.Behind(now):
		return min(wake, a.patienceEnd())
	}
	return wake
}

// pack gives the drafts a turn, and returns when they want another although no event comes.
func (a *Archive) pack(now unit.Mono) unit.Mono {
	hurried := now >= a.lullAt || a.whole.unshelved() < a.history.wanted || a.Behind(now)
	for turn := a.pacer.Turn(); a.hasWork(); a.credit = max(a.credit-1, 0) {
		if !hurried && a.credit == 0 && !a.filled() {
			return a.lullAt
		}
		if !turn.Lasts() {
			return unit.Never
		}
		a.step(now)
		a.packedAt = now
	}
	if a.credit = 0; a.goal == 0 && now.Sub(a.packedAt) >= toolsKeptFor {
		a.whole.tools, a.abridged.tools = tools{}, tools{}
	}
	return unit.Never
}

func (a *Archive) followLog(now unit.Mono) {
	latest := frameEnd{a.log.Latest(), a.history.Next}
	if last := len(a.frames) - 1; last >= 0 && a.frames[last].frame == latest.frame {
		a.frames[last] = latest
	} else {
		a.frames = append(a.frames, latest)
	}
	for len(a.frames) > 0 && a.frames[0].frame <= a.log.Synced() {
		if next := a.frames[0].next; next > a.synced {
			a.credit, a.lullAt = a.credit+packingPace*int(next-a.synced), now.Add(lull)
		}
		a.synced = a.frames[0].next
		a.frames = slices.Delete(a.frames, 0, 1)
	}
}

// Behind reports whether events that can wait should, lest they come faster than the disk takes volumes.
func (a *Archive) Behind(now unit.Mono) bool { return a.behind(now, a.history.Next, workEighths) }

// behind reports whether, of the events before one, so many eighths of what memory holds are in no synced volume.
func (a *Archive) behind(now unit.Mono, next uint64, eighths int) bool {
	h := a.history
	return h.fill(h.shelved, next, call.KeptEvents/8*uint64(eighths), h.Room/8*eighths) && now < a.patienceEnd()
}

func (a *Archive) patienceEnd() unit.Mono {
	if a.lacksRoom() {
		return min(a.fullAt.Add(longestHold), a.shelf.TakenBy())
	}
	return a.shelf.StuckSince().Add(longestHold)
}

func (a *Archive) hasWork() bool {
	if h := a.history; a.goal == 0 {
		return !a.shelf.Busy() && (a.whole.Next < min(h.wanted, a.synced) || h.fill(a.whole.Next, a.synced, mostWaiting, h.Room/4))
	}
	return !a.lacksRoom()
}

// filled reports whether the drafts are ready for the shelf.
func (a *Archive) filled() bool {
	return a.goal != 0 && (a.whole.Next == a.goal || len(a.whole.data) >= volumeBytes)
}

// lacksRoom reports whether they must stay in memory, until the disk has room for the smaller, or a peer has their events.
func (a *Archive) lacksRoom() bool {
	return a.filled() && !a.fitsDisk() && !a.shelf.BackedUp(a.forPeers())
}

// forPeers is the whole draft as they are offered it. They get no abridgement, so it must not pass for surplus.
func (a *Archive) forPeers() wire.Volume {
	v := a.whole.Volume
	v.Flooders = ""
	return v
}

func (a *Archive) fitsDisk() bool {
	d := &a.whole
	if d.Flooders != "" {
		d = &a.abridged
	}
	return a.shelf.HasRoom(d.Volume, d.size()+blockOverhead)
}

// step does a small piece of the work.
func (a *Archive) step(now unit.Mono) {
	switch h := a.history; {
	case a.filled():
		a.shelve()
	case a.whole.Next < h.First: // The disk has saved no volume for so long that memory has run out.
		a.whole.Next = h.First
		a.begin("")
	case a.goal == 0:
		a.aim(now)
	default:
		a.take()
	}
}

// aim readies the drafts for the events that wait.
func (a *Archive) aim(now unit.Mono) {
	h := a.history
	room := a.shelf.Room()
	burst := max(room/burstPart, 2*min(volumeBytes, h.Room/4)) // It looks only once for each volume.
	if own := a.shelf.Own(); a.floods.judgedAt == 0 && len(own) > 0 {
		newest := own[len(own)-1]
		next, _, _, _ := h.at(a.whole.Next)
		a.floods.recall(newest.Flooders, now.Add(-max(next.at.Sub(newest.At), 0)), burst)
	}
	flooders := a.floods.judge(now, room, burst)
	if h.entrusting {
		flooders = ""
	}
	if d := &a.whole; flooders != d.Flooders || !d.Packed || h.Cursor(d.Next).Stream != d.Stream {
		a.begin(flooders)
	}
	a.goal = min(h.EndOf(a.whole.Stream), a.synced)
	a.whole.open(min(volumeBytes+volumeBytes/32, h.Room))
	if flooders != "" {
		a.abridged.open(0)
	}
}

// take lets the drafts stand for the next event too.
func (a *Archive) take() {
	v, names, text, entry := a.history.at(a.whole.Next)
	before := a.whole.size()
	a.pacer.Spend(a.whole.take(v, names, text, &entry, !v.renewal))
	tenant := book.TenantOf(text, &entry)
	if len(a.shelf.Plan().Tenants) > 0 {
		a.floods.count(tenant, a.whole.size()-before)
	}
	if flooders := a.whole.Flooders; flooders != "" {
		a.pacer.Spend(a.abridged.take(v, names, text, &entry, !v.renewal && !flooders.Has(string(tenant))))
	}
}

func (a *Archive) shelve() {
	if a.history.entrusting = !a.fitsDisk(); a.history.entrusting {
		a.whole.Volume = a.forPeers()
	}
	a.put(&a.whole)
	if a.whole.Flooders != "" {
		a.put(&a.abridged)
	}
	a.goal, a.fullAt = 0, unit.Never
}

func (a *Archive) finish(d *draft) {
	d.endBlock()
	d.Follows = a.priorTo(d.First)
}

func (a *Archive) put(d *draft) {
	a.finish(d)
	a.pacer.Spend(work.Cost(len(d.data)/100) * work.Glance)
	a.saving = append(a.saving, unsaved{d.Volume, d.unshelved()})
	a.shelf.Put(d.Volume, d.data)
	d.close(len(d.data) < min(volumeBytes, a.history.Room)/smallPart)
}
