package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"headroom/internal/core/disk"
)

// afterPowerLoss returns another disk with what this one has synced.
func (m *memFS) afterPowerLoss() *memFS {
	other := newMemFS(1)
	var fill func(from, to *inode)
	fill = func(from, to *inode) {
		for name, n := range from.durable {
			child := &inode{fs: other, cache: bytes.Clone(n.disk), disk: bytes.Clone(n.disk), dirty: map[int]bool{}}
			if n.entries != nil {
				child = other.newDir()
				fill(n, child)
			}
			to.entries[name], to.durable[name] = child, child
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	fill(m.root, other.root)
	return other
}

// expectEveryBadBlockShows ruins each block of a log in turn. A start must then find all frames, or call the log damaged.
func expectEveryBadBlockShows(t *testing.T, fs *memFS, id disk.LogID, frames []disk.Frame) {
	t.Helper()
	fs = fs.afterPowerLoss()
	dir := filepath.Join("logs", nameOf(id))
	for name, f := range fs.find(dir).entries {
		for at := 0; at < len(f.disk); at += blockSize {
			end := min(at+blockSize, len(f.disk))
			if isZero(f.disk[at:end]) {
				continue
			}
			harmed := fs.afterPowerLoss()
			clear(harmed.find(dir).entries[name].cache[at:end])
			if _, c, err := openLog(harmed, dir, false, quiet); err != nil || !c.Damaged && !sameFrames(c.Frames, afterTrim(frames)) {
				t.Fatalf("without block %d of %s/%s, %d of %d frames pass for the whole log: %v", at/blockSize, dir, name, len(c.Frames), len(afterTrim(frames)), err)
			}
		}
	}
}

func TestNoBadBlockLetsABindingLogPassForWhole(t *testing.T) {
	t.Parallel()
	for _, kind := range []disk.Kind{disk.Replica, disk.Plan, disk.Hosting} {
		id, fs, random := disk.LogID{Kind: kind}, newMemFS(1), rand.New(rand.NewPCG(uint64(kind), 1))
		u := openAs(t, fs, "logs")
		var frames []disk.Frame
		for i := range 30 {
			size, whole := []int{1, 100, 100, 3000, 9000, 50_000}[random.IntN(6)], random.IntN(5) == 0
			frames = append(frames, disk.Frame{Base: whole, Trim: whole, Data: bytes.Repeat([]byte{byte(1 + i)}, size)})
			u.Write(id, frames[i])
			u.await(1)
			expectEveryBadBlockShows(t, fs, id, frames)
		}
		u.mustClose(t)
	}
}

// The longest of these logs leaves its segment no room for slots.
func TestAStartGuardsABindingLogThatWasWrittenOnce(t *testing.T) {
	for _, size := range []int{100, 9000, 50_000} {
		r := newRig(t, 1)
		r.give(size, false, false)
		r.give(100, false, false)
		r.mustSave()
		id := disk.LogID{Kind: disk.Replica}
		if err := r.fs.Rename(testLog, filepath.Join("logs", nameOf(id))); err != nil {
			t.Fatal(err)
		}
		u := openAs(t, r.fs, "logs")
		expectEveryBadBlockShows(t, r.fs, id, r.given)
		u.Write(id, text("next"))
		u.await(1)
		expectEveryBadBlockShows(t, r.fs, id, append(slices.Clone(r.given), text("next")))
		u.mustClose(t)
	}
}

func TestBindingLogsFitTheRoomThatIsLeftToThem(t *testing.T) {
	const firstCompaction, entry = 1 << 20, 250
	fs := newMemFS(1)
	u := openAs(t, fs, "logs")
	for range 5 {
		u.Write(disk.LogID{Kind: disk.Plan}, disk.Frame{Base: true, Trim: true, Data: make([]byte, 20_000)})
		u.Write(disk.LogID{Kind: disk.Hosting}, disk.Frame{Base: true, Trim: true})
		u.await(2)
	}
	u.mustClose(t)
	if taken := fs.root.bytes(); taken > leftToOthers/2 {
		t.Errorf("the plan and the bars take %d bytes", taken)
	}

	fs = newMemFS(1)
	fs.space = replicaRoom
	u = openAs(t, fs, "logs")
	for range 2 * firstCompaction / entry {
		u.Write(disk.LogID{Kind: disk.Replica}, disk.Frame{Data: make([]byte, entry/2)})
	}
	u.Write(disk.LogID{Kind: disk.Replica}, disk.Frame{Base: true, Trim: true, Data: make([]byte, 20_000)})
	u.mustClose(t)
}

// Such a plan fits one segment if it is written once, and takes two beside slots.
func TestKnownIssueAPlanCanOutgrowItsLogOnADiskThatIsFullAtTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, id, plan := newMemFS(1), disk.LogID{Kind: disk.Plan}, disk.Frame{Base: true, Trim: true, Data: make([]byte, 53<<10)}
		u := openAs(t, fs, "logs")
		for range 5 {
			u.Write(edgeLog, plan)
			u.await(1)
			synctest.Wait()
		}
		u.mustClose(t)
		if err := fs.Rename(testLog, filepath.Join("logs", nameOf(id))); err != nil {
			t.Fatal(err)
		}
		fs.space = fs.root.bytes()
		u = openAs(t, fs, "logs")
		for range 5 {
			u.Write(id, plan)
		}
		if err := u.Close(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("the log ends with %v", err)
		}
	})
}
