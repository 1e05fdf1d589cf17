package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const owner, keeper unit.NodeID = 0, 1

var copyLog = disk.LogID{Kind: disk.Backup, N: uint32(owner)}

// pair is an edge's shipper and one backup, joined by a network that delivers at once.
type pair struct {
	env.Env
	shipper *Shipper
	keeper  *Keeper
	now     unit.Mono
	pos     unit.Position
	queue   []wire.Message
	copied  []disk.Frame
	synced  int
	offers  int
}

func (p *pair) Send(_ unit.NodeID, m wire.Message) { p.queue = append(p.queue, m) }
func (p *pair) Write(_ disk.LogID, f disk.Frame)   { p.copied = append(p.copied, f) }

func planWith(backups ...unit.NodeID) *plan.Plan {
	return &plan.Plan{Stewards: make([]plan.Steward, 1), Nodes: []plan.Node{{Backups: backups}, {}}}
}

func newPair(t *testing.T) *pair {
	t.Helper()
	p := &pair{now: 1}
	var err error
	if p.keeper, err = NewKeeper(keeper, planWith(keeper), p, nil); err != nil {
		t.Fatal(err)
	}
	p.shipper = NewShipper(p)
	p.shipper.Begin(p.end(), []unit.NodeID{keeper})
	p.shipper.Vouch(p.end().Incarnation)
	return p
}

func (p *pair) end() unit.Mark { return unit.Mark{Incarnation: 1, Run: 1, Pos: p.pos} }

func (p *pair) append(f disk.Frame) {
	p.pos++
	f.Data = []byte{byte(p.pos)}
	p.shipper.Append(wire.Part{End: p.end(), Frame: f})
}

func (p *pair) run(d time.Duration) {
	for until := p.now.Add(d); p.now < until; p.now = p.now.Add(10 * time.Millisecond) {
		p.shipper.Flush(p.now)
		p.keeper.Flush(p.now)
		for ; len(p.queue) > 0; p.queue = p.queue[1:] {
			switch m := p.queue[0].(type) {
			case *wire.Ship:
				p.keeper.Store(owner, m)
			case *wire.Receipt:
				if p.shipper.Hear(p.now, keeper, m) {
					p.shipper.Clear(keeper)
				}
			case *wire.FormerCopy:
				p.offers++
			}
		}
	}
}

func (p *pair) sync() {
	p.keeper.Saved(copyLog, len(p.copied)-p.synced)
	p.synced = len(p.copied)
	p.run(time.Second)
}

func (p *pair) copyEnd(t *testing.T) unit.Mark {
	t.Helper()
	end, err := EndOf(p.copied[len(p.copied)-1])
	if err != nil {
		t.Fatal(err)
	}
	return end
}

func TestACopyIsCompleteOnlyOnceItsTrimIsSynced(t *testing.T) {
	p := newPair(t)
	p.append(disk.Frame{Base: true})
	p.run(time.Second)
	if p.sync(); p.shipper.Complete() || !p.shipper.NeedsTrim() {
		t.Fatal("a base alone counts as a whole copy")
	}
	p.append(disk.Frame{Trim: true})
	if p.run(time.Second); p.shipper.Complete() {
		t.Fatal("a copy that a power loss would undo counts as complete")
	}
	if p.sync(); !p.shipper.Complete() {
		t.Fatal("a whole, synced copy does not count")
	}
}

func TestEachFrameArrivesInTime(t *testing.T) {
	p := newPair(t)
	p.append(disk.Frame{Base: true, Trim: true})
	for range 50 {
		p.append(disk.Frame{})
		due := p.pos
		p.run(30 * time.Millisecond)
		p.append(disk.Frame{})
		if p.run(shipWithin - 40*time.Millisecond); p.copyEnd(t).Pos < due {
			t.Fatalf("frame %d has not arrived", due)
		}
	}
}

func TestACloseNeverEndsAnIncompleteCopy(t *testing.T) {
	p := newPair(t)
	p.append(disk.Frame{Base: true})
	p.append(disk.Frame{})
	p.shipper.Finish()
	if p.run(time.Second); len(p.copied) > 0 {
		t.Errorf("the backup got %d frames", len(p.copied))
	}
}

func TestAFormerBackupKeepsItsCopyUntilItIsDiscarded(t *testing.T) {
	p := newPair(t)
	p.append(disk.Frame{Base: true, Trim: true})
	p.run(time.Second)
	p.keeper.SetPlan(planWith())
	p.keeper.Discard(owner, &wire.Discard{Has: unit.Mark{Incarnation: 1, Run: 1, Pos: 9}})
	if p.run(2 * time.Second); p.copyEnd(t) != p.end() || p.offers < 2 {
		t.Fatalf("the copy ends at %+v, and was offered %d times", p.copyEnd(t), p.offers)
	}
	if p.keeper.Discard(owner, &wire.Discard{Has: p.end()}); p.copyEnd(t) != (unit.Mark{}) || p.keeper.Former() != nil {
		t.Error("the copy is still there")
	}
}
