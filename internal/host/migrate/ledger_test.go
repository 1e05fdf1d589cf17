package migrate

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
)

// step is an entry, and the snapshot after it.
type step struct{ Entry, Snapshot []byte }

// histories returns random runs of every operation, as a release's own ledger recorded them. Those of 36f29d99
// have entries of all three formats, since it went on from its predecessors' logs. Never write the files again.
func histories(release string) (all [][]step) {
	packed := must(os.ReadFile("testdata/ledgers-" + release + ".cbor.gz"))
	if err := cbor.Unmarshal(must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(packed))))), &all); err != nil || len(all) == 0 {
		panic(err)
	}
	return all
}

// This also holds today's ledger to its rules at the base feature version. Gate a change of them on Ledger.Features.
func TestReplayingGivesWhatConvertingALaterSnapshotDoes(t *testing.T) {
	translated := 0
	for _, release := range []string{"f8b4096", "36f29d99"} {
		for n, history := range histories(release) {
			replayed := books{ledger.New()}
			for i, step := range history {
				before, e := replayed.Clone(), must(decodeEntry(step.Entry))
				replayed.replay(e)
				want := must(restore(step.Snapshot)).Snapshot()
				if got := replayed.Snapshot(); !bytes.Equal(got, want) {
					t.Fatalf("%s, history %d, entry %d: replaying %x gives\n%x\nand converting\n%x", release, n, i, step.Entry, got, want)
				}
				if ops, exact := e.translation(); exact {
					translated++
					if before.Apply(ops[0]); !bytes.Equal(before.Snapshot(), want) {
						t.Fatalf("%s, history %d, entry %d: the translation of %x does something else", release, n, i, step.Entry)
					}
				}
			}
		}
	}
	if translated == 0 {
		t.Error("no entry was translated")
	}
}

func TestFormat1KeepsItsBooks(t *testing.T) {
	for _, step := range slices.Concat(histories("f8b4096")...) {
		var old format1Snapshot
		check(t, cbor.Unmarshal(step.Snapshot, &old))
		l, awaited := must(restore(step.Snapshot)), map[unit.LinkID]int{}
		for _, was := range old.Links {
			awaited[was.ID] = len(was.Awaited)
			if now := l.Link(was.ID); now.Capacity != was.Capacity || now.Quota != was.Quota || now.Fenced != was.Fenced || now.Unknown != awaited[now.Of] {
				t.Fatalf("%+v has become %+v", was, now)
			}
		}
	}
}

// oldReplica returns the log of a replica that has a snapshot after so many entries of a history, knows of so many that they are committed, and has so many.
func oldReplica(history []step, snapshot, committed, has int) []disk.Frame {
	r := raftRecord{ID: 1, Hard: hardState{Term: 1, Commit: uint64(committed)}, After: uint64(snapshot)}
	r.Snapshot = &raftSnapshot{Last: entryID{Term: 1, Index: r.After}, State: history[snapshot-1].Snapshot}
	for _, step := range history[snapshot:has] {
		r.Entries = append(r.Entries, raftEntry{Term: 1, Data: append([]byte{1}, step.Entry...)})
	}
	return []disk.Frame{{Data: append([]byte{bareRecord}, must(cbor.Marshal(r))...)}}
}

// A follower applies its own converted entries, and then those that it gets from a leader which converted elsewhere.
func TestReplicasThatConvertAtDifferentPositionsAgree(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for n, history := range slices.Concat(histories("f8b4096"), histories("36f29d99")) {
		upTo := func(most int) int { return 1 + rng.IntN(most) }
		has := upTo(len(history))
		known, leaderKnows := upTo(has), upTo(has)
		follower := must(convertReplica(oldReplica(history, upTo(known), known, has)))
		leader := must(convertReplica(oldReplica(history, upTo(leaderKnows), leaderKnows, len(history))))

		l := must(ledger.Restore(follower.Snapshot.State))
		for i, e := range slices.Concat(follower.Entries, leader.Entries[has-leaderKnows:]) {
			for _, op := range must(ledger.Decode(e.Data[1:])) {
				l.Apply(op)
			}
			if !bytes.Equal(l.Snapshot(), must(restore(history[known+i].Snapshot)).Snapshot()) {
				t.Fatalf("history %d: a follower that had %d entries, %d of them committed, differs after entry %d", n, has, known, known+i+1)
			}
		}
	}
}
