package wal

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	minSegment = 64 << 10
	maxSegment = 4 << 20

	fillPause        = 250 * time.Microsecond
	longestFillPause = 4 * time.Millisecond
)

// pool holds a log's spare segments. The writer takes and gives them without touching the disk;
// tend, on another goroutine, makes and deletes them.
//
// It aims to own half as much again as the log needs now, or needed just before its last trim.
// So a busier log has more in hand, and one whose live data is not growing can go on being
// written and compacted on a disk with no space left. A log that asks for a reserve gets that too.
type pool struct {
	fs   fileSystem
	dir  string
	wake signal

	shared *sharedDisk // It is nil for the logs that stay small.
	tenant tenant
	isCopy bool

	thrifty bool // Its segments may be small although they are mirrored, since it has little of the disk.

	// For tend alone.
	lastNumber uint64
	dirMade    bool

	mu       sync.Mutex
	spares   []*segment // The oldest is first.
	used     int        // The writer holds this many bytes of segments.
	peak     int        // It held this many before the last trim. It is zero until there is one.
	wanted   int        // The writer is waiting for this many bytes.
	reserve  int        // The log's owner wants this many spare.
	left     int        // The writer's segments had room for this many at the last sync, or have been taken since.
	erasing  bool       // The frame that the writer waits with frees all the rest.
	mirrored bool       // Segments are taken with their slots in use.
	salvaged []string   // These files of a damaged log have its sound part, which no whole log has replaced yet.
	outlook  outlook
	failure  error
}

func sizeOf(segments []*segment) (size int) {
	for _, s := range segments {
		size += s.size
	}
	return size
}

func (p *pool) owned() int { return p.used + sizeOf(p.spares) }

func (p *pool) goal() int { return max(max(p.used+p.wanted, p.peak)*3/2, p.used+p.gross(p.reserve)) }

// need is the part of the goal that no other log may take. An edge can compact in two thirds of its reserve.
func (p *pool) need() int { return p.used + max(p.wanted*3/2, p.gross(p.reserve)*2/3) }

// claim hands the writer the segments that it had before a restart.
func (p *pool) claim(live []*segment) {
	p.spares = slices.DeleteFunc(p.spares, func(s *segment) bool { return s.last != 0 })
	p.used = sizeOf(live)
}

// take returns empty segments with room for that many full pieces, or none.
func (p *pool) take(pieces int, erasing bool) []*segment {
	p.mu.Lock()
	defer p.mu.Unlock()
	room := 0
	for i, s := range p.spares {
		s.begin(p.mirrored)
		if room += s.room() / maxPiece; room >= pieces {
			taken := slices.Clone(p.spares[:i+1])
			p.spares = slices.Delete(p.spares, 0, i+1)
			p.used, p.wanted = p.used+sizeOf(taken), 0
			p.left += p.capacityOf(taken)
			p.wake.raise()
			return taken
		}
	}
	if p.wanted != pieces*maxPiece || p.erasing != erasing {
		p.wanted, p.erasing = pieces*maxPiece, erasing
		p.wake.raise()
	}
	return nil
}

func (p *pool) hasSpare() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.spares) > 0
}

// satisfy notes that the writer waits no longer, although it may have taken nothing.
func (p *pool) satisfy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted > 0 {
		p.wanted = 0
		p.wake.raise()
	}
}

// give takes segments back.
func (p *pool) give(segments []*segment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spares = append(p.spares, segments...)
	p.used -= sizeOf(segments)
}

// trim takes back the segments that a compaction has freed. A copy that was emptied is not going to need as many again.
func (p *pool) trim(segments []*segment, emptied bool) {
	p.mu.Lock()
	same := len(segments) == 0 && p.peak == p.used && p.salvaged == nil // So it is for a log whose every frame replaces the last.
	p.salvaged = nil
	if p.peak = p.used; emptied && p.isCopy {
		p.peak -= sizeOf(segments)
	}
	p.mu.Unlock()
	if !same {
		p.give(segments)
		p.wake.raise()
	}
}

// err says why the last try to make or delete a segment failed.
func (p *pool) err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure
}

// pause is how long to rest between the steps of making a segment. The more is in hand the longer it is,
// so a growing log gets its segments at an even pace, and not in bursts that delay its own writes.
func (p *pool) pause() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted > 0 || len(p.spares) == 0 {
		return 0
	}
	ahead := max(sizeOf(p.spares)-p.reserve*2/3, 0)
	return min(time.Duration(1+ahead/maxSegment)*fillPause, longestFillPause)
}

// tend makes or deletes one segment, if need be. It calls rest between the steps of a long job.
func (p *pool) tend(rest func()) (changed bool, err error) {
	var made *segment
	before := p.err()
	size, surplus := p.review(p.survey().most)
	switch {
	case size > 0:
		made, err = p.grow(size, rest)
	case surplus != nil:
		surplus.close()
		err = errors.Join(p.fs.RemoveAll(surplus.path), p.fs.SyncDir(p.dir))
	}
	changed = err == nil && (made != nil || surplus != nil)
	if p.record(made, err); changed || errors.Is(err, errNoRoom) && !errors.Is(before, errNoRoom) {
		p.shared.tell(p)
	}
	return changed, err
}

// record notes what tend has done.
func (p *pool) record(made *segment, err error) {
	o := p.survey()
	p.mu.Lock()
	defer p.mu.Unlock()
	if made != nil {
		p.spares = append(p.spares, made)
	}
	if p.outlook, p.failure = o, err; errors.Is(err, errClaimed) {
		p.failure = nil
	}
}

// review returns the size of a segment to make, or takes out one to delete. The pool owns no more than most, unless it needs to.
func (p *pool) review(most int) (size int, surplus *segment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	most = max(most, p.need())
	goal := min(p.goal(), most)
	size = min((goal/8/minSegment+1)*minSegment, maxSegment)
	if p.mirrored && !p.thrifty {
		size = max(size, mirroredSegment)
	}

	// Large segments from a busier time are replaced, or the log could never shrink below two of them.
	outgrown := func(s *segment) bool { return p.peak > 0 && s.size > 2*size }
	owned := p.used
	for _, s := range p.spares {
		if !outgrown(s) {
			owned += s.size
		}
	}
	if owned < goal || p.waits() {
		return size, nil
	}
	// The margin keeps a log whose cycles vary from making and deleting segments in turn.
	for i, s := range p.spares {
		if outgrown(s) || p.peak > 0 && owned-s.size >= goal*4/3+2*minSegment || p.wanted == 0 && owned-s.size >= most {
			p.spares = slices.Delete(p.spares, i, i+1)
			return 0, s
		}
	}
	return 0, nil
}

func (p *pool) grow(size int, rest func()) (*segment, error) {
	if !p.dirMade {
		if err := makeDir(p.fs, p.dir); err != nil {
			return nil, err
		}
		p.dirMade = true
	}
	s, err := p.create(size, rest)
	if isFull(err) && p.dropEvidence() == nil {
		return p.create(minSegment, rest)
	}
	return s, err
}

func (p *pool) create(size int, rest func()) (*segment, error) {
	size, done, err := p.shared.allot(p, size)
	if err != nil {
		return nil, err
	}
	defer done()
	p.lastNumber++
	return createSegment(p.fs, filepath.Join(p.dir, segmentName(p.lastNumber)), size, rest)
}

// dropEvidence frees the space of a damaged log's files, unless a start would need them. Their folder stays, as the verdict.
func (p *pool) dropEvidence() error {
	p.mu.Lock()
	needed := p.salvaged
	p.mu.Unlock()
	names, err := p.fs.List(p.dir + damagedSuffix)
	for _, name := range names {
		if path := filepath.Join(p.dir+damagedSuffix, name); !slices.Contains(needed, path) {
			err = errors.Join(err, p.fs.RemoveAll(path))
		}
	}
	return unlessMissing(err)
}
