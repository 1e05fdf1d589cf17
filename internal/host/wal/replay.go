package wal

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// seen is what a start has found of one try at a commit.
type seen struct {
	block
	at     int      // It begins at this block of a lane.
	blocks [][]byte // Those that neither lane has are nil.
	inLane [lanes]int
}

// sound returns the blocks before the first that is missing.
func (s *seen) sound() [][]byte {
	if gap := slices.IndexFunc(s.blocks, func(b []byte) bool { return b == nil }); gap >= 0 {
		return s.blocks[:gap]
	}
	return s.blocks
}

// replay is what the journal holds at a start.
type replay struct {
	records []record // They are in the order of their commits.
	harmed  logSet   // These logs may have had writes in blocks that were synced, and that neither lane has.

	first, last *seen // They are nil if the file is of no more use.
}

// readRing returns an error that wraps fs.ErrNotExist if there is no journal. A bad block costs nothing while its twin reads.
func readRing(fsys fileSystem, dir string, blocks int) (*replay, error) {
	path := ringPath(dir)
	holed := holedFS{fsys, map[string][]int{}}
	content, err := holed.ReadFile(path, nil)
	if bad := holed.holes[path]; slices.ContainsFunc(bad, func(at int) bool { return slices.Contains(bad, at+blocks*blockSize) }) {
		err = fmt.Errorf("%s: both copies of a block: %w", path, syscall.EIO)
	}
	if err != nil {
		return nil, err
	}
	tries, newest, err := scanRing(content, blocks)
	if err != nil || newest == nil || !readTally(fsys, dir).admits(newest.serial) {
		return &replay{harmed: allLogs}, err
	}
	r := followBack(tries, newest)
	if len(content) != lanes*blocks*blockSize { // It may have lost its latest commits from both lanes.
		r.harmed, r.first, r.last = allLogs, nil, nil
	}
	return r, nil
}

func scanRing(content []byte, blocks int) (tries map[serial]*seen, newest *seen, _ error) {
	tries = map[serial]*seen{}
	for i := range min(len(content)/blockSize, lanes*blocks) {
		b := content[i*blockSize:][:blockSize]
		head, err := parseBlock(b)
		if errors.Is(err, errNoBlock) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		s := tries[head.serial]
		if s == nil {
			s = &seen{block: head, at: i%blocks - head.index}
			tries[head.serial] = s
		}
		s.blocks = append(s.blocks, make([][]byte, max(head.index+1-len(s.blocks), 0))...)
		s.blocks[head.index] = b
		s.inLane[i/blocks]++
		if newest == nil || s.serial > newest.serial {
			newest = s
		}
	}
	return tries, newest, nil
}

// followBack takes the newest try as far as it is whole, since it may be a torn end, and all the commits that it says are needed.
func followBack(tries map[serial]*seen, newest *seen) *replay {
	r := &replay{first: newest, last: newest}
	commits := [][][]byte{newest.sound()}
	for want := newest.previous; want.serial >= newest.oldest; want = r.first.previous {
		s := tries[want.serial]
		if s == nil || len(s.sound()) < want.blocks {
			r.harmed |= want.logs
		}
		if s == nil {
			if want.serial == newest.oldest {
				break
			}
			if s = tries[want.serial-1]; s == nil { // Nothing says what this second one wrote to.
				r.harmed = allLogs
				break
			}
			want.blocks = len(s.blocks)
			r.harmed |= s.doubtful()
		}
		sound := s.sound()
		commits, r.first = append(commits, sound[:min(want.blocks, len(sound))]), s
	}
	for _, blocks := range slices.Backward(commits) {
		for _, b := range blocks {
			r.records = append(r.records, recordsOf(b)...)
		}
	}
	return r
}

// doubtful returns the logs that a commit may have lost writes of, when the one after it cannot say.
func (s *seen) doubtful() logSet {
	if len(s.sound()) < len(s.blocks) {
		return allLogs
	}
	return 0
}

// restartGap keeps a process from using the serial number of a block that it could not read.
const restartGap = 1 << 16

// resume goes on after the last try. That may have come from the page cache, so it is first written again, and synced.
// The lane that has more of it is left alone, since a power cut could otherwise ruin both.
func (r *replay) resume(fsys fileSystem, dir string, blocks int) (*ring, error) {
	f, err := fsys.Open(ringPath(dir))
	if err != nil {
		return nil, err
	}
	sound := r.last.sound()
	g := &ring{file: f, blocks: blocks, tried: r.last.serial + restartGap, last: link{serial: r.last.serial, blocks: len(sound)}}
	g.proven = r.last.previous.serial
	for _, b := range sound {
		for _, rec := range recordsOf(b) {
			g.last.logs |= rec.log()
		}
	}
	g.kept = point{r.last.oldest, r.first.at}
	g.synced = r.first.at + (r.last.at-r.first.at+blocks)%blocks + len(r.last.blocks)
	g.next = g.synced

	again, weaker := slices.Concat(sound...), 0
	if r.last.inLane[1] < r.last.inLane[0] {
		weaker = 1
	}
	for range triesAtOnce {
		if f.Save(g.inLane(weaker, again, r.last.at), span{}) == nil {
			return g, nil
		}
	}
	if err := f.Save(span{}, span{}); err != nil { // That lane has a bad block, which must not stop the node.
		return nil, errors.Join(err, f.Close())
	}
	return g, nil
}
