package wal

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

func TestAllTheSpareSpaceOfAFullDiskCanBeWritten(t *testing.T) {
	const reserve = 1 << 20
	for _, twice := range []bool{false, true} {
		for _, size := range []int{100, 5000, 33 << 10, 100 << 10} {
			onDiskOf(t, reserve*2, func(t *testing.T, fs *memFS, u *user) {
				u.Write(edgeLog, disk.Frame{Base: true, Twice: twice, Reserve: reserve})
				time.Sleep(time.Minute)
				fs.limit(1) // Something else fills the disk.
				u.Write(edgeLog, disk.Frame{Twice: twice, Reserve: 2 * reserve})
				time.Sleep(time.Minute)
				u.await(2)
				if space := u.Space(); space.Spare < reserve*7/8 {
					t.Fatalf("a log that asked for %d bytes in time has %+v", reserve, space)
				}
				u.useUp(t, size, twice)
			})
		}
	}
}

func (m *memFS) limit(space int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.space = space
}

// useUp writes as many frames of a size as the space should hold, and expects them to be saved.
func (u *user) useUp(t *testing.T, size int, twice bool) {
	t.Helper()
	space := u.Space()
	frames := space.Spare / (size + piecesFor(size)*pieceOverhead)
	for range frames {
		u.Write(edgeLog, disk.Frame{Data: make([]byte, size), Twice: twice})
	}
	time.Sleep(time.Minute)
	for len(u.saves) > 0 {
		frames -= <-u.saves
	}
	if frames > 0 {
		t.Fatalf("%d frames of %d bytes do not fit into %+v", frames, size, space)
	}
}

func TestALogKnowsTheEndOfItsDiskBeforeItHasMadeASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 8 << 20
		fs := newMemFS(1)
		fs.space = leftToOthers + room
		u := openAs(t, fs, "data")
		defer u.Close()
		space := u.Space()
		if space.Spare < room*7/8 || space.Spare > room {
			t.Fatalf("a new log that may take %d bytes has %+v", room, space)
		}
		u.useUp(t, 33<<10, false)
	})
}

func TestAMirroredLogCountsNoSlotAsSpare(t *testing.T) {
	for _, room := range []int{700 << 10, 3 << 20, 8 << 20} {
		onDiskOf(t, room, func(t *testing.T, _ *memFS, u *user) {
			u.Write(edgeLog, disk.Frame{Base: true, Twice: true})
			u.await(1)
			time.Sleep(time.Minute)
			u.useUp(t, 5000, true)
		})
	}
}

func TestAnEdgesReserveLeavesRoomForANewPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		fs.space = 8 << 20
		u := openAs(t, fs, "data")
		defer u.Close()
		u.Write(edgeLog, disk.Frame{Base: true, Reserve: 2 * fs.space})
		u.await(1)
		time.Sleep(time.Minute)
		u.Write(disk.LogID{Kind: disk.Plan}, disk.Frame{Base: true, Data: make([]byte, 300<<10)})
		time.Sleep(time.Minute)
		if len(u.saves) == 0 {
			t.Fatalf("the plan is not saved: %v", u.Err())
		}
	})
}

func TestAnIdleLogNoticesSpaceThatIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &resizedDisk{fileSystem: newMemFS(1)}
		fs.free.Store(20 << 20)
		u := openAs(t, fs, "logs")
		u.Write(edgeLog, text("frame"))
		time.Sleep(time.Minute)
		fs.free.Store(200 << 20)
		if time.Sleep(2 * surveyPeriod); u.Space().Spare < 100<<20 {
			t.Errorf("the log has %+v", u.Space())
		}
		u.mustClose(t)
	})
}

type resizedDisk struct {
	fileSystem
	free atomic.Int64
}

func (d *resizedDisk) Free(string) int { return int(d.free.Load()) }
