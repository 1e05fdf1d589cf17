package wal

import (
	"sync/atomic"
	"syscall"
	"testing"

	"headroom/internal/core/disk"
)

// badDevice fails every read of a file while it is told to.
type badDevice struct {
	osFileSystem
	failing atomic.Bool
}

func (d *badDevice) ReadFile(path string, into []byte) ([]byte, error) {
	if d.failing.Load() {
		return into, syscall.EIO
	}
	return d.osFileSystem.ReadFile(path, into)
}

// openUnread stores a copy, and starts again on a device that cannot read it.
func openUnread(t *testing.T, dir string) (*user, *badDevice) {
	u := openAs(t, osFileSystem{}, dir)
	u.Write(backupLog, text("first"))
	u.Write(backupLog, text("last"))
	u.await(2)
	u.mustClose(t)

	device := new(badDevice)
	device.failing.Store(true)
	var err error
	u.Store, u.logs, err = open(Config{
		Dir: dir, Log: quiet, SkimBackups: true,
		Saved:  func(_ disk.LogID, n int) { u.saves <- n },
		Loaded: func(_ disk.LogID, c disk.Contents) { u.loaded <- c },
	}, device)
	if err != nil || !u.logs[backupLog].Unread {
		t.Fatalf("the start finds %+v, %v", u.logs, err)
	}
	u.Read(backupLog)
	if c := <-u.loaded; !c.Unread {
		t.Fatalf("another read finds %+v", c)
	}
	return u, device
}

func TestACopyThatCannotBeReadAtAStartIsThereAtTheNext(t *testing.T) {
	dir := t.TempDir()
	u, _ := openUnread(t, dir)
	u.mustClose(t)
	expectLogs(t, dir, map[disk.LogID][]disk.Frame{backupLog: {text("first"), text("last")}})
}

func TestACopyGoesOnOnceItCanBeRead(t *testing.T) {
	dir := t.TempDir()
	u, device := openUnread(t, dir)
	device.failing.Store(false)
	u.Read(backupLog)
	if c := <-u.loaded; c.Damaged || !sameFrames(c.Frames, []disk.Frame{text("last")}) {
		t.Fatalf("the read finds %+v", c)
	}
	u.Write(backupLog, text("more"))
	u.mustClose(t)
	expectLogs(t, dir, map[disk.LogID][]disk.Frame{backupLog: {text("first"), text("last"), text("more")}})
}

func TestAWriteReplacesACopyThatCannotBeRead(t *testing.T) {
	dir := t.TempDir()
	u, _ := openUnread(t, dir)
	fresh := disk.Frame{Base: true, Trim: true, Data: []byte("fresh")}
	u.Write(backupLog, fresh)
	u.await(1)
	u.mustClose(t)
	expectLogs(t, dir, map[disk.LogID][]disk.Frame{backupLog: {fresh}})
}
