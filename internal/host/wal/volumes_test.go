package wal

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

func volumeOf(fill byte) disk.Frame {
	return disk.Frame{Base: true, Trim: true, Data: bytes.Repeat([]byte{fill}, lazySyncBytes+1000)}
}

func TestAVolumeIsTheOldOneOrTheNewWhereverThePowerFails(t *testing.T) {
	for last := 1; ; last++ {
		fs := newMemFS(uint64(last))
		u := openAs(t, fs, "log")
		u.Write(volumeID(3), volumeOf('a'))
		u.await(1)
		fs.mu.Lock()
		before := fs.ops
		fs.fault = func(op int, _ string) error { return map[bool]error{true: errKilled}[op >= before+last] }
		fs.mu.Unlock()
		u.Write(volumeID(3), volumeOf('b'))
		u.mustClose(t)
		finished := fs.ops < before+last
		fs.fault = nil
		fs.root.losePower()

		u = openAs(t, fs, "log")
		u.Read(volumeID(3))
		head, whole := u.logs[volumeID(3)].Frames[0].Data, (<-u.loaded).Frames[0].Data
		u.mustClose(t)
		if len(head) != disk.VolumeHead || !bytes.Equal(whole, volumeOf(head[0]).Data) || finished && head[0] != 'b' {
			t.Fatalf("a cut at operation %d leaves %d bytes of %c", last, len(whole), head[0])
		}
		if finished {
			return
		}
	}
}

func TestAVolumeThatFindsNoRoomHoldsUpNoErasure(t *testing.T) {
	fs := newMemFS(1)
	fs.space = len(volumeOf(0).Data) * 3 / 2
	u := openAs(t, fs, "log")
	u.Write(volumeID(0), volumeOf('a'))
	u.await(1)
	u.Write(volumeID(1), volumeOf('b'))
	u.Write(volumeID(0), disk.Frame{Base: true, Trim: true})
	u.await(2)
	u.mustClose(t)
	u = openAs(t, fs, "log")
	defer u.mustClose(t)
	if _, kept := u.logs[volumeID(1)]; !kept || len(u.logs) != 1 {
		t.Errorf("it finds %v", slices.Collect(maps.Keys(u.logs)))
	}
}

func TestAVolumeThatFailsToReadMayReadLater(t *testing.T) {
	fs := newMemFS(1)
	u := openAs(t, fs, "log")
	defer u.mustClose(t)
	u.Write(volumeID(0), volumeOf('a'))
	u.await(1)
	u.Read(volumeID(1))
	if missing := <-u.loaded; !missing.Damaged || missing.Unread {
		t.Errorf("a missing volume reads as %+v", missing)
	}
	fs.failEvery("read", syscall.EMFILE)
	u.Read(volumeID(0))
	if failed := <-u.loaded; !failed.Unread {
		t.Errorf("a failed read gives %+v", failed)
	}
}

func (m *memFS) failEvery(operation string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = func(_ int, name string) error { return map[string]error{operation: err}[name] }
}

func TestAnIdleLogSeesTheSpaceThatVolumesTake(t *testing.T) {
	onDiskOf(t, 64<<20, func(t *testing.T, _ *memFS, u *user) {
		u.Write(edgeLog, disk.Frame{Base: true})
		time.Sleep(time.Minute)
		before := u.Space()
		u.Write(volumeID(0), disk.Frame{Data: make([]byte, 1<<20)})
		time.Sleep(time.Minute)
		if after := u.Space(); before.Spare-after.Spare < 900<<10 {
			t.Errorf("the log had %+v, and has %+v", before, after)
		}
	})
}

func TestOnlyAFullDiskAsksVolumesToGiveWay(t *testing.T) {
	for failure, full := range map[error]bool{syscall.EMFILE: false, syscall.EDQUOT: true} {
		onDiskOf(t, 64<<20, func(t *testing.T, fs *memFS, u *user) {
			u.Write(edgeLog, disk.Frame{Base: true})
			time.Sleep(time.Minute)
			fs.failEvery("create", failure)
			u.Write(edgeLog, disk.Frame{Reserve: 1 << 20})
			time.Sleep(time.Minute)
			if space := u.Space(); space.Spare > 1<<20 || (space.Unused() < 1<<20) != full {
				t.Errorf("after %v the log has %+v", failure, space)
			}
			fs.failEvery("create", nil)
			time.Sleep(time.Minute)
		})
	}
}

// unlistable fails so many times to list the volumes.
type unlistable struct {
	fileSystem
	failures int
}

func (u *unlistable) List(dir string) ([]string, error) {
	if filepath.Base(dir) == volumesDir && u.failures > 0 {
		u.failures--
		return nil, syscall.EIO
	}
	return u.fileSystem.List(dir)
}

func TestVolumesThatCannotBeListedDoNotPassForNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &unlistable{fileSystem: newMemFS(1)}
		u := openAs(t, fs, "logs")
		u.Write(volumeID(0), text("events"))
		u.mustClose(t)

		fs.failures = readTries + 3
		if s, _, err := open(Config{Dir: "logs", Log: quiet}, fs); err == nil {
			t.Error("the store opened without its volumes", s.Close())
		}
		u = openAs(t, fs, "logs")
		if u.mustClose(t); len(u.logs[volumeID(0)].Frames) == 0 {
			t.Error("a passing error hid the volume")
		}
	})
}

// A node has this many if it and both edges that it backs up are at the default size.
func BenchmarkOpenVolumes(b *testing.B) {
	const most = 3 * 4096
	c := Config{Dir: b.TempDir(), Log: quiet}
	v := &volumes{fs: osFileSystem{}, dir: filepath.Join(c.Dir, volumesDir)}
	err := v.fs.MkdirAll(v.dir)
	for n := range uint32(most) {
		err = errors.Join(err, os.WriteFile(v.path(n), make([]byte, 4096), 0o600))
	}
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := openVolumes(osFileSystem{}, c, map[disk.LogID]disk.Contents{}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAVolumeThatIsWrittenTwiceOutlastsOneDroppedSync(t *testing.T) {
	f := volumeOf('a')
	f.Twice = true
	for dropped, syncs := 1, 1; dropped <= syncs; dropped++ {
		fs := newMemFS(1)
		u := openAs(t, fs, "log")
		var volume *inode
		fs.mu.Lock()
		syncs = 0
		fs.onPut = func(n *inode, s span) {
			if bytes.HasPrefix(s.data, []byte("aaaa")) {
				volume = n
			}
		}
		fs.fault = func(_ int, name string) error {
			if name == "sync" && volume != nil && len(volume.dirty) > 0 {
				if syncs++; syncs == dropped {
					clear(volume.dirty)
					volume.disk = append(volume.disk, make([]byte, len(volume.cache)-len(volume.disk))...)
				}
			}
			return nil
		}
		fs.mu.Unlock()
		u.Write(volumeID(0), f)
		u.await(1)
		u.mustClose(t)
		if syncs == 0 || !bytes.Equal(volume.disk, f.Data) {
			t.Errorf("without sync %d of %d, the disk lacks a part of the volume", dropped, syncs)
		}
	}
}
