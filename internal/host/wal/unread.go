package wal

import (
	"path/filepath"
	"time"

	"headroom/internal/core/disk"
)

// A backup's copy that the device fails to read at a start may be the only one, and may read well later. So its files
// are left alone: each Read tries to open it again and answers as Open would, and only a Write gives it up.

func unreadLog(fsys fileSystem, dir string) (*writer, disk.Contents) {
	w := newWriter(fsys, dir)
	w.unread = true
	return w, disk.Contents{Damaged: true, Unread: true}
}

// awaitOpen returns when the log may be written to, or else false when the store is closed.
func (k *worker) awaitOpen() bool {
	var retry <-chan time.Time
	for k.writer.unread {
		select {
		case <-k.wake:
		case <-retry:
		}
		k.mu.Lock()
		written, reads, stopping := len(k.inbox) > 0, len(k.reads), k.stopping
		if !written {
			k.reads = nil
		}
		k.mu.Unlock()
		switch {
		case stopping:
			return false
		case written:
			k.report(k.giveUp())
			retry = time.After(longestPause)
		case reads > 0:
			contents := k.reopen()
			for range reads {
				k.config.Loaded(k.id, contents)
			}
		}
	}
	return true
}

func (k *worker) reopen() disk.Contents {
	fsys, dir := k.writer.pool.fs, k.writer.pool.dir
	w, contents, err := openLog(fsys, dir, true, k.config.Log)
	if err != nil {
		w, contents = unreadLog(fsys, dir)
	}
	k.writer, contents = w.withSoundPart(contents)
	return contents
}

func (k *worker) giveUp() error {
	fsys, dir := k.writer.pool.fs, k.writer.pool.dir
	_, err := fsys.List(dir)
	if err != nil && unlessMissing(err) == nil { // An earlier try got as far as the renaming.
		err = fsys.SyncDir(filepath.Dir(dir))
	} else {
		err = setAside(fsys, dir)
	}
	if err == nil {
		k.writer.unread, k.writer.lost = false, true
	}
	return err
}
