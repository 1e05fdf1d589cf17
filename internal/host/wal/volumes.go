package wal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/disk"
)

const (
	volumesDir   = "events"
	volumeSuffix = ".volume"
)

// volumes keeps the logs of kind disk.Volume. There are thousands, and each is written whole, so they are plain files with one goroutine for all.
type volumes struct {
	fs     fileSystem
	dir    string
	config Config
	wake   signal
	made   bool // The folder is known to be there.

	mu       sync.Mutex
	unsaved  map[uint32]unsavedVolume
	reads    []uint32
	stopping bool
}

// unsavedVolume is the last of so many writes, which replaces the others.
type unsavedVolume struct {
	disk.Frame
	writes int
}

func volumeID(n uint32) disk.LogID { return disk.LogID{Kind: disk.Volume, N: n} }

func (v *volumes) path(n uint32) string { return filepath.Join(v.dir, fmt.Sprint(n, volumeSuffix)) }

// openVolumes adds the head of each volume to the logs. An edge can serve without one that fails to read, but not
// without their list, since it would write over them.
func openVolumes(fs fileSystem, c Config, logs map[disk.LogID]disk.Contents) (*volumes, error) {
	v := &volumes{fs: fs, dir: filepath.Join(c.Dir, volumesDir), config: c, wake: newSignal(), unsaved: map[uint32]unsavedVolume{}}
	var names []string
	err := patiently(func() (err error) {
		names, err = fs.List(v.dir)
		return unlessMissing(err)
	})
	if err != nil {
		return nil, err
	}
	const together = 16
	var reading errgroup.Group
	reading.SetLimit(together)
	for _, name := range names {
		n, err := strconv.ParseUint(strings.TrimSuffix(name, volumeSuffix), 10, 24)
		if err != nil {
			continue
		}
		reading.Go(func() error {
			contents := asVolume(fs.ReadHead(v.path(uint32(n)), disk.VolumeHead))
			v.mu.Lock()
			defer v.mu.Unlock()
			logs[volumeID(uint32(n))] = contents
			return nil
		})
	}
	return v, reading.Wait()
}

func asVolume(data []byte, err error) disk.Contents {
	if err != nil {
		return disk.Contents{Damaged: true, Unread: unlessMissing(err) != nil}
	}
	return disk.Contents{Frames: []disk.Frame{{Base: true, Trim: true, Data: data}}}
}

func (v *volumes) change(f func()) {
	v.mu.Lock()
	f()
	v.mu.Unlock()
	v.wake.raise()
}

func (v *volumes) write(n uint32, f disk.Frame) {
	v.change(func() { v.unsaved[n] = unsavedVolume{f, v.unsaved[n].writes + 1} })
}

func (v *volumes) read(n uint32) { v.change(func() { v.reads = append(v.reads, n) }) }

func (v *volumes) stop() { v.change(func() { v.stopping = true }) }

// run has the logs look at the disk again after each change, since the room for volumes is judged by what they see.
func (v *volumes) run(shared *sharedDisk) {
	for pause := backoff(0); ; {
		v.mu.Lock()
		unsaved, reads, stopping := maps.Clone(v.unsaved), v.reads, v.stopping
		v.reads = nil
		v.mu.Unlock()

		for _, n := range reads {
			if u, waits := unsaved[n]; waits {
				v.config.Loaded(volumeID(n), asVolume(u.Kept().Data, nil))
			} else {
				v.config.Loaded(volumeID(n), asVolume(v.fs.ReadFile(v.path(n), nil)))
			}
		}
		var failure error
		if len(unsaved) > 0 {
			failure = v.save(unsaved)
			shared.tell(nil)
		}
		var retry <-chan time.Time
		switch {
		case stopping:
			return
		case failure == nil:
			pause = 0
		default:
			if pause == 0 {
				v.config.Log.Error("the disk is not saving older events", "cause", failure)
			}
			retry = time.After(pause.next())
		}
		select {
		case <-v.wake:
		case <-retry:
		}
	}
}

// save syncs the folder once for all. A volume that fails holds up no other, which may be going to make room.
func (v *volumes) save(unsaved map[uint32]unsavedVolume) (failure error) {
	for n, u := range unsaved {
		if err := v.replace(v.path(n), u.Data, u.Twice); err != nil {
			failure = cmp.Or(failure, err)
			delete(unsaved, n)
		}
	}
	if err := v.fs.SyncDir(v.dir); err != nil {
		return cmp.Or(failure, err)
	}
	for n, u := range unsaved {
		v.report(n, u)
	}
	return failure
}

func (v *volumes) report(n uint32, u unsavedVolume) {
	v.mu.Lock()
	if later := v.unsaved[n]; later.writes == u.writes {
		delete(v.unsaved, n)
	} else {
		v.unsaved[n] = unsavedVolume{later.Frame, later.writes - u.writes}
	}
	v.mu.Unlock()
	v.config.Saved(volumeID(n), u.writes)
}

// replace syncs a part at a time, since a larger sync would hold up the edge's own log. A part that is saved twice outlasts one dropped sync.
func (v *volumes) replace(path string, data []byte, twice bool) error {
	if !v.made {
		if err := makeDir(v.fs, v.dir); err != nil {
			return err
		}
		v.made = true
	}
	if len(data) == 0 {
		return v.fs.RemoveAll(path)
	}
	unfinished := filepath.Join(v.dir, "next"+unfinishedSuffix)
	f, err := v.fs.Create(unfinished)
	if err != nil {
		v.made = false
		return err
	}
	for at := 0; at < len(data) && err == nil; at += lazySyncBytes {
		part := span{data, 0}.cut(at, at+lazySyncBytes)
		if err = saveInSteps(f, part); err == nil && twice {
			err = saveInSteps(f, part)
		}
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, v.fs.RemoveAll(unfinished))
	}
	return v.fs.Rename(unfinished, path)
}

// saveInSteps lets requests have the core between the writes, each of which takes new pages of the cache.
func saveInSteps(f file, s span) error {
	for ; len(s.data) > fillStep; s = s.cut(s.offset+fillStep, s.end()) {
		if err := f.Put(s.cut(0, s.offset+fillStep)); err != nil {
			return err
		}
	}
	return f.Save(s, span{})
}
