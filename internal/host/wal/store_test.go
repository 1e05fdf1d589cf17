package wal

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

var (
	edgeLog   = disk.LogID{Kind: disk.Edge}
	backupLog = disk.LogID{Kind: disk.Backup, N: 7}
)

// user is a Store with its callbacks turned into channels.
type user struct {
	*Store
	logs   map[disk.LogID]disk.Contents
	saves  chan int
	loaded chan disk.Contents
}

func openAs(t *testing.T, fs fileSystem, dir string) *user {
	t.Helper()
	u := &user{saves: make(chan int, 10_000), loaded: make(chan disk.Contents, 1)}
	var err error
	u.Store, u.logs, err = open(Config{
		Dir:    dir,
		Saved:  func(_ disk.LogID, n int) { u.saves <- n },
		Loaded: func(_ disk.LogID, c disk.Contents) { u.loaded <- c },
		Log:    quiet,
	}, fs)
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func (u *user) await(frames int) {
	for frames > 0 {
		frames -= <-u.saves
	}
}

func (u *user) mustClose(t *testing.T) {
	t.Helper()
	if err := u.Close(); err != nil {
		t.Fatal(err)
	}
}

func text(s string) disk.Frame { return disk.Frame{Data: []byte(s)} }

// sampleLogs is what the folder in testdata/format2.zip was given.
func sampleLogs() map[disk.LogID][]disk.Frame {
	return map[disk.LogID][]disk.Frame{
		edgeLog: {
			text("trimmed"), {Base: true, Data: []byte("base")}, {Data: bytes.Repeat([]byte("long"), 25_000)},
			{Trim: true}, text("last"),
		},
		{Kind: disk.Plan}:           {{Base: true, Trim: true, Data: []byte("1")}, {Base: true, Trim: true, Data: []byte("2")}},
		{Kind: disk.Replica, N: 12}: {text("a"), {Base: true, Data: []byte("unfinished")}},
		backupLog:                   {text("copy")},
	}
}

func expectLogs(t *testing.T, dir string, want map[disk.LogID][]disk.Frame) {
	t.Helper()
	u := openAs(t, osFileSystem{}, dir)
	defer u.mustClose(t)
	for id, frames := range want {
		if got := u.logs[id]; got.Damaged || !sameFrames(got.Frames, afterTrim(frames)) || len(u.logs) != len(want) {
			t.Errorf("%s, one of %d logs, has %d frames; Damaged = %v", nameOf(id), len(u.logs), len(got.Frames), got.Damaged)
		}
	}
}

func TestRealFiles(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "logs")
	logs := sampleLogs()
	logs[edgeLog] = append(logs[edgeLog], disk.Frame{Data: bytes.Repeat([]byte("32 MiB. "), 4<<20)})
	u := openAs(t, osFileSystem{}, dir)
	for id, frames := range logs {
		for _, f := range frames {
			u.Write(id, f)
		}
		u.await(len(frames))
		u.Read(id)
		if c := <-u.loaded; !sameFrames(c.Frames, afterTrim(frames)) {
			t.Errorf("read back %d frames of %s", len(c.Frames), nameOf(id))
		}
	}
	u.mustClose(t)
	if err := os.WriteFile(filepath.Join(dir, "edge-0", ".DS_Store"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	expectLogs(t, dir, logs)
}

// The archive was written by the first release of format 2, over several runs, and with the edge's frames twice. Never regenerate it.
func TestFormat2StaysReadable(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format2.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	dir := t.TempDir()
	if err := os.CopyFS(dir, archive); err != nil {
		t.Fatal(err)
	}
	expectLogs(t, dir, sampleLogs())
}

func TestAfterTrim(t *testing.T) {
	frames := []disk.Frame{{Trim: true}, {Base: true}, {Base: true}, {}, {Trim: true}, {Base: true}, {Base: true, Trim: true}}
	for i, want := range []int{1, 2, 3, 4, 3, 4, 1} {
		if got := len(afterTrim(frames[:i+1])); got != want {
			t.Errorf("%d of %d frames kept; want %d", got, i+1, want)
		}
	}
}

func TestBackupIsWrittenAtOnceAndSyncedOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		u := openAs(t, fs, "logs")
		var frames []disk.Frame
		for i := range 250 {
			frames = append(frames, text(fmt.Sprint("frame ", i)))
			u.Write(backupLog, frames[i])
			time.Sleep(10 * time.Millisecond)
		}
		if len(u.saves) != 3 {
			t.Errorf("%d syncs in 2.5 s; want 3", len(u.saves))
		}
		if b, _ := fs.ReadFile("logs/backup-7/"+segmentName(1), nil); !bytes.Contains(b, []byte("frame 249")) {
			t.Error("the last frame is not in its file")
		}
		u.Read(backupLog)
		u.Write(backupLog, text("too late for that read"))
		if c := <-u.loaded; !sameFrames(c.Frames, frames) {
			t.Errorf("read back %d of %d frames", len(c.Frames), len(frames))
		}
		u.await(len(frames) + 1)
		start := time.Now()
		u.Write(backupLog, disk.Frame{Data: make([]byte, lazySyncBytes)})
		if u.await(1); time.Since(start) >= lazySyncGap/2 {
			t.Error("a large backlog waited for the next second")
		}
		u.mustClose(t)
	})
}

func TestFailingDiskOnlyDelays(t *testing.T) {
	for op, cause := range map[string]error{"sync": syscall.EIO, "write": syscall.ENOSPC} {
		for _, earlier := range []int{0, 1} {
			synctest.Test(t, func(t *testing.T) {
				fs := newMemFS(1)
				u := openAs(t, fs, "logs")
				for range earlier {
					u.Write(edgeLog, text("earlier"))
				}
				u.await(earlier)
				synctest.Wait()
				healed, tries := time.Now().Add(time.Minute), 0
				fs.fault = func(_ int, name string) error {
					if name == op && time.Now().Before(healed) {
						tries++
						return cause
					}
					return nil
				}
				u.Write(edgeLog, text("delayed"))
				time.Sleep(59 * time.Second)
				if !errors.Is(u.Err(), cause) || len(u.saves) > 0 {
					t.Errorf("while each %s fails: %d saves, and Err = %v", op, len(u.saves), u.Err())
				}
				u.await(1)
				if synctest.Wait(); u.Err() != nil || tries > 1000 {
					t.Errorf("healed after %d tries, and Err = %v", tries, u.Err())
				}
				u.mustClose(t)
				fs.root.losePower()
				u = openAs(t, fs, "logs")
				if got := u.logs[edgeLog].Frames; len(got) != earlier+1 {
					t.Errorf("%d frames survived; want %d", len(got), earlier+1)
				}
				u.mustClose(t)
			})
		}
	}
}

func TestCloseSavesOrSaysWhyNot(t *testing.T) {
	for _, space := range []int{0, 1} {
		fs := newMemFS(1)
		fs.space = space
		u := openAs(t, fs, "logs")
		u.Write(backupLog, text("queued"))
		if err := u.Close(); len(u.saves) != 1-space || errors.Is(err, syscall.ENOSPC) != (space == 1) {
			t.Errorf("space %d: %d saves, and Close = %v", space, len(u.saves), err)
		}
	}
}
