package wal

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"headroom/internal/core/disk"
)

const testLog = "logs/edge-0"

var quiet = slog.New(slog.DiscardHandler)

func sameFrames(a, b []disk.Frame) bool {
	return slices.EqualFunc(a, b, func(f, g disk.Frame) bool {
		return f.Base == g.Base && f.Trim == g.Trim && bytes.Equal(f.Data, g.Data)
	})
}

// rig drives one log without goroutines, so that a seed replays, and remembers what it was promised.
type rig struct {
	*testing.T
	story  string
	fs     *memFS
	rand   *rand.Rand
	w      *writer
	given  []disk.Frame
	saved  int
	serial int
	lost   bool        // Damaged has been reported, and must be until a frame is saved
	twice  func() bool // It says whether the next frame is written twice. Nil means never.

	ring    int // The lanes of its journal have so many blocks. Zero means that it has none.
	journal *journal
	wavers  bool // Some processes do not use it.
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, story: fmt.Sprint("seed ", seed), fs: newMemFS(seed), rand: rand.New(rand.NewPCG(seed, 3))}
	r.mustOpen()
	return r
}

// newMixedRig writes its frames once, twice, or each way by turns, as the seed has it.
func newMixedRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, seed)
	r.twice = func() bool { return seed%4 == 2 || seed%4 == 3 && r.serial/5%2 == 0 }
	return r
}

func (r *rig) failf(format string, args ...any) {
	r.Helper()
	r.Fatalf("%s: %s", r.story, fmt.Sprintf(format, args...))
}

func (r *rig) load() (c disk.Contents, err error) {
	if _, err = listLogs(r.fs, "logs"); err == nil && r.ring > 0 {
		return r.loadWithJournal()
	} else if err == nil {
		r.w, c, err = openLog(r.fs, testLog, false, quiet)
	}
	return c, err
}

// open checks that the log holds all that was saved and nothing out of order. From then on, all
// that it held counts as saved.
func (r *rig) open() error {
	c, err := r.load()
	if err != nil {
		return err
	}
	if want := r.lost && r.saved == 0 && len(c.Frames) == 0; c.Damaged != want {
		r.failf("Damaged = %v", c.Damaged)
	}
	for n := r.saved; n <= len(r.given); n++ {
		if sameFrames(c.Frames, afterTrim(r.given[:n])) {
			r.given, r.saved = r.given[:n], n
			return nil
		}
	}
	r.failf("read %d frames, which are no state between frames %d and %d", len(c.Frames), r.saved, len(r.given))
	return nil
}

func (r *rig) mustOpen() {
	r.fs.fault = nil
	if err := r.open(); err != nil {
		r.failf("open: %v", err)
	}
}

func (r *rig) give(size int, base, trim bool) {
	r.serial++
	data := fmt.Appendf(nil, "<frame %d>", r.serial)
	f := disk.Frame{Base: base, Trim: trim, Data: bytes.Repeat(data, size/len(data)+1)[:size], Twice: r.twice != nil && r.twice()}
	r.given, r.w.unsaved = append(r.given, f), append(r.w.unsaved, f)
}

func (r *rig) giveAny() {
	sizes := []int{0, 20, 100, 100, 700, maxPieceData, maxPieceData + 1, 20_000, 20_000, 70_000}
	r.give(sizes[r.rand.IntN(len(sizes))], r.rand.IntN(4) == 0, r.rand.IntN(4) == 0)
}

// turn does a round of the worker's job, and reports whether any of it is left.
func (r *rig) turn() (more bool, err error) {
	n := 0
	if err = r.w.stage(); err == nil && r.w.syncDue() {
		n, err = r.w.sync()
		r.saved += n
	}
	r.w.seal()
	if r.journal != nil && r.rand.IntN(4) == 0 {
		err = errors.Join(err, r.journal.checkpoint())
	}
	changed, tendErr := r.w.pool.tend(func() {})
	return changed || n > 0, errors.Join(err, tendErr)
}

// settle goes on until nothing more can be done, or the process is dead.
func (r *rig) settle() (alive bool) {
	for failures := 0; failures < 10; {
		more, err := r.turn()
		switch {
		case errors.Is(err, errKilled):
			return false
		case err == nil && !more:
			return true
		case !more:
			failures++
		}
	}
	return true
}

func (r *rig) mustSave() {
	if r.settle(); r.saved != len(r.given) {
		r.failf("%d of %d frames saved", r.saved, len(r.given))
	}
}

// work writes batches, with restarts among them, until done or killed.
func (r *rig) work(batches int) {
	for i := range batches {
		for range 1 + r.rand.IntN(3) {
			r.giveAny()
		}
		if !r.settle() {
			return
		}
		for i%5 == 4 {
			if err := r.open(); err == nil {
				break
			} else if errors.Is(err, errKilled) {
				return
			}
		}
	}
}

// faultAt fails some operations, and kills the process a while after the first of them.
func faultAt(first, failures, life int) func(int, string) error {
	return func(op int, _ string) error {
		switch {
		case op >= first+life:
			return errKilled
		case op >= first && op < first+failures:
			return syscall.EIO
		}
		return nil
	}
}

func TestFaultAtEachOperation(t *testing.T) { faultAtEachOperation(t, newMixedRig) }

func faultAtEachOperation(t *testing.T, newRig func(*testing.T, uint64) *rig) {
	const batches, forever = 12, 1 << 30
	faults := map[string]struct{ failures, life int }{
		"crash":                  {0, 0},
		"error":                  {1, forever},
		"two errors":             {2, forever},
		"error, then crash":      {1, 1},
		"error, retry and crash": {1, 4},
	}
	for name, f := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				dry := newRig(t, seed)
				first := dry.fs.ops + 1
				dry.work(batches)
				for op := first; op <= dry.fs.ops; op++ {
					r := newRig(t, seed)
					r.story += fmt.Sprint(", operation ", op)
					r.fs.rand = rand.New(rand.NewPCG(seed, uint64(op)))
					r.fs.fault = faultAt(op, f.failures, f.life)
					r.work(batches)
					if f.life == forever {
						r.mustSave()
					}
					r.restartEveryWay()
				}
			}
		})
	}
}

// restartEveryWay checks that what a restart reads from the page cache survives a power cut,
// and that the log goes on from there.
func (r *rig) restartEveryWay() {
	if way := r.fs.rand.IntN(4); way > 0 {
		r.mustOpen()
		if way > 1 {
			r.useEverySpare()
		}
	}
	r.fs.root.losePower()
	r.mustOpen()
	r.give(100, false, false)
	r.mustSave()
	r.fs.root.losePower()
	r.mustOpen()
}

// useEverySpare overwrites whatever the log thinks it can do without.
func (r *rig) useEverySpare() {
	for len(r.w.pool.spares) > 0 {
		r.give(minSegment/2, false, false)
		err := errors.Join(r.w.stage(), r.w.write())
		n, syncErr := r.w.sync()
		if r.saved += n; err != nil || syncErr != nil {
			r.failf("saving: %v", errors.Join(err, syncErr))
		}
	}
}

func TestFaultsOnTopOfFaults(t *testing.T) { faultsOnTopOfFaults(t, newMixedRig, 120) }

func faultsOnTopOfFaults(t *testing.T, newRig func(*testing.T, uint64) *rig, seeds uint64) {
	t.Parallel()
	for seed := range seeds {
		r := newRig(t, seed)
		for range 25 {
			end := r.fs.ops + r.rand.IntN(60)
			r.fs.fault = func(op int, name string) error {
				if op > end {
					return errKilled
				}
				if name != "read" && r.rand.IntN(8) == 0 {
					return syscall.EIO
				}
				return nil
			}
			if r.open() == nil {
				r.work(100)
			}
			if r.rand.IntN(2) == 0 {
				r.fs.root.losePower()
			}
		}
		r.restartEveryWay()
	}
}

// cycle writes as an edge does: changes, then a restatement of its live data.
func (r *rig) cycle(live int) {
	const size = 5000
	for i := range 2 * live / size {
		r.give(size, i == live/size, i == 2*live/size-1)
		r.mustSave()
	}
}

func TestDiskUseFollowsLiveData(t *testing.T) {
	r := newRig(t, 1)
	for _, live := range []int{20_000, 2_000_000, 20_000} {
		for range 4 + 2_000_000/live {
			r.cycle(live)
		}
		if size, most := r.fs.root.bytes(), 7*live+8*minSegment; size > most {
			t.Errorf("%d bytes on disk for %d live; want at most %d", size, live, most)
		}
		made := r.w.pool.lastNumber
		if r.cycle(live); r.w.pool.lastNumber != made {
			t.Errorf("a steady log of %d bytes made %d segments in a cycle", live, r.w.pool.lastNumber-made)
		}
	}
}

func TestFullDisk(t *testing.T) {
	const live = 300_000
	r := newRig(t, 1)
	r.cycle(live)
	r.cycle(live)
	r.fs.space = 1
	for range 10 {
		r.cycle(live)
		r.fs.root.losePower()
		r.mustOpen()
	}

	for range 100 {
		r.give(20_000, false, false)
	}
	if r.settle(); r.saved == len(r.given) || !errors.Is(r.w.pool.err(), syscall.ENOSPC) {
		t.Fatalf("a growing log on a full disk saved all its frames, or did not say why not: %v", r.w.pool.err())
	}
	r.fs.space = 0
	r.mustSave()
	r.restartEveryWay()
}

func TestFailedFramesGoToAnotherSegment(t *testing.T) {
	r := newRig(t, 1)
	r.give(100, false, false)
	r.mustSave()
	failed := r.w.current()
	r.fs.fault = faultAt(r.fs.ops+2, 1, 1000) // the sync after the write
	r.give(100, false, false)
	if r.mustSave(); r.w.attempt != 1 || r.w.current() == failed {
		t.Fatalf("after %d failures the log is in %s", r.w.attempt, r.w.current().path)
	}
}

// The copies that failed to sync stay in the page cache, where a restart finds them beside the good ones.
func TestRestartKeepsTheCopyThatWasSynced(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		r.give(100, false, false)
		r.mustSave()
		r.fs.fault = faultAt(r.fs.ops+2, 1, 1000)
		r.give(3000, false, false)
		r.give(3000, true, true)
		r.mustSave()
		r.mustOpen()
		r.useEverySpare()
		r.fs.root.losePower()
		r.mustOpen()
	}
}
