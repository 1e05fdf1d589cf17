package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The file holds every kind of log as format 1 wrote it. It must open in every later release, so
// never write it again: a new format gets a new file.
const goldenFile = "testdata/format1.cbor"

var writeGolden = flag.Bool("write-golden", false, "write "+goldenFile)

const origin unit.Time = 1.9e18

type storedLog struct {
	ID     disk.LogID
	Frames []disk.Frame
}

// trio is three nodes on a perfect network, with disks that sync in one step.
type trio struct {
	nodes  [3]*node.Node
	disks  [3][]storedLog
	now    unit.Instant
	queue  []func()
	answer *call.Answer
}

type member struct {
	*trio
	id unit.NodeID
}

func (m member) Send(to unit.NodeID, msg wire.Message) {
	m.queue = append(m.queue, func() { m.nodes[to].Receive(m.id, msg) })
}

func (m member) log(id disk.LogID) *storedLog {
	for i := range m.disks[m.id] {
		if m.disks[m.id][i].ID == id {
			return &m.disks[m.id][i]
		}
	}
	m.disks[m.id] = append(m.disks[m.id], storedLog{ID: id})
	return m.log(id)
}

func (m member) Write(id disk.LogID, f disk.Frame) {
	log := m.log(id)
	log.Frames = append(log.Frames, f)
	for i := len(log.Frames) - 1; f.Trim && i >= 0; i-- {
		if log.Frames[i].Base {
			log.Frames = log.Frames[i:]
			break
		}
	}
	m.queue = append(m.queue, func() { m.nodes[m.id].Saved(id, 1) })
}

func (m member) Read(id disk.LogID) { m.ReadWindow(id, disk.Everything) }

func (m member) ReadWindow(id disk.LogID, w disk.Window) {
	frames := w.Of(m.log(id).Frames)
	m.queue = append(m.queue, func() { m.nodes[m.id].Loaded(id, disk.Contents{Frames: frames}) })
}

func (m member) Answer(_ call.Ticket, a *call.Answer) { m.answer = new(*a) }
func (member) Note(string, ...any)                    {}

func trioPlan(version plan.Version, capacity unit.Kbps) *plan.Plan {
	all := []unit.NodeID{0, 1, 2}
	p := &plan.Plan{
		Cluster: "golden", Version: version, MaxTTL: time.Hour, Lease: time.Minute,
		Links:    []plan.Link{{Name: "core", Capacity: capacity, Sharers: all}},
		Stewards: []plan.Steward{{Name: "s", Founders: all, FoundedAt: origin}},
	}
	for _, id := range all {
		others := []unit.NodeID{(id + 1) % 3, (id + 2) % 3}
		p.Nodes = append(p.Nodes, plan.Node{
			Name: fmt.Sprint("e", id), Backups: others, Peers: others, Paths: []plan.Path{{Name: "p", Links: []unit.LinkID{0}}},
		})
	}
	return p
}

func openTrio(disks [3][]storedLog, wall unit.Time) (*trio, error) {
	c := &trio{disks: disks, now: unit.Instant{Wall: wall, Mono: 1}}
	for i := range c.nodes {
		logs := map[disk.LogID]disk.Contents{}
		for _, log := range disks[i] {
			logs[log.ID] = disk.Contents{Frames: log.Frames}
		}
		config := node.Config{
			Self: unit.NodeID(i), Plan: trioPlan(1, unit.Gbps), Rand: rand.New(rand.NewPCG(uint64(wall), uint64(i))), Founder: wall == origin,
		}
		var err error
		if c.nodes[i], err = node.Open(config, member{c, config.Self}, logs, c.now); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *trio) run(d time.Duration) {
	const step = 5 * time.Millisecond
	for range d / step {
		c.now = unit.Instant{Wall: c.now.Wall.Add(step), Mono: c.now.Mono.Add(step)}
		due := c.queue
		c.queue = nil
		for _, n := range c.nodes {
			n.Advance(c.now)
		}
		for _, deliver := range due {
			deliver()
		}
		for _, n := range c.nodes {
			n.Flush()
		}
	}
}

func (c *trio) expect(t *testing.T, r call.Request, want call.Outcome) call.Reservation {
	t.Helper()
	c.answer = nil
	c.nodes[0].Submit(0, &r)
	if c.run(100 * time.Millisecond); c.answer == nil || c.answer.Outcome != want {
		t.Fatalf("%+v: answer %+v, want outcome %d", r, c.answer, want)
	}
	return c.answer.Reservation
}

var kept = call.Request{Op: call.Reserve, ID: "kept", Path: "p", Rate: 8000, TTL: time.Hour}

func makeGolden(t *testing.T) {
	t.Helper()
	c, err := openTrio([3][]storedLog{}, origin)
	if err != nil {
		t.Fatal(err)
	}
	c.run(5 * time.Second)
	for _, n := range c.nodes {
		_ = n.ProposePlan(trioPlan(2, 2*unit.Gbps)) // only the leader takes it
	}
	c.expect(t, kept, call.OK)
	c.expect(t, call.Request{Op: call.Modify, ID: "kept", Links: []string{"core"}, Rate: 9000}, call.OK)
	c.expect(t, call.Request{Op: call.Release, ID: "gone"}, call.OK)
	c.run(time.Second)
	if err := os.WriteFile(goldenFile, wire.Marshal(c.disks), 0o600); err != nil {
		t.Fatal(err)
	}
}

func golden(tb testing.TB) (disks [3][]storedLog) {
	tb.Helper()
	data, err := os.ReadFile(goldenFile)
	if err == nil {
		err = wire.Unmarshal(data, &disks)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return disks
}

func TestFormat1OpensWhole(t *testing.T) {
	if *writeGolden {
		makeGolden(t)
	}
	for _, wiped := range []bool{false, true} { // once from its own log, and once from its backups'
		disks := golden(t)
		if wiped {
			disks[0] = nil
		}
		c, err := openTrio(disks, origin.Add(10*time.Second))
		if err != nil {
			t.Fatal(err)
		}
		c.run(5 * time.Second)
		if r := c.expect(t, call.Request{Op: call.Get, ID: kept.ID}, call.OK); r.Rate != 9000 || r.Path != "" || r.Unconfirmed != wiped {
			t.Errorf("wiped %v: the reservation reads %+v", wiped, r)
		}
		refusal := call.Ended
		if wiped {
			refusal = call.MaybeLost // which a Reserve gets only if the tombstone was restored
		}
		c.expect(t, call.Request{Op: call.Reserve, ID: "gone", Path: "p", Rate: 1, TTL: time.Second}, refusal)
		books, _ := c.nodes[1].Steward(0, false)
		if k := books.Links[0]; c.nodes[1].Plan().Version != 2 || k.Capacity != 2*unit.Gbps || k.Quota+k.Fenced < 9000 || (k.Fenced > 0) != wiped {
			t.Errorf("wiped %v: the ledger reads %+v", wiped, books)
		}
		if wiped {
			c.expect(t, kept, call.Unavailable) // For a minute the edge cannot tell that the id was not released.
			c.run(call.DeadTime)
		}
		if r := c.expect(t, kept, call.OK); r.Rate != 9000 || r.Path != "" || r.Unconfirmed != wiped {
			t.Errorf("wiped %v: a repeat of its Reserve gives %+v", wiped, r)
		}
	}
}

// Whatever passes the checksums, an edge's log either opens or gives an error.
func FuzzEdgeLog(f *testing.F) {
	for _, log := range golden(f)[0] {
		if log.ID.Kind == disk.Edge {
			var whole []byte
			for _, frame := range log.Frames {
				whole = append(whole, frame.Data...)
			}
			f.Add(whole)
		}
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		logs := []storedLog{{ID: disk.LogID{Kind: disk.Edge}, Frames: []disk.Frame{{Base: true, Trim: true, Data: data}}}}
		if c, err := openTrio([3][]storedLog{logs}, origin); err == nil {
			c.run(200 * time.Millisecond)
			c.nodes[0].Submit(0, &call.Request{Op: call.List})
			c.nodes[0].Submit(0, &call.Request{Op: call.Extend, ID: "kept", TTL: time.Hour})
		}
	})
}

func (member) Remember(disk.LogID, []byte) {}
