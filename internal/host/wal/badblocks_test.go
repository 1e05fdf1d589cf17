package wal

import (
	"bytes"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"headroom/internal/core/disk"
)

// badBlock is a disk on which one block fails to read until it is written.
type badBlock struct {
	*memFS
	path   string
	at     int
	mended bool
}

func withBadBlock(fs *memFS, path string, at int) *badBlock {
	d := &badBlock{memFS: fs.afterPowerLoss(), path: path, at: at}
	d.onPut = func(n *inode, s span) {
		d.mended = d.mended || n == d.find(path) && s.offset <= at && s.end() >= at+blockSize
	}
	return d
}

func (d *badBlock) unless(hit bool, path string) func([]byte, error) ([]byte, error) {
	return func(b []byte, err error) ([]byte, error) {
		if hit && path == d.path && !d.mended {
			return nil, syscall.EIO
		}
		return b, err
	}
}

func (d *badBlock) ReadFile(path string, into []byte) ([]byte, error) {
	return d.unless(true, path)(d.memFS.ReadFile(path, into))
}

func (d *badBlock) ReadHead(path string, bytes int) ([]byte, error) {
	return d.unless(d.at < bytes, path)(d.memFS.ReadHead(path, bytes))
}

func (d *badBlock) ReadBlock(path string, at int) ([]byte, error) {
	return d.unless(at == d.at, path)(d.memFS.ReadBlock(path, at))
}

// start returns what a start finds of the edge's log.
func (d *badBlock) start() (disk.Contents, error) {
	s, logs, err := open(Config{Dir: "logs", Log: quiet}, d)
	if err != nil {
		return disk.Contents{}, err
	}
	return logs[edgeLog], s.Close()
}

// Each block of each file is bad in turn. The logs have no seal, so nothing but their last pieces shows where they end.
func TestAStartDoesWithoutABadBlockOnlyIfItLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		started, blocks := 0, 0
		for seed := range uint64(16) {
			r := newMixedRig(t, seed)
			for range 1 + r.rand.IntN(6) {
				r.mustSave()
				r.giveAny()
			}
			r.syncOnly()
			for name, f := range r.fs.afterPowerLoss().find(testLog).entries {
				for at := 0; at < len(f.disk); at += blockSize {
					d := withBadBlock(r.fs, filepath.Join(testLog, name), at)
					switch c, err := d.start(); {
					case err == nil && !c.Damaged && sameFrames(c.Frames, afterTrim(r.given)):
						started++
					case !errors.Is(err, syscall.EIO) || d.find(d.path) == nil || !bytes.Equal(d.find(d.path).disk, f.disk):
						r.failf("block %d of %s has cost frames, or the file has changed: %v", at/blockSize, name, err)
					}
					blocks++
				}
			}
		}
		if started < blocks/2 {
			t.Errorf("a start did without %d blocks of %d", started, blocks)
		}
	})
}

func TestKnownIssueABadBlockThatMayHoldARecordKeepsANodeDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.give(100, false, false)
		r.mustSave()
		if _, err := withBadBlock(r.fs, r.w.current().path, blockSize).start(); !errors.Is(err, syscall.EIO) {
			t.Errorf("the start gives %v", err)
		}
	})
}

// It may be the only copy that is left of its edge's log.
func TestAnUnusedBadBlockDoesNotCostABackupItsCopy(t *testing.T) {
	r := newRig(t, 1)
	r.give(100, false, false)
	r.mustSave()
	copied := filepath.Join("logs", nameOf(backupLog))
	segment, size := filepath.Base(r.w.current().path), r.w.current().size
	r.must(errors.Join(r.fs.Rename(testLog, copied), r.fs.SyncDir("logs")))
	s, logs, err := open(Config{Dir: "logs", Log: quiet, SkimBackups: true}, withBadBlock(r.fs, filepath.Join(copied, segment), size-blockSize))
	r.must(err)
	if c := logs[backupLog]; c.Damaged || !sameFrames(c.Frames, r.given) {
		t.Errorf("the start finds %+v", c)
	}
	r.must(s.Close())
}

// Each block of each file is bad in turn, while the log is open. Its writer knows the last piece, so only one of the log's own blocks is missed.
func TestABadBlockHidesARunningLogOnlyIfItHoldsAPiece(t *testing.T) {
	r := newRig(t, 1)
	r.give(3*blockSize, false, false)
	r.mustSave()
	s := r.w.current()
	for at := 0; at < s.size; at += blockSize {
		r.w.pool.fs = &badBlock{memFS: r.fs, path: s.path, at: at}
		c, err := r.w.read(0)
		if used := at >= blockSize && at < s.end; used && (!c.Unread || !errors.Is(err, syscall.EIO)) || !used && (err != nil || !sameFrames(c.Frames, r.given)) {
			t.Errorf("with a bad block at %d, a log that ends at %d gives %d frames: %v", at, s.end, len(c.Frames), err)
		}
	}
}
