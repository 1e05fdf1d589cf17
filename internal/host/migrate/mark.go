package migrate

import (
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/disk"
	"headroom/internal/core/trail"
)

// The boot mark lists the ends at which the last process can have left each log, as a byte of evidence and a digest.

const (
	pointSize = 1 + 8
	maxPoints = 64 // A list this long may lack some.
)

func digestOf(frames []disk.Frame) uint64 { return digestAfter(0, frames...) }

// digestAfter is the digest of a log once it has some more frames.
func digestAfter(digest uint64, frames ...disk.Frame) uint64 {
	for _, f := range frames {
		if f.Base {
			digest = 0
		}
		digest = xxh3.HashSeed(f.Data, digest)
	}
	return digest
}

func evidenceFor(points []byte, end uint64) trail.Evidence {
	evidence := trail.Contradicts
	if len(points) == 0 || len(points) >= maxPoints*pointSize {
		evidence = trail.Unmarked
	}
	for r := (reader{rest: points}); r.more(); {
		if says, digest := r.byte(), r.word(); digest == end {
			evidence = trail.Evidence(says)
		}
	}
	return evidence
}

// withUnsynced adds the frames that a stop let out before the disk had them, if they lead to an end that the mark lists.
// The mark holds each behind the digest of the log that it follows, and a byte of flags.
func withUnsynced(frames []disk.Frame, marks map[disk.LogID][]byte) []disk.Frame {
	following := map[uint64]disk.Frame{}
	for key, entry := range marks {
		r := reader{rest: entry}
		if before, flags := r.word(), r.byte(); key.Kind == unsyncedKind && r.err == nil {
			following[before] = disk.Frame{Base: flags&pieceBase != 0, Trim: flags&pieceTrim != 0, Data: r.rest}
		}
	}
	whole := slices.Clip(frames)
	for end := digestOf(whole); evidenceFor(marks[edgeLog], end) == trail.Contradicts; end = digestOf(whole) {
		next, found := following[end]
		if !found {
			return frames
		}
		delete(following, end)
		whole = append(whole, next)
	}
	return whole
}

// markLogs has the boot mark say of each new log what it said of the old one. It keeps the old one's ends, in case
// the conversion has to begin again. An end that it does not list is contradicted.
func (c *conversion) markLogs() error {
	for id, end := range c.ends {
		points := c.Marks[id]
		if evidenceFor(points, end) == c.found[id] {
			continue
		}
		if err := c.Remember(id, le.AppendUint64(append(slices.Clip(points), byte(c.found[id])), end)); err != nil {
			return err
		}
	}
	return nil
}
