package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// journal lets one sync save the writes of every log. It is a redo log in front of their files: a write is synced here,
// is kept in memory as a debt to its file, and reaches that file at the next checkpoint. So a file never has a frame before
// the journal has it, and a start pays all debts before it reads a log. It has no goroutine or clock of its own.
// See journal/one-journal.md.
type journal struct {
	fs     fileSystem
	dir    string
	prefix string // The paths of the logs' files begin with it.
	scale
	half signal // It is raised when a checkpoint is due.

	trustsSync    atomic.Bool
	debts         debts
	unpaidAtStart map[string]error

	checkpointing sync.Mutex // It is taken before appending.

	appending sync.Mutex
	ring      *ring // It is nil until there is a file.
	paid      point // The files have all that came before this.
	records   []record
	buf       []byte
}

// scale is smaller in tests.
type scale struct {
	blocks   int // A lane has so many.
	together int // A checkpoint that something waits for syncs so many files at once.
}

var fullScale = scale{ringBlocks, 16}

// entry is a write that is to be committed.
type entry struct {
	record

	// lead is what lies before it in its block of the file. A power cut in a checkpoint may ruin that block, so the journal
	// has all of it. Only a log that is written twice gives any.
	lead []byte
}

// split takes about so many bytes from the front of some entries. It cuts one only between two blocks of its file.
func split(entries []entry, bytes int) (front, back []entry) {
	for i, e := range entries {
		at := blockStart(e.offset+max(bytes, 0)) + blockSize
		if bytes <= 0 {
			return entries[:i], entries[i:]
		} else if at < e.end() {
			front = slices.Clone(entries[:i+1])
			front[i].span, entries[i].span, entries[i].lead = e.cut(0, at), e.cut(at, e.end()), nil
			return front, entries[i:]
		}
		bytes -= recordOverhead + len(e.path) + len(e.lead) + len(e.data)
	}
	return entries, nil
}

func newJournal(fsys fileSystem, dir string, s scale) *journal {
	return &journal{fs: fsys, dir: dir, prefix: dir + string(filepath.Separator), scale: s, half: newSignal(), debts: debts{files: map[string]*debt{}}}
}

// within returns a path as a record has it.
func (j *journal) within(path string) string {
	return strings.TrimPrefix(path, j.prefix)
}

// load takes the debts from the file, if there is one, and changes nothing.
func (j *journal) load() (*replay, error) {
	r, err := readRing(j.fs, j.dir, j.blocks)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	j.debts.add(r.records)
	return r, nil
}

// openJournal brings the logs' files up to date. It sets aside the logs whose writes are lost, and returns their names.
func openJournal(fsys fileSystem, dir string, s scale) (j *journal, harmed []string, err error) {
	j = newJournal(fsys, dir, s)
	r, err := j.load()
	if r == nil {
		return j, nil, err
	}
	if r.last != nil {
		if j.ring, err = r.resume(fsys, dir, j.blocks); err != nil {
			return nil, nil, err
		}
		j.paid = j.ring.kept
	}
	if harmed, err = j.giveUp(r.harmed); err == nil && j.ring != nil {
		err = j.settle()
	} else if err == nil {
		j.debts.files = map[string]*debt{}
		err = errors.Join(fsys.RemoveAll(ringPath(dir)), fsys.SyncDir(filepath.Dir(ringPath(dir))))
	}
	if err != nil {
		j.close()
		return nil, nil, err
	}
	j.unpaidAtStart = map[string]error{}
	for _, path := range j.debts.unpaid() {
		j.unpaidAtStart[path] = j.debts.failure(path)
	}
	return j, harmed, nil
}

// giveUp sets some logs aside as damaged, with all that the journal still has of them.
func (j *journal) giveUp(logs logSet) (harmed []string, _ error) {
	if logs == 0 {
		return nil, nil
	}
	j.debts.close()
	j.pay(j.together)
	names, err := j.fs.List(j.dir)
	for _, name := range names {
		if _, isLog := parseName(name); isLog && logOf(name)&logs != 0 && err == nil {
			harmed, err = append(harmed, name), setAside(j.fs, filepath.Join(j.dir, name))
		}
	}
	return harmed, errors.Join(err, j.fs.SyncDir(j.dir)) // An earlier start may have got as far as the renaming.
}

// create makes the file, unless there is one.
func (j *journal) create(rest func()) error {
	if j.exists() {
		return nil
	}
	r, err := createRing(j.fs, j.dir, j.blocks, rest)
	if err == nil {
		j.appending.Lock()
		defer j.appending.Unlock()
		j.ring, j.paid = r, r.kept
	}
	return err
}

func (j *journal) exists() bool {
	j.appending.Lock()
	defer j.appending.Unlock()
	return j.ring != nil
}

func (j *journal) close() {
	if j.ring != nil {
		_ = j.ring.file.Close() // It was synced.
	}
}

// sixteenths is a part of a lane.
type sixteenths int

// These say what happens once so much has been written since the last checkpoint began.
const (
	checkpointAt sixteenths = 8  // A checkpoint is due.
	floodsWaitAt sixteenths = 10 // Any log but the edge's waits for it with a backlog.
	copiesWaitAt sixteenths = 12 // Copies wait with even one frame.
	fullAt       sixteenths = 14 // The rest is for the debts that a checkpoint could not pay.
	wholeLane    sixteenths = 16
)

func (j *journal) blocksIn(part sixteenths) int { return j.blocks * int(part) / int(wholeLane) }

// triesAtOnce lets a commit pass over a bad block before any log hears of a failure.
const triesAtOnce = 3

var errJournalFull = errors.New("the journal is full of writes that the logs' files do not take")

// save syncs some entries, in as many commits as that takes. After an error, a start may find any first part of them.
func (j *journal) save(entries []entry) error {
	for len(entries) > 0 {
		var front []entry
		front, entries = split(entries, j.blocksIn(1)*blockSize)
		err := j.commit(front)
		if errors.Is(err, errJournalFull) {
			if err = j.makeRoom(); err == nil {
				err = j.commit(front)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// makeRoom waits for the checkpoint that is under way, and makes another only if that has freed nothing.
func (j *journal) makeRoom() error {
	j.checkpointing.Lock()
	crowded := j.used() >= floodsWaitAt
	j.checkpointing.Unlock()
	if crowded {
		return j.settle()
	}
	return j.announce()
}

func (j *journal) commit(entries []entry) error {
	j.appending.Lock()
	defer j.appending.Unlock()
	j.records = j.debts.withLeads(j.records[:0], entries)
	defer clear(j.records)
	if err := j.append(j.records, j.blocksIn(wholeLane-fullAt)); err != nil {
		return err
	}
	if j.debts.add(j.records); j.ring.synced-j.paid.place >= j.blocksIn(checkpointAt) {
		j.half.raise()
	}
	return nil
}

// append makes one commit, which leaves so many blocks free. It has a second sync if a log needs one, or if it is no log's own.
func (j *journal) append(records []record, spare int) (err error) {
	var logs logSet
	twice := len(records) == 0
	for _, r := range records {
		logs, twice = logs|r.log(), twice || r.twice
	}
	j.buf = pack(j.buf[:0], records)
	for range triesAtOnce {
		at, fits := j.ring.place(len(j.buf)/blockSize, spare)
		if !fits || err != nil && at < j.ring.next { // There is no room beyond what may be a bad block.
			return errors.Join(errJournalFull, err)
		}
		if err = j.ring.write(j.buf, at, logs, j.paid, twice && !j.trustsSync.Load()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the journal: %w", err)
}

// used is how much the next checkpoint would free.
func (j *journal) used() sixteenths {
	j.appending.Lock()
	defer j.appending.Unlock()
	return sixteenths((j.ring.synced - j.paid.place) / j.blocksIn(1))
}
