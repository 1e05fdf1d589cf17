package backup

import (
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const fetchRetry = 200 * time.Millisecond

// Fetcher gets an edge's log back from one backup.
type Fetcher struct {
	Node   unit.NodeID
	Copy   unit.Mark // The copy ends here.
	Frames []disk.Frame
	Done   bool

	askAt   unit.Mono
	heardAt unit.Mono
}

// NewFetcher starts a fetch.
func NewFetcher(now unit.Mono, node unit.NodeID) *Fetcher { return &Fetcher{Node: node, heardAt: now} }

// Hear takes a chunk.
func (f *Fetcher) Hear(now unit.Mono, c *wire.Chunk) {
	if f.Done {
		return
	}
	if c.Copy != f.Copy {
		f.Copy, f.Frames = c.Copy, nil
	}
	if c.From == len(f.Frames) {
		f.Frames, f.Done = append(f.Frames, c.Frames...), c.Last
		f.askAt, f.heardAt = now, now
	}
}

// Stuck reports whether the backup has stopped answering.
func (f *Fetcher) Stuck(now unit.Mono) bool { return !f.Done && now.Sub(f.heardAt) > absentAfter }

// Flush asks for the next chunk when that is due, and returns when to ask again.
func (f *Fetcher) Flush(now unit.Mono, e env.Env) unit.Mono {
	if f.Done {
		return unit.Never
	}
	if now >= f.askAt {
		e.Send(f.Node, &wire.Fetch{From: len(f.Frames)})
		f.askAt = now.Add(fetchRetry)
	}
	return f.askAt
}
