package ledger

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// format1Step is an entry, and the snapshot after it, as the release f8b4096 wrote them.
type format1Step struct{ Entry, Snapshot []byte }

// format1Histories are random runs of every operation that the release had. Never write the file again.
func format1Histories(t *testing.T) (histories [][]format1Step) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	packed, err := os.ReadFile("testdata/format1.cbor.gz")
	must(err)
	z, err := gzip.NewReader(bytes.NewReader(packed))
	must(err)
	data, err := io.ReadAll(z)
	must(err)
	must(wire.Unmarshal(data, &histories))
	if len(histories) == 0 {
		t.Fatal("the file is empty")
	}
	return histories
}

// Replicas took their snapshots at different entries, and must all end up with the same ledger.
func TestReplayingFormat1GivesWhatConvertingItsSnapshotDoes(t *testing.T) {
	for n, history := range format1Histories(t) {
		replayed := New()
		for i, step := range history {
			ops, err := Decode(step.Entry)
			if err != nil {
				t.Fatal(err)
			}
			replayed.Apply(ops[0])
			converted, err := Restore(step.Snapshot)
			if err != nil {
				t.Fatalf("history %d, entry %d: %v", n, i, err)
			}
			if got, want := canonical(replayed), canonical(converted); !bytes.Equal(got, want) {
				t.Fatalf("history %d, entry %d: replaying %x gives\n%x\nand converting\n%x", n, i, step.Entry, got, want)
			}
			expectSameBooks(t, step.Snapshot, converted)
		}
	}
}

// canonical encodes a ledger without telling an empty list from none.
func canonical(l *Ledger) []byte {
	l = l.Clone()
	l.Accounts, l.Fences = append([]*Account{}, l.Accounts...), append([]*Fence{}, l.Fences...)
	for c := range l.charges {
		c.Totals = append([]Total{}, c.Totals...)
	}
	return l.Snapshot()
}

func expectSameBooks(t *testing.T, snapshot []byte, l *Ledger) {
	t.Helper()
	var old format1Snapshot
	if err := wire.Unmarshal(snapshot, &old); err != nil {
		t.Fatal(err)
	}
	awaited := map[unit.LinkID]int{}
	for _, was := range old.Links {
		awaited[was.ID] = len(was.Awaited)
		if now := l.Link(was.ID); now.Capacity != was.Capacity || now.Quota != was.Quota || now.Fenced != was.Fenced || now.Unknown != awaited[now.Of] {
			t.Fatalf("%+v has become %+v", was, now)
		}
	}
}
