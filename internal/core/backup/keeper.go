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
package backup

import (
	"encoding/binary"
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
	format     = 1
	headerSize = 1 + 3*8 // A header is the format, and then the mark at which the frame ends.

	maxUnsaved  = 64 << 20               // This many bytes of one copy may wait for a slow disk.
	offerPeriod = 500 * time.Millisecond // A former backup offers its copy this often.
	chunkBytes  = 256 << 10
	loanTime    = 10 * time.Second // A copy stays in memory this long after its last Fetch.
)

// Keeper holds this node's copies of other edges' logs.
type Keeper struct {
	env     env.Env
	self    unit.NodeID
	plan    *plan.Plan
	copies  map[unit.NodeID]*stored
	lent    []*stored // These copies are in memory.
	offerAt unit.Mono
}

// stored is the copy of one edge's log.
type stored struct {
	log          disk.LogID
	end          unit.Mark
	synced       unit.Mark
	unsaved      []unsavedFrame
	unsavedBytes int
	owed         *wire.Attempt // This stream waits to hear that the whole copy is synced.

	reading bool
	loan    []disk.Frame // This is the copy in memory, while its edge fetches it.
	loanEnd unit.Mark
	loanDue unit.Mono
}

type unsavedFrame struct {
	end  unit.Mark
	size int
}

// NewKeeper returns a keeper of the backup logs found on disk.
func NewKeeper(self unit.NodeID, p *plan.Plan, e env.Env, logs map[disk.LogID]disk.Contents) (*Keeper, error) {
	k := &Keeper{env: e, self: self, plan: p, copies: map[unit.NodeID]*stored{}}
	for id, c := range logs {
		if id.Kind != disk.Backup || len(c.Frames) == 0 {
			continue
		}
		end, err := EndOf(c.Frames[len(c.Frames)-1])
		if err != nil {
			return nil, fmt.Errorf("backup of node %d: %w", id.N, err)
		}
		k.copies[unit.NodeID(id.N)] = &stored{log: id, end: end, synced: end}
	}
	return k, nil
}

// SetPlan adopts a plan. A copy that it no longer asks for is kept until its edge has new ones.
func (k *Keeper) SetPlan(p *plan.Plan) { k.plan, k.offerAt = p, 0 }

// Former lists the edges whose copies this node keeps although it is no longer their backup.
func (k *Keeper) Former() (owners []unit.NodeID) {
	for owner, s := range k.copies {
		if int(owner) < len(k.plan.Nodes) && !k.keeps(owner) && s.end != (unit.Mark{}) {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return owners
}

// Discard erases a former copy that its edge no longer needs.
func (k *Keeper) Discard(owner unit.NodeID, m *wire.Discard) {
	if s := k.copies[owner]; s != nil && !k.keeps(owner) && s.end == m.Has {
		k.erase(s)
	}
}

func (k *Keeper) erase(s *stored) { k.write(s, wire.Part{Frame: disk.Frame{Base: true, Trim: true}}) }

// Flush offers the former copies to their edges, frees the copies that nobody is fetching any more,
// and returns when to call it again.
func (k *Keeper) Flush(now unit.Mono) unit.Mono {
	k.endLoans(now)
	if now < k.offerAt {
		return k.offerAt
	}
	k.offerAt = unit.Never
	for _, owner := range k.Former() {
		if s := k.copies[owner]; k.plan.Nodes[owner].State == plan.Retired {
			k.erase(s)
		} else {
			k.env.Send(owner, &wire.FormerCopy{Has: s.end})
			k.offerAt = now.Add(offerPeriod)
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
	if len(m.Parts) > 0 && s.unsavedBytes > maxUnsaved {
		return
	}
	refused := m.Prev != s.end
	if !refused {
		for _, part := range m.Parts {
			part.Frame.Prompt = m.Sync
			k.write(s, part)
		}
	}
	if m.Sync && !refused && s.synced != s.end {
		s.owed = &m.Attempt
	}
	if refused || m.Confirm {
		k.env.Send(owner, &wire.Receipt{Attempt: m.Attempt, Has: s.end, Synced: s.synced, Refused: refused})
	}
}

func (k *Keeper) write(s *stored, p wire.Part) {
	data := append(make([]byte, 0, headerSize+len(p.Frame.Data)), format)
	for _, v := range []uint64{uint64(p.End.Incarnation), uint64(p.End.Run), uint64(p.End.Pos)} {
		data = binary.LittleEndian.AppendUint64(data, v)
	}
	p.Frame.Data = append(data, p.Frame.Data...)
	s.end, s.unsaved, s.unsavedBytes = p.End, append(s.unsaved, unsavedFrame{p.End, len(p.Frame.Data)}), s.unsavedBytes+len(p.Frame.Data)
	k.env.Write(s.log, p.Frame)
}

// EndOf returns the point in its edge's history at which a frame of a copy ends.
func EndOf(f disk.Frame) (unit.Mark, error) {
	if len(f.Data) < headerSize || f.Data[0] != format {
		return unit.Mark{}, fmt.Errorf("it is not of format %d", format)
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(f.Data[1+8*i:]) }
	return unit.Mark{Incarnation: unit.IncarnationID(word(0)), Run: unit.RunID(word(1)), Pos: unit.Position(word(2))}, nil
}

// Saved notes that frames of a copy are synced.
func (k *Keeper) Saved(log disk.LogID, frames int) {
	s := k.copies[unit.NodeID(log.N)]
	invariant.Check(frames <= len(s.unsaved), "only written frames are synced")
	for _, f := range s.unsaved[:frames] {
		s.synced, s.unsavedBytes = f.end, s.unsavedBytes-f.size
	}
	s.unsaved = s.unsaved[frames:]
	if s.owed != nil && len(s.unsaved) == 0 {
		k.env.Send(unit.NodeID(log.N), &wire.Receipt{Attempt: *s.owed, Has: s.end, Synced: s.synced})
		s.owed = nil
	}
}

// Lend answers an edge that wants its log back, reading it from disk first if need be.
func (k *Keeper) Lend(now unit.Mono, owner unit.NodeID, m *wire.Fetch) {
	s := k.copies[owner]
	switch {
	case s == nil:
		k.env.Send(owner, &wire.Chunk{Last: true})
	case slices.Contains(k.lent, s) && s.loanEnd == s.end:
		k.sendChunk(now, s, m.From)
	case !s.reading:
		s.reading = true
		k.env.Read(s.log)
	}
}

// Loaded takes a copy that Lend asked the disk for.
func (k *Keeper) Loaded(now unit.Mono, log disk.LogID, c disk.Contents) {
	s := k.copies[unit.NodeID(log.N)]
	s.reading, s.loan, s.loanEnd = false, nil, unit.Mark{}
	for _, f := range c.Frames {
		end, err := EndOf(f)
		if err != nil {
			c.Damaged = true
			break
		}
		f.Data = f.Data[headerSize:]
		s.loan, s.loanEnd = append(s.loan, f), end
	}
	if c.Damaged {
		s.loan, s.loanEnd = nil, unit.Mark{}
		k.erase(s)
	}
	if !slices.Contains(k.lent, s) {
		k.lent = append(k.lent, s)
	}
	k.sendChunk(now, s, 0)
}

func (k *Keeper) sendChunk(now unit.Mono, s *stored, from int) {
	if from < 0 || from > len(s.loan) {
		from = 0
	}
	to := from
	for size := 0; to < len(s.loan) && size < chunkBytes; to++ {
		size += len(s.loan[to].Data)
	}
	s.loanDue = now.Add(loanTime)
	k.env.Send(unit.NodeID(s.log.N), &wire.Chunk{Copy: s.loanEnd, From: from, Frames: s.loan[from:to], Last: to == len(s.loan)})
}

func (k *Keeper) endLoans(now unit.Mono) {
	k.lent = slices.DeleteFunc(k.lent, func(s *stored) bool {
		if now < s.loanDue {
			return false
		}
		s.loan = nil
		return true
	})
}
