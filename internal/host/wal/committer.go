package wal

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/disk"
)

const (
	// shareBytes is how much one commit takes of any log but the edge's, so that no answer waits long for another log's bytes.
	shareBytes = 64 << 10

	// checkpointAfter bounds how far the logs' own files are behind on a quiet node.
	checkpointAfter = 5 * time.Second

	// A journal is made only on a disk with so many times its size free. The logs of a smaller one need the room more, and sync their own files.
	journalsFree = 8
)

// Saved says that so many more frames of a log are synced.
type Saved struct {
	Log    disk.LogID
	Frames int
}

// committer saves the frames of all logs through the journal, on one goroutine, and makes checkpoints on another.
type committer struct {
	journal *journal
	config  Config
	wake    signal
	quit    chan struct{}
	done    sync.WaitGroup
	begun   sync.Once
	stopped sync.Once

	ready  atomic.Bool // The journal has its file, and is to be used.
	stuck  atomic.Bool // The last checkpoint failed in part, so it is no use waiting for one.
	queued atomic.Bool // A log has been listed since the last Commit.

	mu     sync.Mutex
	listed []*worker

	// For the committing goroutine alone.
	boarding []*worker
	riders   []*worker // It holds their locks, and they have entries.
	taken    []*worker // The last commit had entries of these.
	entries  []entry
	saved    []Saved
}

func newCommitter(j *journal, c Config) *committer {
	return &committer{journal: j, config: c, wake: newSignal(), quit: make(chan struct{})}
}

// Commit starts to save what Write has queued, so that all of it shares one sync. It never blocks, and does nothing without a journal.
func (s *Store) Commit() {
	if c := s.committer; c.queued.Load() {
		c.queued.Store(false)
		c.wake.raise()
	}
}

// UseJournal has each log go over to the journal once there is one, until Close. The caller then owes Commit and Config.Committed.
// It must first see to it that no earlier release opens the folder, since those know no journal.
func (s *Store) UseJournal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.committer; !s.closed {
		c.begun.Do(func() {
			c.done.Go(c.run)
			c.done.Go(func() { c.keep(s.wakeAll) })
		})
	}
}

func (s *Store) wakeAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.workers {
		k.wake.raise()
	}
}

// list has the next commit look at a log.
func (c *committer) list(k *worker) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !k.listed {
		k.listed, c.listed = true, append(c.listed, k)
	}
	c.queued.Store(true)
}

func (c *committer) run() {
	for {
		for c.turn() {
		}
		select {
		case <-c.wake:
		case <-c.quit:
			return
		}
	}
}

// urgency puts the edge's log first, and copies last.
func urgency(k *worker) int {
	switch {
	case k.id.Kind == disk.Edge:
		return 0
	case isCopy(k.id):
		return 2
	}
	return 1
}

// board stages the frames of the logs that are listed.
func (c *committer) board() {
	c.mu.Lock()
	c.boarding, c.listed = c.listed, c.boarding[:0]
	for _, k := range c.boarding {
		k.listed = false
	}
	c.mu.Unlock()
	for _, k := range c.boarding {
		if !k.hold.TryLock() { // Whoever has it lists the log again.
			continue
		}
		if k.board() {
			c.riders = append(c.riders, k)
		} else {
			k.hold.Unlock()
		}
	}
	slices.SortStableFunc(c.riders, func(a, b *worker) int { return cmp.Compare(urgency(a), urgency(b)) })
}

// turn makes one commit, and reports whether there was anything for it.
func (c *committer) turn() bool {
	c.board()
	if len(c.riders) == 0 {
		return false
	}
	used := c.journal.used()
	c.taken = c.taken[:0]
	for _, k := range c.riders {
		if k.waits(used) && !c.stuck.Load() {
			continue
		}
		front, back := k.writer.entries, []entry(nil)
		if k.id.Kind != disk.Edge {
			front, back = split(front, shareBytes)
		}
		c.entries, k.writer.entries, c.taken = append(c.entries, front...), back, append(c.taken, k)
	}
	if len(c.taken) == 0 {
		return false
	}
	start := time.Now()
	err := c.journal.save(c.entries)
	clear(c.entries)
	c.entries = c.entries[:0]
	c.alight(time.Since(start), err)
	return true
}

// waits reports whether a log leaves the rest of the journal to more urgent ones, until the checkpoint is done.
func (k *worker) waits(used sixteenths) bool {
	flood := k.writer.writtenBytes >= shareBytes/2
	return k.id.Kind != disk.Edge && flood && used >= floodsWaitAt || isCopy(k.id) && used >= copiesWaitAt
}

// alight reports on the logs whose last entries a commit has taken, and lets them go.
func (c *committer) alight(took time.Duration, err error) {
	done := c.boarding[:0]
	c.saved = c.saved[:0]
	for i, k := range c.taken {
		if c.config.Synced != nil && (i == 0 || c.taken[i-1].id.Kind != k.id.Kind) {
			c.config.Synced(k.id.Kind, took)
		}
		if err == nil && len(k.writer.entries) > 0 {
			continue
		}
		if frames := k.alight(err); frames > 0 {
			c.saved = append(c.saved, Saved{k.id, frames})
		}
		done = append(done, k)
	}
	if len(c.saved) > 0 {
		c.config.Committed(c.saved)
	}
	c.riders = slices.DeleteFunc(c.riders, func(k *worker) bool { return slices.Contains(done, k) })
	for _, k := range done {
		k.letGo()
	}
}

// keep makes the journal's file, calls made, and then makes the checkpoints.
func (c *committer) keep(made func()) {
	j := c.journal
	wait := func(d time.Duration, or signal) bool {
		select {
		case <-time.After(d):
		case <-or:
		case <-c.quit:
			return false
		}
		return true
	}
	for told := false; ; told = true {
		err := errNoRoomForJournal
		if j.exists() || j.fs.Free(j.dir) >= journalsFree*lanes*j.blocks*blockSize {
			err = j.create(func() { wait(fillPause, nil) })
		}
		if err == nil {
			break
		}
		if !told {
			c.config.Log.Warn("there is no journal yet, so each log syncs its own files, which is slower", "cause", err)
		}
		if !wait(checkpointAfter, nil) {
			return
		}
	}
	c.ready.Store(true)
	made()
	for pause := backoff(0); wait(checkpointAfter, j.half); {
		if len(j.debts.paths()) == 0 && j.used() < checkpointAt {
			continue
		}
		err := j.checkpoint()
		select {
		case <-j.half: // The commits during the checkpoint have raised it.
		default:
		}
		cause := err
		if unpaid := j.debts.unpaid(); len(unpaid) > 0 {
			cause = j.debts.failure(unpaid[0])
		}
		if wasStuck := c.stuck.Swap(cause != nil); cause != nil && !wasStuck {
			c.config.Log.Warn("a file of a log takes no writes, so the journal keeps them; replace the disk", "cause", cause)
		}
		if j.used() >= checkpointAt && !c.stuck.Load() {
			j.half.raise()
		}
		c.wake.raise()
		if err == nil {
			pause = 0
		} else if !wait(pause.next(), nil) {
			return
		}
	}
}

var errNoRoomForJournal = errors.New("the disk has too little room")

// stop is for when the workers have finished. It leaves the logs' own files whole, if they take their writes.
func (c *committer) stop() {
	c.stopped.Do(func() {
		close(c.quit)
		c.done.Wait()
		if c.ready.Load() {
			if err := c.journal.settle(); err != nil {
				c.config.Log.Warn("the next start will replay the journal", "cause", err)
			}
		}
		c.journal.close()
	})
}

// ride is the worker's own goroutine once the committer saves its frames. It does all that may wait for the disk, and returns
// with the writer's lock when it is time to stop.
func (k *worker) ride() {
	k.hold.Lock()
	k.writer.journal = k.committer.journal
	k.mu.Lock()
	k.riding = true
	k.mu.Unlock()
	for rested := true; !k.collect(); {
		w := k.writer
		if k.pausing = k.pausing && !rested; !k.pausing {
			if err := w.prepare(); err != nil {
				k.rest(err)
			} else {
				k.warnOfReceipt()
				k.reportRoom()
			}
		}
		if rested && !k.pausing {
			w.seal()
		}
		k.letGo()
		k.committer.wake.raise()
		select {
		case <-k.wake:
			rested = false
		case <-k.timer.C:
			rested = true
		}
		k.hold.Lock()
	}
}

// letGo gives up the writer's lock, and lists the log again if it has more to save.
func (k *worker) letGo() {
	more := len(k.writer.unsaved) > 0
	k.hold.Unlock()
	k.mu.Lock()
	more = more || len(k.inbox) > 0
	k.mu.Unlock()
	if more {
		k.committer.list(k)
	}
}

// board turns some of the log's frames into entries, and reports whether it has any.
func (k *worker) board() bool {
	w := k.writer
	k.mu.Lock()
	reading := len(k.reads) > 0 // A read counts on the inbox, and has woken the worker.
	if !reading {
		k.emptyInbox()
	}
	k.mu.Unlock()
	if reading || k.pausing {
		return false
	}
	if !w.prepared() {
		k.wake.raise()
		return false
	}
	err := w.stageUpTo(shareBytes)
	if err == nil && w.written > 0 {
		err = w.enterRest()
	}
	if err != nil {
		k.rest(err)
	} else if w.written == 0 {
		k.reportRoom()
	}
	return w.written > 0
}

// alight takes the result of the commit that had the last of the log's entries.
func (k *worker) alight(err error) (frames int) {
	if frames, err = k.writer.entered(err); err != nil {
		k.rest(err)
		return 0
	}
	k.pause = 0
	k.timer.Reset(sealAfter)
	k.reportRoom()
	return frames
}

// rest reports a failure, and keeps the log out of the commits for a while.
func (k *worker) rest(err error) {
	k.report(err)
	k.pausing = true
	k.timer.Reset(k.pause.next())
}
