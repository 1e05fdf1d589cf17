package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// smallRing is lapped every few frames.
const smallRing = 64

// loadWithJournal leaves the journal unused now and then, as a node does until it knows its plan.
func (r *rig) loadWithJournal() (c disk.Contents, err error) {
	j, _, err := openJournal(r.fs, "logs", scale{r.ring, 1})
	if err == nil {
		err = j.create(func() {})
	}
	if err == nil {
		r.w, c, err = openLog(paidUp{r.fs, j}, testLog, false, quiet)
	}
	if r.journal = j; err == nil && (!r.wavers || r.rand.IntN(5) > 0) {
		r.w.journal = j
	}
	return c, err
}

func (r *rig) withJournal(blocks int) *rig {
	r.ring = blocks
	r.mustOpen()
	return r
}

func newJournalRig(t *testing.T, seed uint64) *rig {
	r := newMixedRig(t, seed).withJournal(smallRing)
	r.wavers, r.fs.ruins = true, seed%4 == 2 // Only a log that is written twice survives ruined blocks.
	return r
}

func TestFaultAtEachOperationOfTheJournal(t *testing.T) { faultAtEachOperation(t, newJournalRig) }

func TestFaultsOnTopOfFaultsInTheJournal(t *testing.T) { faultsOnTopOfFaults(t, newJournalRig, 900) }

func (r *rig) operationsOf(do func()) (ops []string) {
	r.fs.fault = func(_ int, name string) error { ops = append(ops, name); return nil }
	do()
	r.fs.fault = nil
	return ops
}

func TestACommitIsOneBlockInEachLane(t *testing.T) {
	for name, c := range map[string]struct {
		twice, trustsSync bool
		want              []string
	}{
		"untrusted":  {false, false, []string{"write", "write", "sync"}},
		"trusted":    {true, false, []string{"write", "sync", "write", "sync"}},
		"trust_sync": {true, true, []string{"write", "write", "sync"}},
	} {
		r := newRig(t, 1).withJournal(smallRing)
		r.twice = func() bool { return c.twice }
		r.journal.trustsSync.Store(c.trustsSync)
		r.give(100, false, false)
		r.mustSave()
		r.give(100, false, false)
		r.fs.onPut = func(_ *inode, s span) {
			if len(s.data) != blockSize || s.offset%blockSize != 0 {
				t.Errorf("%s: %d bytes were written at %d", name, len(s.data), s.offset)
			}
		}
		if ops := r.operationsOf(r.syncOnly); !slices.Equal(ops, c.want) {
			t.Errorf("%s: a commit took %v", name, ops)
		}
	}
}

// syncSmall saves frames one at a time, with no checkpoint but those that the journal needs.
func (r *rig) syncSmall(frames int) {
	for range frames {
		r.give([]int{0, 60, 700, 3000, 9000}[r.rand.IntN(5)], r.rand.IntN(30) == 0, r.rand.IntN(30) == 0)
		r.syncOnly()
	}
}

// lossesOf does something, and returns a way to take each of its writes off the disk, and the writes of each of its syncs.
// It keeps what was written later to the same place.
func (r *rig) lossesOf(do func()) (writes, syncs []func()) {
	type put struct {
		n      *inode
		at     int
		before []byte
	}
	var puts []put
	lose := func(from, to int) func() {
		return func() {
			for i := to - 1; i >= from; i-- {
				p := puts[i]
				for at, b := range p.before {
					at += p.at
					if !slices.ContainsFunc(puts[to:], func(q put) bool { return q.n == p.n && q.at <= at && at < q.at+len(q.before) }) {
						p.n.disk[at] = b
					}
				}
			}
		}
	}
	first := 0
	r.fs.onPut = func(n *inode, s span) {
		if s.end() <= len(n.disk) { // Otherwise the file is being made.
			puts = append(puts, put{n, s.offset, bytes.Clone(n.disk[s.offset:s.end()])})
			writes = append(writes, lose(len(puts)-1, len(puts)))
		}
	}
	r.fs.fault = func(_ int, name string) error {
		if name == "sync" && first < len(puts) {
			syncs, first = append(syncs, lose(first, len(puts))), len(puts)
		}
		return nil
	}
	do()
	r.fs.onPut, r.fs.fault = nil, nil
	return writes, syncs
}

// roomy gives the log so many spares that it makes no file for a while.
func (r *rig) roomy() *rig {
	r.w.pool.hold(1 << 20)
	r.give(10, false, false)
	r.mustSave()
	return r
}

func TestATrustedLogSurvivesAnyOneLostWriteOrDroppedSync(t *testing.T) {
	t.Parallel()
	for _, trustsSync := range []bool{false, true} {
		for seed := range uint64(3) {
			for i := 0; ; i++ {
				r := newMirroredRig(t, seed).withJournal(smallRing).roomy()
				r.journal.trustsSync.Store(trustsSync)
				losses, syncs := r.lossesOf(func() {
					r.syncSmall(6)
					if err := r.journal.checkpoint(); err != nil {
						t.Fatal(err)
					}
					r.syncSmall(int(seed) * 3)
					if err := r.journal.announce(); err != nil {
						t.Fatal(err)
					}
				})
				if !trustsSync {
					losses = append(losses, syncs...)
				}
				if i == len(losses) {
					break
				}
				losses[i]()
				r.fs.root.losePower()
				r.mustOpen()
			}
		}
	}
}

// unreadableBlock fails to read one block of a file.
type unreadableBlock struct {
	fileSystem
	path string
	at   int
}

func (f *unreadableBlock) ReadFile(path string, into []byte) ([]byte, error) {
	if path == f.path {
		return into, syscall.EIO
	}
	return f.fileSystem.ReadFile(path, into)
}

func (f *unreadableBlock) ReadBlock(path string, at int) ([]byte, error) {
	if path == f.path && at == f.at {
		return nil, syscall.EIO
	}
	return f.fileSystem.ReadBlock(path, at)
}

func TestABadBlockInTheJournalCostsNothing(t *testing.T) {
	t.Parallel()
	const blocks = smallRing / 2
	for at := 0; at < lanes*blocks*blockSize; at += blockSize {
		for _, unreadable := range []bool{false, true} {
			r := newMixedRig(t, uint64(at/blockSize)).withJournal(blocks)
			r.syncSmall(30)
			r.fs.root.losePower()
			if unreadable {
				if _, harmed, err := openJournal(&unreadableBlock{fileSystem: r.fs, path: ringPath("logs"), at: at}, "logs", scale{blocks, 1}); err != nil || harmed != nil {
					t.Fatalf("with block %d unreadable, a start harmed %v: %v", at/blockSize, harmed, err)
				}
			} else {
				ring := r.fs.find(ringPath("logs"))
				ring.disk[at+10] ^= 1
				ring.cache[at+10] ^= 1
			}
			r.mustOpen()
		}
	}
}

// ruin destroys both copies of the blocks of one commit.
func (r *rig) ruin(at int) {
	ring := r.fs.find(ringPath("logs"))
	for lane := range lanes {
		clear(ring.disk[(lane*r.ring+at%r.ring)*blockSize:][:blockSize])
	}
	r.fs.root.losePower()
}

func TestALostCommitDamagesOnlyTheLogsThatItWroteTo(t *testing.T) {
	for lost, want := range []string{"edge-0", "backup-1"} {
		r := newRig(t, 1).withJournal(smallRing).roomy()
		other := &rig{T: t, fs: r.fs, rand: r.rand, w: newWriter(paidUp{r.fs, r.journal}, "logs/backup-1")}
		other.w.journal = r.journal
		other.roomy()
		if err := r.journal.settle(); err != nil {
			t.Fatal(err)
		}
		first := r.journal.ring.next
		for _, log := range []*rig{r, other} {
			log.give(100, false, false)
			log.syncOnly()
		}
		if err := r.journal.commit(nil); err != nil {
			t.Fatal(err)
		}
		r.ruin(first + lost)
		if _, harmed, err := openJournal(r.fs, "logs", scale{r.ring, 1}); err != nil || !slices.Equal(harmed, []string{want}) {
			t.Errorf("a start without the commit of %s gave up %v: %v", want, harmed, err)
		}
	}
}

func TestAJournalThatIsCutShortOrBlankDamagesEveryLog(t *testing.T) {
	for name, harm := range map[string]func(n *inode){
		"cut short": func(n *inode) { n.disk = n.disk[:3*blockSize] },
		"blank":     func(n *inode) { clear(n.disk) },
	} {
		r := newRig(t, 1).withJournal(smallRing)
		r.syncSmall(10)
		harm(r.fs.find(ringPath("logs")))
		r.fs.root.losePower()
		r.story, r.given, r.saved, r.lost = name, nil, 0, true
		r.mustOpen()
		r.lost = false
		r.syncSmall(10)
		r.restartEveryWay()
	}
}

// A segment that takes no writes keeps its frames in the journal, through laps and power cuts, while the log goes on in another.
func TestAFileThatTakesNoWritesHoldsNothingUp(t *testing.T) {
	for seed := range uint64(8) {
		r := newMixedRig(t, seed).withJournal(smallRing).roomy()
		r.give(3000, false, false)
		r.syncOnly()
		bad := r.fs.find(r.w.current().path)
		bad.refuses = true
		if err := r.journal.checkpoint(); err != nil {
			t.Fatal(err)
		}
		for range 3 {
			for range 2 * smallRing {
				r.give(100, false, false)
				r.mustSave()
			}
			r.fs.root.losePower()
			r.mustOpen()
		}
		bad.refuses = false
		r.mustOpen()
		if paths := r.journal.debts.paths(); len(paths) > 0 {
			t.Errorf("the file takes writes again, and %v are still owed some", paths)
		}
		r.restartEveryWay()
	}
}

// crowd is a Store with a journal, and what its logs were given and promised.
type crowd struct {
	*Store
	given   map[disk.LogID][]disk.Frame
	saved   map[disk.LogID]int
	commits chan []Saved
}

var crowdLogs = []disk.LogID{edgeLog, backupLog, {Kind: disk.SecondBackup, N: 8}, {Kind: disk.Replica, N: 1}}

// open checks that each log holds all that was saved, and nothing out of order.
func (c *crowd) open(t *testing.T, fs fileSystem, dir string) {
	t.Helper()
	commits := make(chan []Saved, 10_000)
	store, logs, err := open(Config{
		Dir: dir, Log: quiet,
		Saved:     func(log disk.LogID, frames int) { commits <- []Saved{{log, frames}} },
		Committed: func(saved []Saved) { commits <- slices.Clone(saved) },
		Loaded:    func(disk.LogID, disk.Contents) {},
	}, fs)
	if err != nil {
		t.Fatal(err)
	}
	if c.Store, c.commits = store, commits; c.given == nil {
		c.given, c.saved = map[disk.LogID][]disk.Frame{}, map[disk.LogID]int{}
	}
	for id, given := range c.given {
		n := c.saved[id]
		for n <= len(given) && !sameFrames(logs[id].Frames, afterTrim(given[:n])) {
			n++
		}
		if n > len(given) || logs[id].Damaged {
			t.Fatalf("%s has %d frames, which are no state between frames %d and %d", nameOf(id), len(logs[id].Frames), c.saved[id], len(given))
		}
		c.given[id], c.saved[id] = given[:n], n
	}
	c.SetLayout(Layout{Owners: []unit.NodeID{7, 8}, CopySize: 64 << 20})
	c.UseJournal()
}

func (c *crowd) give(id disk.LogID, f disk.Frame) {
	f.Prompt, c.given[id] = true, append(c.given[id], f)
	c.Write(id, f)
}

func (c *crowd) note(commit []Saved) {
	for _, s := range commit {
		c.saved[s.Log] += s.Frames
	}
}

// hear takes the reports that have come, once all else has come to rest.
func (c *crowd) hear() (commits [][]Saved) {
	for synctest.Wait(); len(c.commits) > 0; {
		commit := <-c.commits
		c.note(commit)
		commits = append(commits, commit)
	}
	return commits
}

// newCrowd has every log in the journal, with spares.
func newCrowd(t *testing.T, fs fileSystem) *crowd {
	c := new(crowd)
	c.open(t, fs, "logs")
	for _, id := range crowdLogs {
		c.give(id, disk.Frame{Reserve: 8 << 20, Twice: id == edgeLog})
	}
	c.Commit()
	time.Sleep(3 * time.Second)
	c.hear()
	return c
}

func TestTheFramesOfOneStepShareOneSyncAndOneReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		c := newCrowd(t, fs)
		defer c.Close()
		before := fs.ops
		for _, id := range slices.Backward(crowdLogs) {
			c.give(id, disk.Frame{Data: []byte("frame"), Twice: id == edgeLog})
			if early := c.hear(); early != nil {
				t.Fatalf("%v was saved before Commit", early)
			}
		}
		c.Commit()
		if commits := c.hear(); len(commits) != 1 || len(commits[0]) != len(crowdLogs) || commits[0][0].Log != edgeLog || fs.ops-before != 4 {
			t.Errorf("%d writes and syncs gave %v", fs.ops-before, commits)
		}
	})
}

func TestNeitherAFloodOfOtherLogsNorASlowCheckpointDelaysAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &slowCheckpoints{memFS: newMemFS(1), resume: make(chan struct{})}
		c := newCrowd(t, fs)
		defer c.Close()
		fs.slow.Store(true)
		for range 100 {
			c.give(backupLog, disk.Frame{Data: make([]byte, 60_000)})
			c.give(crowdLogs[3], disk.Frame{Data: make([]byte, 60_000)})
		}
		c.give(edgeLog, disk.Frame{Twice: true})
		c.Commit()
		if first := c.hear()[0]; first[0].Log != edgeLog || len(first) > 1 && first[1].Frames > 2 {
			t.Errorf("the first commit was %v", first)
		}
		for range 90 {
			c.give(edgeLog, disk.Frame{Twice: true})
			c.give(crowdLogs[2], disk.Frame{})
			if c.Commit(); !reflect.DeepEqual(c.hear(), [][]Saved{{{edgeLog, 1}, {crowdLogs[2], 1}}}) {
				t.Fatal("a frame of the edge, or of a copy that keeps up, waits for the checkpoint")
			}
		}
		if c.saved[backupLog] == len(c.given[backupLog]) {
			t.Error("the journal has passed its checkpoint")
		}
		close(fs.resume)
		time.Sleep(time.Second)
		if c.hear(); c.saved[backupLog] != len(c.given[backupLog]) {
			t.Errorf("%d of the copy's frames are saved", c.saved[backupLog])
		}
	})
}

// slowCheckpoints holds up whoever opens a file, as a checkpoint does.
type slowCheckpoints struct {
	*memFS
	slow   atomic.Bool
	resume chan struct{}
}

func (s *slowCheckpoints) Open(path string) (file, error) {
	if s.slow.Load() {
		<-s.resume
	}
	return s.memFS.Open(path)
}

func TestLogsThatShareAJournalSurviveErrorsAndPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			fs, random, c := newMemFS(seed), rand.New(rand.NewPCG(seed, 5)), new(crowd)
			for life := range 6 {
				c.open(t, fs, "logs")
				fs.mu.Lock()
				end, faults := fs.ops+300+random.IntN(3000), rand.New(rand.NewPCG(seed, uint64(life)))
				fs.fault = func(op int, name string) error {
					if op > end {
						return errKilled
					} else if seed%2 == 1 && name != "read" && faults.IntN(100) == 0 {
						return syscall.EIO
					}
					return nil
				}
				fs.mu.Unlock()
				for step := 0; step < 700 && !errors.Is(c.Err(), errKilled); step++ {
					for range 1 + random.IntN(3) {
						id := crowdLogs[random.IntN(len(crowdLogs))]
						data := bytes.Repeat([]byte{byte(step), byte(life)}, []int{10, 10, 100, 100, 3000, 50_000}[random.IntN(6)])
						c.give(id, disk.Frame{Base: random.IntN(20) == 0, Trim: random.IntN(20) == 0, Data: data, Twice: id == edgeLog && step/100%2 == 0})
						if random.IntN(100) == 0 {
							c.Read(id)
						}
					}
					c.Commit()
					time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					c.hear()
				}
				_ = c.Close() // The process may be dead.
				c.hear()
				if fs.fault = nil; random.IntN(3) > 0 {
					fs.root.losePower()
				}
			}
			c.open(t, fs, "logs")
			if err := c.Close(); err != nil || c.saved[edgeLog] < 20 {
				t.Errorf("seed %d saved %d frames of the edge: %v", seed, c.saved[edgeLog], err)
			}
		})
	}
}

func TestASmallDiskGoesWithoutAJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newMemFS(1)
		fs.space = 60 << 20
		c := newCrowd(t, fs)
		defer c.Close()
		if _, err := fs.ReadHead(ringPath("logs"), 1); err == nil || c.saved[edgeLog] != 1 {
			t.Errorf("%d frames are saved, and reading the journal gives %v", c.saved[edgeLog], err)
		}
	})
}

func TestTheJournalGoesOnWhenTheDiskIsFull(t *testing.T) {
	const live = 300_000
	r := newMirroredRig(t, 1).withJournal(smallRing)
	r.cycle(live)
	r.cycle(live)
	r.fs.space = 1
	for range 5 {
		r.cycle(live)
		r.fs.root.losePower()
		r.mustOpen()
	}
}

// The next checkpoint would otherwise write to the new files, which have the same names.
func TestALogThatIsSetAsideTakesItsDebtsWithIt(t *testing.T) {
	r := newMirroredRig(t, 1).withJournal(smallRing)
	r.syncSmall(5)
	fs := paidUp{r.fs, r.journal}
	if err := setAside(fs, testLog); err != nil {
		t.Fatal(err)
	}
	r.w, r.given, r.saved = newWriter(fs, testLog), nil, 0
	r.give(5000, false, false)
	r.syncOnly()
	r.fs.root.losePower()
	r.mustOpen()
}

func TestASegmentThatGoesMissingBeforeItsCheckpointIsDamage(t *testing.T) {
	r := newMirroredRig(t, 1).withJournal(smallRing)
	r.give(100, false, false)
	r.syncOnly()
	if err := errors.Join(r.fs.RemoveAll(r.w.current().path), r.fs.SyncDir(testLog)); err != nil {
		t.Fatal(err)
	}
	r.fs.root.losePower()
	if c, err := r.load(); err != nil || !c.Damaged {
		t.Errorf("a start found %d frames and no damage: %v", len(c.Frames), err)
	}
}

func TestPeekSeesWhatIsOnlyInTheJournal(t *testing.T) {
	dir, c := t.TempDir(), new(crowd)
	c.open(t, osFileSystem{}, dir)
	defer c.Close()
	for len(c.committer.journal.debts.paths()) == 0 {
		c.give(edgeLog, text("frame"))
		c.Commit()
		<-c.commits
	}
	if found, err := Peek(dir, edgeLog); err != nil || !sameFrames(found.Frames, c.given[edgeLog]) {
		t.Errorf("it found %d of %d frames: %v", len(found.Frames), len(c.given[edgeLog]), err)
	}
}

func TestAFeignedPowerLossInACheckpointTakesNothingThatWasSynced(t *testing.T) {
	r := newRig(t, 1).withJournal(smallRing).roomy()
	r.give(100, false, false)
	r.syncOnly()
	if err := r.journal.settle(); err != nil {
		t.Fatal(err)
	}
	r.give(100, false, false)
	r.syncOnly()
	r.fs.find(r.w.current().path).dirty[0] = true // The next checkpoint has begun to write.
	if err := dropUnsynced(r.fs, "logs"); err != nil {
		t.Fatal(err)
	}
	r.mustOpen()
}

// The receipt of a commit that is only in the page cache may reach its file before the frames reach theirs.
func TestAStartSyncsTheLastCommitBeforeItWritesToAnyLog(t *testing.T) {
	for seed := range uint64(20) {
		r := newMirroredRig(t, seed).withJournal(smallRing).roomy()
		if err := r.journal.settle(); err != nil {
			t.Fatal(err)
		}
		r.fs.fault = faultAt(r.fs.ops+2, 1, 1) // The first lane is written, and its sync fails.
		r.give(100, false, false)
		r.settle()
		segment := r.fs.find(r.w.current().path)
		segment.refuses, r.fs.fault = true, nil
		r.fs.onPut = func(n *inode, _ span) {
			if n == r.fs.find(r.w.receiptPath) {
				r.fs.fault = faultAt(r.fs.ops+2, 0, 0)
			}
		}
		if err := r.open(); !errors.Is(err, errKilled) {
			r.failf("the start ended with %v", err)
		}
		segment.refuses, r.fs.onPut = false, nil
		r.fs.root.losePower()
		r.mustOpen()
	}
}
