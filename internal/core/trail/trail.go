// Package trail lets a process tell whether its logs are as the last process of the same boot left them.
package trail

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
)

const (
	pointSize = 1 + 8
	// maxPoints bounds a log's entry in the boot mark. A log that ends further on proves nothing, and is not contradicted.
	maxPoints = 64
	// damagedEnd stands in the mark for the end of a log whose damage a run has accepted.
	damagedEnd = ^uint64(0)
)

// Evidence is what the boot mark says of a log.
type Evidence uint8

// The kinds of evidence. The values are stored in the boot mark.
const (
	Unmarked    Evidence = iota // The machine has rebooted, or the log's last writer had not proven it.
	Matches                     // The log is as a process of this boot left it.
	Contradicts                 // A process of this boot wrote what the log lacks.
)

// Trail is an Env that keeps the boot mark in step with the logs that are written through it.
//
// For each log the mark lists the points at which a crash of the process can leave it: the last
// synced frame, and each frame in flight. A point is listed before its frame is written, and the
// points before a synced frame are dropped before anything that rests on that frame leaves.
type Trail struct {
	env.Env
	logs    map[disk.LogID]*track
	found   map[disk.LogID]Evidence
	scratch []byte
}

// track is one log's entry in the mark.
type track struct {
	points   []point // The first is the last synced frame.
	believed bool    // Frames written now prove the log to the next process.
}

// point is a possible end of a log, and what it would tell the next process to find it there.
type point struct {
	digest   uint64
	evidence Evidence
	damaged  bool // The log was found so, and has no frames.
}

// New compares the logs with the marks that the last process of this boot left.
func New(e env.Env, marks map[disk.LogID][]byte, logs map[disk.LogID]disk.Contents) *Trail {
	t := &Trail{Env: e, logs: map[disk.LogID]*track{}, found: map[disk.LogID]Evidence{}}
	for id := range logs {
		t.open(id, marks, logs[id])
	}
	for id := range marks {
		t.open(id, marks, logs[id])
	}
	return t
}

func tracked(id disk.LogID) bool {
	return id.Kind == disk.Edge || id.Kind == disk.Plan || id.Kind == disk.Replica
}

func (t *Trail) open(id disk.LogID, marks map[disk.LogID][]byte, c disk.Contents) {
	if !tracked(id) || t.logs[id] != nil {
		return
	}
	end := point{damaged: c.Damaged}
	for _, f := range c.Frames {
		end.digest = digest(end.digest, f)
	}
	if entry, marked := marks[id]; marked {
		end.evidence = evidenceFor(entry, end.digest)
		switch {
		case c.Damaged && evidenceFor(entry, damagedEnd) == Matches:
			end.digest, end.evidence = damagedEnd, Matches
		case c.Damaged:
			end.evidence = Contradicts
		}
	}
	t.found[id], t.logs[id] = end.evidence, &track{points: []point{end}}
}

// evidenceFor is what a log's entry in the mark says of one end.
func evidenceFor(entry []byte, end uint64) Evidence {
	evidence := Contradicts
	if len(entry) == maxPoints*pointSize {
		evidence = Unmarked
	}
	for ; len(entry) >= pointSize; entry = entry[pointSize:] {
		if binary.LittleEndian.Uint64(entry[1:]) == end {
			evidence = Evidence(entry[0])
		}
	}
	return evidence
}

// digest extends the digest of a log over one more frame. It starts afresh at a base, because
// the frames before one may have been dropped.
func digest(before uint64, f disk.Frame) uint64 {
	if f.Base {
		before = 0
	}
	return xxh3.HashSeed(f.Data, before)
}

func (t *Trail) track(id disk.LogID) *track {
	k := t.logs[id]
	if k == nil {
		k = &track{points: []point{{}}}
		t.logs[id] = k
	}
	return k
}

// Found returns what the mark said of a log when this process started.
func (t *Trail) Found(id disk.LogID) Evidence { return t.found[id] }

// Says returns what the mark says of a log as it is synced now.
func (t *Trail) Says(id disk.LogID) Evidence { return t.track(id).points[0].evidence }

// BelieveWrites makes the frames that are written from now on prove the log. It suits a log whose
// first new frame records what the process made of the old ones.
func (t *Trail) BelieveWrites(id disk.LogID) { t.track(id).believed = true }

// Believe says whether the log, as it stands and as it grows, may be believed by the next process.
func (t *Trail) Believe(id disk.LogID, believed bool) {
	k := t.track(id)
	if k.believed == believed {
		return
	}
	k.believed = believed
	for i := range k.points {
		k.points[i].evidence = k.evidence()
	}
	t.publish(id, k)
}

// Disbelieve keeps the next process from taking a log as proven for being as this one found it.
func (t *Trail) Disbelieve(id disk.LogID) {
	if k := t.track(id); k.points[0].evidence == Matches {
		k.points[0].evidence = Unmarked
		t.publish(id, k)
	}
}

// AcceptDamage lets the next process believe a log that is still damaged, unless a frame is saved to it first.
// It suits a log whose first new frame is a base, once a run that began without that log is on disk.
func (t *Trail) AcceptDamage(id disk.LogID) {
	k := t.track(id)
	if end := &k.points[0]; end.damaged && end.digest != damagedEnd {
		end.digest = damagedEnd
		t.publish(id, k)
	}
}

func (k *track) evidence() Evidence {
	if k.believed {
		return Matches
	}
	return Unmarked
}

// Write implements env.Env.
func (t *Trail) Write(id disk.LogID, f disk.Frame) {
	if tracked(id) {
		k := t.track(id)
		k.points = append(k.points, point{digest: digest(k.points[len(k.points)-1].digest, f), evidence: k.evidence()})
		t.publish(id, k)
	}
	t.Env.Write(id, f)
}

// Saved notes that frames are synced. It must be called before their owner hears of that.
func (t *Trail) Saved(id disk.LogID, frames int) {
	if k := t.logs[id]; k != nil {
		k.points = slices.Delete(k.points, 0, frames)
		t.publish(id, k)
	}
}

func (t *Trail) publish(id disk.LogID, k *track) {
	points := k.points[:min(len(k.points), maxPoints)]
	t.scratch = t.scratch[:0]
	for _, p := range points {
		t.scratch = binary.LittleEndian.AppendUint64(append(t.scratch, byte(p.evidence)), p.digest)
	}
	t.Remember(id, t.scratch)
}

// Recall returns an entry of the boot mark, or the zero value if there is none.
func Recall[T any](b disk.Boot, key disk.LogID) (value T) {
	if codec.Unmarshal(b.Marks[key], &value) != nil {
		var none T
		return none
	}
	return value
}
