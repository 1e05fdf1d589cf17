package events

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"headroom/internal/core/book"

	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// loneEdge is the events of an edge without backups. Each names its own number.
type loneEdge struct {
	env.Env
	*Archive
	oldLabels bool // Its volumes are labelled as before feature version 7.
	files     map[disk.LogID]disk.Contents
	pending   []func()
}

func newLoneEdge(oldLabels bool) *loneEdge {
	h := NewHistory()
	h.BeginStream(1<<63, 1)
	e := &loneEdge{Archive: &Archive{history: &h}, oldLabels: oldLabels, files: map[disk.LogID]disk.Contents{}}
	e.restart()
	return e
}

func (*loneEdge) Note(string, ...any) {}

// withOldLabel leaves the checksum and the prior stream out of a volume's label.
func withOldLabel(file []byte) []byte {
	var label struct {
		Owner  unit.NodeID `pb:"1"`
		Volume wire.Volume `pb:"2"`
		Check  uint64      `pb:"3"`
	}
	encoded, n := protowire.ConsumeBytes(file)
	if err := codec.Unmarshal(encoded, &label); err != nil {
		panic(err)
	}
	label.Check, label.Volume.Follows = 0, wire.PriorStream{}
	return append(protowire.AppendBytes(nil, codec.Marshal(&label)), file[n:]...)
}

func (e *loneEdge) Write(log disk.LogID, f disk.Frame) {
	if e.oldLabels && len(f.Data) > 0 {
		f.Data = withOldLabel(f.Data)
	}
	e.files[log] = disk.Contents{Frames: []disk.Frame{f.Kept()}}
	e.pending = append(e.pending, func() { e.shelf.Synced(log, 1) })
}

func (e *loneEdge) Read(log disk.LogID) {
	e.pending = append(e.pending, func() { e.shelf.Loaded(log, e.files[log]) })
}

func (e *loneEdge) restart() {
	e.history.ReplayNote(e.history.Note())
	s := shelf.Open(shelf.Config{Plan: &plan.Plan{Nodes: make([]plan.Node, 1)}, Env: e, HasCopy: func(unit.NodeID) bool { return false }}, e.files, 0)
	e.Archive = OpenArchive(e.history, s, nil, new(work.Pacer))
	e.settle()
}

func (e *loneEdge) settle() {
	for e.synced = e.history.Next; e.hasWork() || len(e.pending) > 0; {
		if e.hasWork() {
			e.step(0)
			continue
		}
		e.pending[0]()
		e.pending = e.pending[1:]
	}
}

func (e *loneEdge) add(renewal bool) {
	h := e.history
	h.Add(book.Event{Kind: call.Admitted, Renewal: renewal}, unit.Time(h.Next), fmt.Append(nil, h.Next), new(book.Entry), new(record.Names))
}

func (e *loneEdge) shelveAll() {
	e.history.Shelve(e.history.Next)
	e.settle()
}

// readVolumes empties the memory, and reads all that is left.
func (e *loneEdge) readVolumes() (all call.Page) {
	e.shelveAll()
	for e.history.SkipTo(e.history.Next); !all.CaughtUp; e.settle() {
		if page, err := e.Archive.Read(&call.Request{PastGaps: true, After: all.After}); err == nil {
			all = call.Page{Events: append(all.Events, page.Events...), Gaps: append(all.Gaps, page.Gaps...), After: page.After, CaughtUp: page.CaughtUp}
		}
	}
	return all
}

// readAfterManyStarts also returns how many events there were. Only some of the starts have had one.
func readAfterManyStarts(oldLabels bool) (_ call.Page, events int) {
	e := newLoneEdge(oldLabels)
	for i := range uint64(3 * mostStreams) {
		if i%7 == 0 && i < mostStreams {
			e.add(false)
		}
		if e.history.Branch(i + 1); i%100 == 0 {
			e.restart()
		}
	}
	return e.readVolumes(), int(e.history.Next - 1)
}

func TestEventsOutlastAnyNumberOfStarts(t *testing.T) {
	if page, events := readAfterManyStarts(false); len(page.Events) != events || len(page.Gaps) > 0 {
		t.Errorf("a reader gets %d of %d events, and the gaps %v", len(page.Events), events, page.Gaps)
	}
}

func TestKnownIssueEventsFromBeforeFinishUpgradeOutlastOnly1024Starts(t *testing.T) {
	if page, events := readAfterManyStarts(true); len(page.Events) == events || len(page.Gaps) == 0 {
		t.Errorf("a reader gets %d of %d events, and the gaps %v", len(page.Events), events, page.Gaps)
	}
}

func TestNoFlippedBitInALabelWithoutAChecksumHidesAnEventInSilence(t *testing.T) {
	const volumes, each = 3, 10
	isRenewal := func(number uint64) bool { return number%5 == 0 }
	for slot := range uint32(volumes) {
		for bit, bits := 0, 1; bit < bits; bit++ {
			e := newLoneEdge(true)
			for number := uint64(1); number < (volumes+1)*each; number++ {
				if e.add(isRenewal(number)); number%each == 0 {
					e.shelveAll()
					e.restart()
				}
			}
			f := &e.files[disk.LogID{Kind: disk.Volume, N: slot}].Frames[0]
			f.Data, bits = bytes.Clone(f.Data), 8*(1+int(f.Data[0]))
			f.Data[bit/8] ^= 1 << (bit % 8)
			e.restart()
			page := e.readVolumes()
			for number := uint64(1); number < e.history.Next; number++ {
				read := slices.ContainsFunc(page.Events, func(v call.Event) bool { return v.Sequence == number && v.Reservation.ID == fmt.Sprint(number) })
				told := slices.ContainsFunc(page.Gaps, func(g call.Gap) bool { return g.First <= number && number <= g.Last })
				if !read && !told && !isRenewal(number) {
					t.Fatalf("bit %d of volume %d hides event %d", bit, slot, number)
				}
			}
		}
	}
}
