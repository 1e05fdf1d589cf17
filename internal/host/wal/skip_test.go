package wal

import (
	"syscall"
	"testing"
)

// See journal/bugs/a-skipped-frame-outlived-its-erasure.md.
func TestAFrameThatFailedAndWasSkippedDoesNotFollowItsErasure(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		r.w.pool.isCopy = true
		r.give(100, false, false)
		r.mustSave()
		r.fs.space = 1
		pieces := r.w.current().room() / maxPiece
		for _, s := range r.w.pool.spares {
			pieces += (s.size - segmentOverhead - pieceOverhead) / maxPiece
		}
		r.give(pieces*maxPieceData, false, false) // It fits only if it begins in the segment that fails.
		if err := r.w.stage(); err != nil || r.w.written != 1 {
			r.failf("%d frames are staged: %v", r.w.written, err)
		}
		r.fs.fault = faultAt(r.fs.ops+2, 1, 1000) // the sync after the write
		r.settle()
		r.give(0, true, true)
		if r.saved != 1 {
			r.failf("%d frames are saved before the erasure", r.saved)
		}
		for range seed { // Some number of them ends just before a piece that the failed write left behind.
			r.give(10, false, false)
		}
		r.mustSave()
		r.fs.space = 0
		r.mustOpen()
		r.restartEveryWay()
	}
}

func TestFaultsOnTopOfFaultsInACopyWithNoRoom(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t, seed)
		r.give(100, false, false)
		r.mustSave()
		r.fs.space = 1
		for range 10 {
			r.w.pool.isCopy, r.fs.fault = true, func(int, string) error {
				if r.rand.IntN(4) == 0 {
					return syscall.EIO
				}
				return nil
			}
			for range 1 + r.rand.IntN(12) {
				r.giveAny()
				_, _ = r.turn()
			}
			if r.rand.IntN(2) == 0 {
				r.fs.root.losePower()
			}
			r.mustOpen()
		}
	}
}
