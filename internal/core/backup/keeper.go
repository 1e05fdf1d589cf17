// Package backup copies an edge's log to other nodes, off the answer path. A Shipper sends
// the log, a Keeper stores other edges' logs without reading them, and a Fetcher gets one back.
//
// Recovery rests on three invariants:
//
//  1. A copy has no gap after its last base, because a Keeper takes frames only where its copy ends.
//  2. A copy is never written over until its edge has said that it needs nothing from it, and never
//     erased until its edge has whole copies elsewhere.
//  3. A backup hears of a run only once that run is vouched for, or continues what the backup already
//     holds. Otherwise it would later seem to be a witness for a disk that was old.
//
// Whether a copy is whole is stored with it and given in its receipts. No edge goes by what it has sent.
package backup

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/invariant"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	maxUnsaved = 24 << 20 // This many bytes of all copies together may wait for a slow disk.

	// OfferPeriod is how often a former backup offers its copy.
	OfferPeriod = 500 * time.Millisecond
)

// Keeper holds this node's copies of other edges' logs.
type Keeper struct {
	env      env.Env
	self     unit.NodeID
	plan     *plan.Plan
	copies   map[unit.NodeID]*stored
	lent     []*stored // These copies are being fetched.
	offerAt  unit.Mono
	rereadAt unit.Mono
	space    func(disk.LogID) disk.Space
	now      unit.Mono // It is the time of the last Flush.
}

// stored is the copy of one edge's log.
type stored struct {
	extent
	lending
	log          disk.LogID
	synced       extent
	unsaved      []unsavedFrame
	unsavedBytes int
	owed         *wire.Attempt // This stream waits to hear that the whole copy is synced.
	runsUntil    unit.Mono     // Its edge counts as running, with a log of its own that has all of this, until then.
	called       bool          // Its edge has been asked whether it still runs.
	starvedAt    unit.Mono     // From then on it counts as stopped for want of room. It is zero while it has some.

	unread, rereading bool // The disk has yet to give the copy's end, and has been asked again.
}

type unsavedFrame struct {
	extent
	size int
}

// NewKeeper returns a keeper of the backup logs found on disk.
func NewKeeper(self unit.NodeID, p *plan.Plan, e env.Env, logs map[disk.LogID]disk.Contents) (*Keeper, error) {
	k := &Keeper{env: e, self: self, plan: p, copies: map[unit.NodeID]*stored{}}
	for id, c := range logs {
		if id.Kind != disk.Backup || len(c.Frames) == 0 && !c.Unread {
			continue
		}
		x, err := lastExtent(c)
		if err != nil {
			return nil, fmt.Errorf("backup of node %d: %w", id.N, err)
		}
		k.copies[unit.NodeID(id.N)] = &stored{log: id, extent: x, synced: x, unread: c.Unread}
		if c.Unread {
			e.Note("the disk fails to read a copy of another edge's log; it is kept and tried again until that edge can do without it", "edge", id.N)
		}
	}
	return k, nil
}

// SetPlan adopts a plan. A copy that it no longer asks for is kept until its edge has new ones.
func (k *Keeper) SetPlan(p *plan.Plan) { k.plan, k.offerAt = p, 0 }

// Former lists the edges whose copies this node keeps although it is no longer their backup.
func (k *Keeper) Former() (owners []unit.NodeID) {
	for owner, s := range k.copies {
		if int(owner) < len(k.plan.Nodes) && !k.keeps(owner) && (s.unread || s.end != unit.Mark{}) {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return owners
}

// Discard erases a former, unreadable or stopped copy that its edge no longer needs.
func (k *Keeper) Discard(owner unit.NodeID, m *wire.Discard) {
	if s := k.copies[owner]; s != nil && (s.unread || !k.keeps(owner) || k.mayRestart(s)) && s.end == m.Has {
		k.erase(s)
	}
}

func (k *Keeper) erase(s *stored) {
	s.unread, s.synced.whole = false, false // The erasure is as good as synced, so no edge may count on what comes before it.
	s.starvedAt = 0
	for i := range s.unsaved {
		s.unsaved[i].whole = false
	}
	k.write(s, extent{}, disk.Frame{Base: true, Trim: true})
}

// Flush offers the former copies to their edges, frees the copies that nobody is fetching any more,
// and returns when to call it again.
func (k *Keeper) Flush(now unit.Mono) unit.Mono {
	k.now = now
	k.endLoans(now)
	return min(k.offer(now), k.reread(now))
}

func (k *Keeper) offer(now unit.Mono) unit.Mono {
	if now < k.offerAt {
		return k.offerAt
	}
	k.offerAt = unit.Never
	for _, owner := range k.Former() {
		if s := k.copies[owner]; k.plan.Nodes[owner].State == plan.Retired {
			k.erase(s)
		} else if !s.unread {
			k.env.Send(owner, &wire.FormerCopy{Has: s.end, Plan: k.plan.Rank()})
			k.offerAt = now.Add(OfferPeriod)
		}
	}
	return k.offerAt
}

func (k *Keeper) keeps(owner unit.NodeID) bool {
	return int(owner) < len(k.plan.Nodes) && slices.Contains(k.plan.Nodes[owner].Backups, k.self)
}

// Store takes frames from their edge.
func (k *Keeper) Store(owner unit.NodeID, m *wire.Ship) {
	if !k.keeps(owner) {
		return
	}
	s := k.copies[owner]
	if s == nil {
		s = &stored{log: disk.LogID{Kind: disk.Backup, N: uint32(owner)}}
		k.copies[owner] = s
	}
	if s.unread {
		return
	}
	refused := m.Prev != s.end || len(m.Parts) > 0 && k.full(s)
	if !refused {
		whole := s.whole && !m.Gap
		for _, part := range m.Parts {
			// A whole copy is as good untrimmed, so a fetch of it goes on, and the next trim frees the space.
			if whole && s.loan.holds(k.now) {
				part.Frame.Trim = false
			}
			whole = whole || part.Frame.Trim
			part.Frame.Prompt = m.Sync || k.halfFills(s, part.Frame)
			k.write(s, extent{part.End, whole}, part.Frame)
		}
	}
	s.noteOwner(k.now, m)
	if m.Sync && !refused && s.synced != s.extent {
		s.owed = &m.Attempt
	}
	if refused || m.Confirm {
		r := k.receipt(s, m.Attempt)
		r.SentAt, r.Refused = m.SentAt, refused
		k.tellAllowance(owner, s)
		k.env.Send(owner, r)
		k.askForRoom(owner, s)
	}
}

func (k *Keeper) full(s *stored) bool {
	return s.unsavedBytes > maxUnsaved/len(k.copies) || s.starved(k.now)
}

// halfFills reports whether a frame takes a copy past half of what may wait for the disk. Its stream would soon stop for a lazy sync.
func (k *Keeper) halfFills(s *stored, f disk.Frame) bool {
	left := maxUnsaved/len(k.copies)/2 - s.unsavedBytes
	return left >= 0 && left < headerSize+len(f.Data)
}

func (k *Keeper) receipt(s *stored, a wire.Attempt) *wire.Receipt {
	return &wire.Receipt{Attempt: a, Has: s.end, Whole: s.whole, Synced: s.synced.end, SyncedWhole: s.synced.whole, Full: k.full(s)}
}

func (k *Keeper) write(s *stored, x extent, f disk.Frame) {
	if f.Trim {
		s.loan = nil
	}
	f.Data = x.wrap(f.Data)
	s.extent, s.unsaved, s.unsavedBytes = x, append(s.unsaved, unsavedFrame{x, len(f.Data)}), s.unsavedBytes+len(f.Data)
	k.env.Write(s.log, f)
}

// Saved notes that frames of a copy are synced.
func (k *Keeper) Saved(log disk.LogID, frames int) {
	s := k.copies[unit.NodeID(log.N)]
	invariant.Check(frames <= len(s.unsaved), "only written frames are synced")
	for _, f := range s.unsaved[:frames] {
		s.synced, s.unsavedBytes = f.extent, s.unsavedBytes-f.size
	}
	s.unsaved, s.starvedAt = s.unsaved[frames:], 0
	if s.owed != nil && len(s.unsaved) == 0 {
		k.env.Send(unit.NodeID(log.N), k.receipt(s, *s.owed))
		s.owed = nil
	}
}
