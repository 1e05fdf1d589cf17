package recovery

import (
	"encoding/binary"
	"slices"

	"headroom/internal/core/disk"
)

// This file keeps the frames that leave the machine before they are synced. They lie in the boot mark until the disk
// has them, so a process that ends meanwhile leaves the next one the very log that other nodes may have seen.

// maxUnsynced bounds the bytes that the mark holds of them. A log that lacks any others is contradicted.
const maxUnsynced = 4 << 20

// An entry is the digest of the log before the frame, a byte of flags and the frame's data.
const (
	unsyncedHeader = 8 + 1

	unsyncedBase, unsyncedTrim = 1, 2
)

// slot numbers the entries from 1. A frame that has none has zero.
type slot uint32

func (s slot) key() disk.LogID { return disk.LogID{Kind: disk.Unsynced, N: uint32(s)} }

// Insist lets frames leave the machine before they are synced. From now on, a log that lacks the
// last frame written is contradicted, unless Complete can add what it lacks.
func (t *Trail) Insist(id disk.LogID) {
	k := t.track(id)
	k.strict = true
	t.carry(k)
	t.publish(id, k)
}

// carry puts the frames in flight into the mark.
func (t *Trail) carry(k *track) {
	for ; k.carried < len(k.points)-1; k.carried++ {
		before, p := k.points[k.carried].digest, &k.points[k.carried+1]
		if t.carriedBytes+len(p.frame.Data) > maxUnsynced {
			continue
		}
		var flags byte
		if p.frame.Base {
			flags |= unsyncedBase
		}
		if p.frame.Trim {
			flags |= unsyncedTrim
		}
		p.slot, t.carriedBytes = t.takeSlot(), t.carriedBytes+len(p.frame.Data)
		t.Remember(p.slot.key(), slices.Concat(binary.LittleEndian.AppendUint64(nil, before), []byte{flags}, p.frame.Data))
	}
}

func (t *Trail) takeSlot() (s slot) {
	if last := len(t.vacant) - 1; last >= 0 {
		s, t.vacant = t.vacant[last], t.vacant[:last]
		return s
	}
	t.slots++
	return t.slots
}

func (t *Trail) vacate(s slot) {
	t.vacant = append(t.vacant, s)
	t.Remember(s.key(), nil)
}

// release takes the frames of some points out of the mark, now that they are synced.
func (t *Trail) release(synced []point) {
	for i := range synced {
		p := &synced[i]
		if p.slot != 0 {
			t.carriedBytes -= len(p.frame.Data)
			t.vacate(p.slot)
		}
		p.frame, p.slot = disk.Frame{}, 0
	}
}

// Complete writes the frames that the last process let out and the disk did not keep, and returns them. They are in
// flight like any others, and Found then speaks of the log that ends in them. Nothing may have been written before.
func (t *Trail) Complete(id disk.LogID, marks map[disk.LogID][]byte) (frames []disk.Frame) {
	following := t.readUnsynced(marks)
	k := t.track(id)
	points, evidence := k.points, t.found[id]
	for evidence == Contradicts {
		end := points[len(points)-1].digest
		next, found := following[end]
		if !found {
			points, evidence = k.points, t.found[id]
			break
		}
		delete(following, end)
		evidence = evidenceFor(marks[id], next.digest)
		next.evidence = evidence
		points = append(points, next)
	}
	k.points, k.carried, t.found[id] = points, len(points)-1, evidence
	for s := slot(1); s <= t.slots; s++ {
		if !slices.ContainsFunc(points, func(p point) bool { return p.slot == s }) {
			t.vacate(s)
		}
	}
	for _, p := range points[1:] {
		frames, t.carriedBytes = append(frames, p.frame), t.carriedBytes+len(p.frame.Data)
		t.Env.Write(id, p.frame)
	}
	return frames
}

// readUnsynced returns the frames in the mark, each under the digest of the log that it follows.
func (t *Trail) readUnsynced(marks map[disk.LogID][]byte) map[uint64]point {
	following := map[uint64]point{}
	for key, entry := range marks {
		if key.Kind != disk.Unsynced || len(entry) < unsyncedHeader {
			continue
		}
		before, flags := binary.LittleEndian.Uint64(entry), entry[unsyncedHeader-1]
		f := disk.Frame{Base: flags&unsyncedBase != 0, Trim: flags&unsyncedTrim != 0, Data: slices.Clip(entry[unsyncedHeader:])}
		following[before] = point{digest: digest(before, f), frame: f, slot: slot(key.N)}
		t.slots = max(t.slots, slot(key.N))
	}
	return following
}
