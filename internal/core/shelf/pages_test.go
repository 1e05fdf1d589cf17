package shelf

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const theEdge, theBackup = 0, 1

// pair is an edge and its backup, on a line that loses a message now and then.
type pair struct {
	t       *testing.T
	shelves [2]*Shelf
	next    []func()
	now     unit.Mono
	rand    *rand.Rand
}

type machine struct {
	env.Env
	*pair
	self unit.NodeID
	logs map[disk.LogID]disk.Contents
}

func (m machine) Send(to unit.NodeID, message wire.Message) {
	if size := len(wire.Append(nil, message)); size > 32<<10 {
		m.t.Fatalf("a %T has %d bytes", message, size)
	}
	if m.rand.IntN(200) > 0 {
		m.next = append(m.next, func() { m.shelves[to].Receive(m.self, message) })
	}
}

func (m machine) Write(log disk.LogID, f disk.Frame) {
	m.logs[log] = disk.Contents{Frames: []disk.Frame{f}}
	m.next = append(m.next, func() { m.shelves[m.self].Synced(log, 1) })
}

func (m machine) Read(log disk.LogID) {
	m.next = append(m.next, func() { m.shelves[m.self].Loaded(log, m.logs[log]) })
}

// newPair gives each node some of the edge's volumes. Every other age has two.
func newPair(t *testing.T, ages uint64, has func(node unit.NodeID, age uint64) bool) (_ *pair, volumes int) {
	p := &pair{t: t, now: 1, rand: rand.New(rand.NewPCG(1, 2))}
	nodes := []plan.Node{{State: plan.Active, Backups: []unit.NodeID{theBackup}}, {State: plan.Active}}
	for self := range unit.NodeID(2) {
		m, data := machine{pair: p, self: self, logs: map[disk.LogID]disk.Contents{}}, []byte("events")
		volumes = 0
		for age := range ages {
			for twin := range 1 + age%2 {
				v := wire.Volume{First: age, Next: age + 1, Rest: age + 1, At: unit.Time(age), Bytes: len(data), Sum: xxh3.Hash(data), Abridged: twin == 1}
				at := place{label{Volume: v}, uint32(len(m.logs))}
				if volumes++; has(self, age) {
					m.logs[at.log()] = disk.Contents{Frames: []disk.Frame{{Data: append(protowire.AppendBytes(nil, codec.Marshal(&at.label)), data...)}}}
				}
			}
		}
		p.shelves[self] = Open(Config{LogFirst: func() bool { return false }, Self: self, Plan: &plan.Plan{Features: plan.FrontDoorFeatures, Nodes: nodes}, Env: m}, m.logs, p.now)
	}
	return p, volumes
}

func (p *pair) runWhile(busy func() bool) {
	p.t.Helper()
	for end := p.now.Add(time.Hour); busy(); p.now = p.now.Add(50 * time.Millisecond) {
		if p.now > end {
			p.t.Fatal("it never ends")
		}
		due := p.next
		p.next = nil
		for _, s := range p.shelves {
			s.Advance(p.now)
		}
		for _, f := range due {
			f()
		}
		for _, s := range p.shelves {
			s.Flush()
		}
	}
}

func TestANewDiskIsRestoringUntilItHasEveryPage(t *testing.T) {
	p, volumes := newPair(t, 3001, func(node unit.NodeID, _ uint64) bool { return node == theBackup })
	edge := p.shelves[theEdge]
	edge.Expect()
	if p.runWhile(edge.Restoring); len(edge.Own()) != volumes {
		t.Errorf("it has %d volumes of %d", len(edge.Own()), volumes)
	}
}

func TestEachSideFindsWhatItLacksInALongList(t *testing.T) {
	p, volumes := newPair(t, 3001, func(node unit.NodeID, age uint64) bool { return age%1000 != uint64(node) })
	p.runWhile(func() bool {
		return slices.ContainsFunc(p.shelves[:], func(s *Shelf) bool { return len(s.row(theEdge).volumes) < volumes })
	})
}

func TestAStopWaitsForAllOfABackupsList(t *testing.T) {
	const ages = 3001
	p, _ := newPair(t, ages, func(node unit.NodeID, age uint64) bool { return node == theBackup || age > 0 })
	edge := p.shelves[theEdge]
	edge.SetLogged(ages)
	edge.Leave()
	p.runWhile(edge.Lending)
	if _, found := edge.OnlyCopy(); found {
		t.Error("the edge takes its volumes for the only copy")
	}
}
