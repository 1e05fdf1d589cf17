package wal

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
)

// tally binds the journal to the logs' files. It is the serial number of a commit that they may have, and is kept as a receipt is.
// A folder's numbers begin at random. So a journal that is an old copy, or another folder's, is seen, where a replay would
// write over later frames and leave out the last. Zero says nothing.
type tally serial

const (
	tallyFile = "paid"

	// No journal gets so far ahead of its tally, and another folder's is this near once in a million.
	tallyReach = 1 << 43
)

func tallyPath(dir string) string { return filepath.Join(dir, journalDir, tallyFile) }

// readTally does without one that cannot be read, since a bad block must not stop the node.
func readTally(fsys fileSystem, dir string) tally {
	n, _ := readReceipt(fsys, tallyPath(dir))
	return tally(n)
}

// admits reports whether a journal whose newest commit is this one can be the folder's own.
func (t tally) admits(newest serial) bool { return t == 0 || newest-serial(t) < tallyReach }

// createTally returns where a new journal's numbers begin. It keeps those of an earlier try, whose file a power cut may bring back.
func createTally(fsys fileSystem, dir string) (serial, error) {
	first, err := readReceipt(fsys, tallyPath(dir))
	if err != nil {
		return 0, err
	}
	if first == 0 {
		first = 1 + rand.Uint64()>>1
	}
	f, err := openReceipt(fsys, tallyPath(dir))
	if err != nil {
		return 0, err
	}
	return serial(first), errors.Join(f.Save(span{data: receiptOf(nil, first)}, span{}), f.Close())
}

// raiseTally ignores errors, since one that is out of date only says less than it could.
func raiseTally(fsys fileSystem, dir string, to serial) {
	if to == 0 {
		return
	}
	if f, err := fsys.Open(tallyPath(dir)); err == nil {
		_ = errors.Join(f.Save(span{data: receiptOf(nil, uint64(to))}, span{}), f.Close())
	}
}
