package backup

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	fetchPoll = 200 * time.Millisecond

	// Chunks are sized to spend about this long on the line, so that a slow backup does not seem to be stuck.
	chunkTime  = 250 * time.Millisecond
	leastChunk = chunkBytes / 128

	longestQueue = 4 * absentAfter // A chunk that takes longer still is made smaller, whatever has delayed it.
)

// fetcher gets one whole copy back from one backup.
//
// It asks for each chunk once, and then only polls. The answer to a poll travels behind the chunk, so if it
// comes first the chunk is lost. However slow the line, it never carries a chunk twice.
type fetcher struct {
	Copy
	run   unit.RunNumber
	done  bool
	audit audit

	next    wire.Place
	bytes   int
	request uint32
	asked   bool // The chunk at next has been asked for.
	askedAt unit.Mono
	pollAt  unit.Mono
	heardAt unit.Mono
	delay   time.Duration // A chunk of any size takes this long, for the distance and other traffic's queue.
	shrunk  bool          // The last chunk was slow, so the next is smaller if it can be.
	took    time.Duration // The last chunk did.
}

func newFetcher(now unit.Mono, run unit.RunNumber, node unit.NodeID, end unit.Mark) *fetcher {
	return &fetcher{Copy: Copy{From: node, End: end}, run: run, heardAt: now, bytes: leastChunk, delay: absentAfter}
}

func (f *fetcher) hear(now unit.Mono, c *wire.Chunk) {
	switch {
	case f.done:
	case c.Note == wire.ChunkComing:
		f.heardAt = now
	case c.Note == wire.ChunkSent:
		f.asked = f.asked && c.Request != f.request
	case c.Copy == f.End && c.From == f.next:
		f.take(now, c)
	}
}

func (f *fetcher) take(now unit.Mono, c *wire.Chunk) {
	frames := c.Frames
	if f.next.Byte > 0 && len(frames) > 0 {
		last := &f.Frames[f.next.Frame]
		last.Data, frames = slices.Concat(last.Data, frames[0].Data), frames[1:]
	}
	f.Frames = append(f.Frames, frames...)
	f.next = wire.Place{Frame: len(f.Frames)}
	if last := len(f.Frames) - 1; c.Cut && last >= 0 {
		f.next = wire.Place{Frame: last, Byte: len(f.Frames[last].Data)}
	}
	f.audit.check(now, c, f.Frames)
	f.resize(now.Sub(f.askedAt))
	f.done, f.asked, f.heardAt = c.Last, false, now
	if f.done { // The backup's seals are frames too, with nothing of the edge's in them.
		f.Frames = slices.DeleteFunc(f.Frames, func(frame disk.Frame) bool { return len(frame.Data) == 0 })
	}
}

// resize sizes the next chunk by the time that the last one took. If half the bytes were hardly quicker, their size is not the cause.
// A longer queue than absentAfter is believed only of the least chunk, and only while it lasts. Otherwise two fetches
// that share a line could each take the other's chunks for its queue, and go on growing.
func (f *fetcher) resize(took time.Duration) {
	switch {
	case f.bytes == leastChunk && took > absentAfter:
		f.delay = longestQueue
	case f.shrunk && took > f.took*3/4:
		f.delay = max(f.delay, absentAfter)
	case f.delay > absentAfter && took < f.delay-chunkTime:
		f.delay = absentAfter
	}
	f.took, f.delay = took, min(f.delay, took)
	f.shrunk = took >= f.delay+chunkTime
	if f.shrunk {
		f.bytes = max(f.bytes/2, leastChunk)
	} else {
		f.bytes = min(2*f.bytes, chunkBytes)
	}
}

// stuck reports whether the backup has stopped answering. A line that has carried chunks may have slowed down
// under the next, however quick those were, and all else that the backup says waits behind that chunk.
func (f *fetcher) stuck(now unit.Mono) bool {
	patience := absentAfter
	if len(f.Frames) > 0 {
		patience += 2 * longestQueue
	}
	return !f.done && (now.Sub(f.heardAt) > patience || f.audit.stalled(now))
}

// flush asks for the next chunk or polls when that is due, and returns when to call it again.
func (f *fetcher) flush(now unit.Mono, e env.Env) unit.Mono {
	if f.done {
		return unit.Never
	}
	if f.asked && now < f.pollAt {
		return f.pollAt
	}
	m := &wire.Fetch{Number: f.run, Copy: f.End, From: f.next}
	if !f.asked {
		f.request++
		f.asked, f.askedAt, m.Bytes = true, now, f.bytes
	}
	m.Request, f.pollAt = f.request, now.Add(fetchPoll)
	e.Send(f.From, m)
	return f.pollAt
}
