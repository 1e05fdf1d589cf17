package chaos

import (
	"testing"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Each story begins with an edge that has one backup, and ends with a lie or an erasure that an earlier event must not excuse.
func TestCustodyForgetsItsExcuses(t *testing.T) {
	admitAndErase := func(run *trial, edge, keeper *world.Machine) {
		run.reserveLeast(edge, "r")
		run.Await(5*time.Second, time.Millisecond, func() bool {
			_, has := run.custody.live(run.custody.of(edge.ID), keeper.Disk.Synced(copyLog(edge.ID)))
			return len(has) > 0 && run.Check.Owed(edge.ID, "r")
		})
		held := keeper.Disk.Synced(copyLog(edge.ID))
		keeper.Disk.Wipe()
		run.custody.Synced(keeper, copyLog(edge.ID), held, []disk.Frame{{Trim: true}})
	}
	for name, c := range map[string]struct {
		want  check.Name
		story func(run *trial, edge, keeper *world.Machine)
	}{
		"a receipt for what a wipe has taken": {check.FalseCopy, func(run *trial, edge, keeper *world.Machine) {
			had := run.BackedUp(edge.ID, keeper.ID)
			keeper.PowerOff()
			run.wipeDisk(keeper)
			run.StartOn(keeper)
			run.custody.Sent(keeper, edge.ID, &wire.Receipt{Synced: had})
		}},
		"an admit after an order to erase that was lost": {check.CopyErased, func(run *trial, edge, keeper *world.Machine) {
			run.custody.Sent(edge, keeper.ID, &wire.Discard{})
			admitAndErase(run, edge, keeper)
		}},
		"an admit after a time with no backups": {check.CopyErased, func(run *trial, edge, keeper *world.Machine) {
			node := &run.Node(edge.ID).Plan().Nodes[edge.ID]
			node.Backups = nil
			run.custody.stepped(edge)
			node.Backups = []unit.NodeID{keeper.ID}
			admitAndErase(run, edge, keeper)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if v := inOrder(c.story); v == nil || v.Name != c.want {
				t.Errorf("got %v, want %s", v, c.want)
			}
		})
	}
}

func TestOnlyACallersReleaseOfTheSameChangeStandsForAMerge(t *testing.T) {
	put := func(stamp lineage.Stamp) []byte { return book.AppendPut(nil, "r", book.Entry{Rate: 1, Stamp: stamp}) }
	end := func(id string, kind call.EventKind) []byte {
		return book.AppendEndEvent(nil, book.KeyOf(id), book.Event{Kind: kind})
	}
	const copied lineage.Stamp = 2
	release := end("r", call.Released)
	for name, c := range map[string]struct {
		want      bool
		releasing string
		log       [][]byte // A nil is a wipe.
	}{
		"a caller's release":              {true, "r", [][]byte{put(copied), release}},
		"one that nobody asked for":       {false, "s", [][]byte{put(copied), release}},
		"one of another id":               {false, "s", [][]byte{put(copied), end("s", call.Released)}},
		"one of an earlier change":        {false, "r", [][]byte{put(copied - 1), release}},
		"one before the change came back": {false, "r", [][]byte{put(copied), release, put(copied), end("s", call.Expired)}},
		"one on another disk":             {false, "r", [][]byte{put(copied), release, nil, end("s", call.Expired)}},
		"another kind of end":             {false, "r", [][]byte{put(copied), end("r", call.Dropped)}},
	} {
		t.Run(name, func(t *testing.T) {
			e := &custodyOf{writings: newWritings()}
			var last disk.Frame
			for _, data := range c.log {
				next := disk.Frame{Data: data}
				if data != nil {
					if err := e.add(last, next, book.New(), func() []string { return []string{c.releasing} }); err != nil {
						t.Fatal(err)
					}
				}
				last = next
			}
			if got := e.merged(record{id: "r", stamp: copied}, e.of(last)); got != c.want {
				t.Errorf("got %v, want %v", got, c.want)
			}
		})
	}
}

func TestAChangeWithNoStampIsKnownByItsRevisionAndExpiry(t *testing.T) {
	event := record{id: "r", revision: 5, expires: 100}
	for name, c := range map[string]struct {
		copied record
		want   bool
	}{
		"the same event":    {event, true},
		"its restatement":   {record{id: "r", revision: 5, expires: 100, stamp: 2}, true},
		"a later Modify":    {record{id: "r", revision: 6, expires: 100}, false},
		"a later extension": {record{id: "r", revision: 5, expires: 200}, false},
	} {
		log := &frame{released: []book.Key{book.KeyOf("r")}, parent: &frame{records: []record{event}}}
		if got := log.hasReleased(c.copied); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
