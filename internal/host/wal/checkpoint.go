package wal

import (
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// checkpoint pays the debts, and lets the journal use their blocks again once its next commit has said so. Commits go on meanwhile.
// What a file does not take is committed once more, so a bad place in one log holds up no other.
// It syncs few files at once, since commits wait for the same disk.
func (j *journal) checkpoint() error {
	return j.checkpointBy(min(1+len(j.debts.paths())/16, j.together))
}

func (j *journal) checkpointBy(together int) error {
	j.checkpointing.Lock()
	defer j.checkpointing.Unlock()
	j.appending.Lock()
	begun, proven := j.ring.now(), j.ring.proven
	j.debts.close()
	j.appending.Unlock()

	raiseTally(j.fs, j.dir, proven)
	unpaid := j.pay(together)

	j.appending.Lock()
	defer j.appending.Unlock()
	var again []record
	for _, path := range unpaid {
		f := j.debts.to(path)
		for _, s := range slices.Concat(f.due, f.fresh) {
			again = append(again, record{path, s, f.twice})
		}
	}
	if len(again) > 0 {
		if err := j.append(again, triesAtOnce); err != nil { // The commit that frees their room may meet a bad block.
			return errors.Join(err, j.debts.failure(unpaid[0]))
		}
	}
	j.paid = begun
	return nil
}

// announce has a commit say what the last checkpoint has done, unless one has.
func (j *journal) announce() error {
	j.appending.Lock()
	defer j.appending.Unlock()
	if j.ring.kept == j.paid {
		return nil
	}
	return j.append(nil, 0)
}

// settle leaves a start nothing to replay but what a file does not take.
func (j *journal) settle() error {
	err := j.announce() // A checkpoint may need the room.
	if err == nil {
		err = j.checkpointBy(j.together)
	}
	if err == nil {
		err = j.announce()
	}
	return err
}

// pay writes and syncs what is due, and returns the files that failed. One that is gone was a spare, or its log will miss it.
func (j *journal) pay(together int) (unpaid []string) {
	var paying errgroup.Group
	paying.SetLimit(together)
	for _, path := range j.debts.paths() {
		paying.Go(func() error {
			left, err := j.debts.to(path).pay(j.fs, filepath.Join(j.dir, path))
			j.debts.note(path, left, unlessMissing(err))
			return nil
		})
	}
	_ = paying.Wait() // The debts have the errors.
	return j.debts.unpaid()
}

// pay returns what the file has not taken. That is only the stretches that failed, so a bad block leaves the journal little to keep.
// It does each twice for a log that asks for that, so that neither one lost write nor one dropped sync loses anything.
func (d debt) pay(fsys fileSystem, path string) (left []span, failure error) {
	if len(d.due) == 0 {
		return nil, nil
	}
	f, err := fsys.Open(path)
	if err != nil {
		return d.due, err
	}
	defer f.Close() // What counts is synced.
	for _, stretch := range stretchesOf(d.due) {
		if err = saveAll(f, stretch); err == nil && d.twice {
			err = saveAll(f, stretch)
		}
		if err != nil {
			left, failure = append(left, stretch...), err
		}
	}
	return left, failure
}

// stretchesOf sorts writes by the lazySyncBytes of their file that they lie in, and keeps their order within each.
// Each stretch has a sync of its own, since a commit may have to wait for a sync of the same disk.
func stretchesOf(spans []span) (stretches [][]span) {
	for _, s := range spans {
		for i := s.offset / lazySyncBytes; i*lazySyncBytes < s.end(); i++ {
			stretches = append(stretches, make([][]span, max(i+1-len(stretches), 0))...)
			stretches[i] = append(stretches[i], s.cut(i*lazySyncBytes, (i+1)*lazySyncBytes))
		}
	}
	return slices.DeleteFunc(stretches, func(stretch []span) bool { return stretch == nil })
}

func saveAll(f file, spans []span) error {
	last := len(spans) - 1
	for _, s := range spans[:last] {
		if err := f.Put(s); err != nil {
			return err
		}
	}
	return f.Save(spans[last], span{})
}

// refusal says why a file is to get no more writes for now. Its writer then prefers another segment.
// A write that passes the journal by must also keep off the files that a start may yet replay older writes to.
func (j *journal) refusal(path string, passesBy bool) error {
	if path = j.within(path); passesBy {
		return j.unpaidAtStart[path]
	}
	return j.debts.failure(path)
}

// paidUp shows the logs' files as they will be after the next checkpoint.
type paidUp struct {
	fileSystem
	journal *journal
}

// read takes the debt first, since a checkpoint may pay and forget it while the file is being read.
func (p paidUp) read(path string, from, bytes int, read func() ([]byte, error)) ([]byte, error) {
	owed := p.journal.debts.copyOf(p.journal.within(path), from, from+bytes)
	content, err := read()
	if err != nil {
		return content, err
	}
	for _, s := range owed {
		content = append(content, make([]byte, max(s.end()-from-len(content), 0))...)
		copy(content[s.offset-from:], s.data)
	}
	return content, nil
}

func (p paidUp) ReadFile(path string, into []byte) ([]byte, error) {
	return p.read(path, 0, maxSegment, func() ([]byte, error) { return p.fileSystem.ReadFile(path, into) })
}

func (p paidUp) ReadHead(path string, bytes int) ([]byte, error) {
	return p.read(path, 0, bytes, func() ([]byte, error) { return p.fileSystem.ReadHead(path, bytes) })
}

func (p paidUp) ReadBlock(path string, at int) ([]byte, error) {
	return p.read(path, at, blockSize, func() ([]byte, error) { return p.fileSystem.ReadBlock(path, at) })
}

// MkdirAll has the journal forget the files of a log that was set aside, before new ones take their names.
func (p paidUp) MkdirAll(dir string) error {
	if _, err := p.List(dir + damagedSuffix); err == nil && p.journal.exists() {
		if err := p.journal.settle(); err != nil {
			return err
		}
	}
	return p.fileSystem.MkdirAll(dir)
}

// Checkpoint brings the files of a folder's logs up to date with its journal, as a start would. It is for those who then look
// at the files themselves. The caller sees to it that no Store has the folder.
func Checkpoint(dir string) error {
	j, _, err := openJournal(osFileSystem{}, filepath.Clean(dir), fullScale)
	if err == nil {
		j.close()
	}
	return err
}
