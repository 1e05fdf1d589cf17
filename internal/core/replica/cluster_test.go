package replica

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const ms = time.Millisecond

var replicaLog = disk.LogID{Kind: disk.Replica}

// cluster runs one steward's hosts on a fake clock, network and disk, and checks that
// every machine applies the same history and that no term has two leaders.
type cluster struct {
	t      testing.TB
	rand   *rand.Rand
	now    unit.Mono
	queue  events
	serial int
	plan   *plan.Plan
	nodes  []*testNode

	delay, spread, syncTime time.Duration
	loss                    float64
	twinsShare              bool // A message to a node with a twin reaches either of them.
	refuses                 bool // a message to a node that is down brings a hang-up
	blocked                 func(from, to unit.NodeID, m wire.Message) bool
	reaches                 func(from, to *testNode) bool // It can tell twins apart.
	onLead                  func(*testNode)
	proposeEvery            time.Duration
	unreadable              bool // No machine understands the entries.
	padding                 int
	snapshotPadding         int

	history   map[unit.Generation][]uint64 // a running digest of the committed entries
	leaders   map[[2]uint64]unit.NodeID
	appliedAt unit.Mono // when history last grew
	sent      int
	violation string
	tolerant  bool // a violation is expected
	trace     uint64
}

type event struct {
	at     unit.Mono
	serial int
	do     func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q *events) Push(e any) { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

// newCluster starts a node for each letter of regions. The first five found a core steward.
func newCluster(t testing.TB, seed uint64, regions string, adjust ...func(*cluster)) *cluster {
	c := &cluster{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), delay: 2 * ms, spread: 2 * ms, syncTime: ms, proposeEvery: 20 * ms,
		plan:    &plan.Plan{Version: 1, Stewards: []plan.Steward{{FoundedAt: plan.FirstFounding}}},
		history: map[unit.Generation][]uint64{}, leaders: map[[2]uint64]unit.NodeID{},
	}
	for i, region := range regions {
		c.plan.Nodes = append(c.plan.Nodes, plan.Node{Region: string(region)})
		c.nodes = append(c.nodes, &testNode{c: c, id: unit.NodeID(i)})
		if i < plan.Members {
			c.plan.Stewards[0].Founders = append(c.plan.Stewards[0].Founders, unit.NodeID(i))
		}
	}
	for _, f := range adjust {
		f(c)
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.after(0, c.offerLoad)
	return c
}

func (c *cluster) after(d time.Duration, do func()) {
	c.serial++
	heap.Push(&c.queue, event{c.now.Add(d), c.serial, do})
}

func (c *cluster) run(d time.Duration) { c.runUntil(d, func() bool { return false }) }

func (c *cluster) runUntil(limit time.Duration, done func() bool) bool {
	end := c.now.Add(limit)
	for len(c.queue) > 0 && c.queue[0].at <= end {
		e := heap.Pop(&c.queue).(event)
		c.now = e.at
		if e.do(); done() {
			return true
		}
	}
	c.now = end
	return false
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	if !c.runUntil(limit, done) {
		c.t.Fatalf("%s: not within %v of simulated time\n%s", what, limit, c)
	}
}

// awaitCommit runs until one more entry is committed, and returns how long that took.
func (c *cluster) awaitCommit(limit time.Duration) time.Duration {
	c.t.Helper()
	began := c.now
	c.await("a commit", limit, func() bool { return c.appliedAt > began })
	return c.now.Sub(began)
}

// awaitVoters runs until the leader's group is whole, with voters that satisfy a condition.
func (c *cluster) awaitVoters(limit time.Duration, ok func(voters []unit.NodeID) bool) {
	c.t.Helper()
	c.await("the wanted voters", limit, func() bool {
		n := c.leader()
		if n == nil || len(n.group().roster.Learners) > 0 {
			return false
		}
		for _, id := range n.group().roster.Voters {
			if g := c.nodes[id.Node()].group(); g == nil || g.id != id || g.state == Recovering {
				return false
			}
		}
		return ok(slices.Sorted(slices.Values(n.group().Voters())))
	})
}

func exactly(want ...unit.NodeID) func([]unit.NodeID) bool {
	return func(got []unit.NodeID) bool { return slices.Equal(got, want) }
}

func (c *cluster) offerLoad() {
	for _, n := range c.nodes {
		for _, process := range []*testNode{n, n.twin} {
			if process != nil && process.leading() && c.proposeEvery > 0 {
				process.handle(process.propose)
			}
		}
	}
	c.after(max(c.proposeEvery, ms), c.offerLoad)
}

// leader is the running node that leads in the highest term.
func (c *cluster) leader() (best *testNode) {
	for _, n := range c.nodes {
		if n.leading() && (best == nil || n.group().Term() > best.group().Term()) {
			best = n
		}
	}
	return best
}

func (c *cluster) changePlan(change func(p *plan.Plan)) {
	p := *c.plan
	p.Version, p.Nodes, p.Stewards = p.Version+1, slices.Clone(p.Nodes), slices.Clone(p.Stewards)
	change(&p)
	c.plan = &p
	for _, n := range c.nodes {
		n.handle(func() { n.host.TakeOrder(c.plan); n.host.SetPlan(c.plan) })
	}
}

// isolate cuts the given nodes off from the rest.
func (c *cluster) isolate(side ...unit.NodeID) {
	c.blocked = func(from, to unit.NodeID, _ wire.Message) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}
}

func (c *cluster) violate(format string, args ...any) {
	if c.violation = fmt.Sprintf(format, args...); !c.tolerant {
		c.t.Fatalf("at %v: %s\n%s", time.Duration(c.now), c.violation, c)
	}
}

func (c *cluster) String() (s string) {
	for _, n := range c.nodes {
		s += fmt.Sprintf("node %d: up=%v paused=%v", n.id, n.host != nil, n.paused)
		if g := n.group(); g != nil {
			s += fmt.Sprintf(" id=%d %v term=%d last=%v applied=%d roster=%v %v floor=%v awaits=%v",
				g.id, g.role, g.store.hard.Term, g.store.log.last(), g.applied, g.roster, g.state, g.store.recovery.Floor, g.Awaited())
		}
		s += fmt.Sprintf(" discards=%q\n", n.discards)
	}
	return s
}

type testNode struct {
	c    *cluster
	id   unit.NodeID
	host *Host // nil while down

	used            bool // The folder is not as init made it.
	trusted         bool
	copied, damaged bool
	contradicted    bool
	witnessed       wire.EntryID  // Its edge remembers this.
	hosting         []disk.Frame  // This log is synced at once.
	syncTime        time.Duration // It adds to the cluster's.
	proven          bool          // The next start is in the same boot, after one that had recovered.
	twin            *testNode     // This process runs from a clone of the disk, or is the original.
	frames          []disk.Frame  // synced
	unsynced        []disk.Frame
	syncing         bool
	busyUntil       unit.Mono // Until then its core is full, and its messages and syncs get out only now and then.
	stalledUntil    unit.Mono

	paused   bool
	backlog  []func()
	wake     unit.Mono
	discards []string
}

func (n *testNode) group() *Group {
	if n.host == nil {
		return nil
	}
	return n.host.Group(0)
}

func (n *testNode) machine() *testMachine { return n.group().Machine().(*testMachine) }

func (n *testNode) leading() bool { return !n.paused && n.group() != nil && n.machine().leading }

func (n *testNode) propose() {
	if n.leading() {
		entry := binary.BigEndian.AppendUint64(make([]byte, n.c.padding), n.c.rand.Uint64())
		if m := n.machine(); n.group().Propose(entry) {
			m.proposed = append(m.proposed, entry)
		}
	}
}

func (n *testNode) start() {
	c := n.c
	origin, mark := Stayed, trail.Unmarked
	switch {
	case n.copied:
		origin = Foreign
	case n.trusted:
		origin = Bound
	}
	switch {
	case n.contradicted:
		mark = trail.Contradicts
	case n.proven:
		mark = trail.Matches
	}
	verdict := trail.Verdict{Logs: map[disk.LogID]trail.Evidence{replicaLog: mark}}
	if !n.used {
		verdict.Origin = disk.Founder
	}
	h, err := Open(Config{
		Self: n.id, Env: n, Rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0)), Origin: origin, Disk: verdict,
		Witnessed:  func(wire.Group) wire.Witness { return wire.Witness{Entry: n.witnessed} },
		NewMachine: func(g *Group) Machine { return &testMachine{n: n, generation: g.Generation()} },
	}, c.plan, map[disk.LogID]disk.Contents{replicaLog: {Frames: n.frames, Damaged: n.damaged}, hostingLog: {Frames: n.hosting}}, c.now)
	if err != nil {
		c.t.Fatal(err)
	}
	n.host, n.proven, n.contradicted, n.damaged, n.wake = h, false, false, false, unit.Never
	n.handle(func() {
		if n.used || n.copied {
			h.SetStarted(unit.Time(c.now) + plan.FirstFounding)
		}
	})
}

// crashInBoot ends only the process, so the log is proven if the replica had recovered.
func (n *testNode) crashInBoot() {
	if n.host != nil {
		proven := n.host.Recovered(0)
		n.crash()
		n.proven = proven
	}
}

// clone starts the node on another machine from a copy of its disk, and leaves the original running as its twin.
func (n *testNode) clone(frames []disk.Frame) *testNode {
	clone := &testNode{c: n.c, id: n.id, used: n.used, hosting: n.hosting, frames: slices.Clone(frames), twin: n}
	n.c.nodes[n.id], n.twin = clone, clone
	clone.start()
	return clone
}

// swapWithTwin gives the node's address to its twin. Both can always send.
func (n *testNode) swapWithTwin() { n.c.nodes[n.id] = n.twin }

// crash is a power loss, which keeps some of the frames that were not synced.
func (n *testNode) crash() {
	n.proven = false
	n.keep(n.c.rand.IntN(len(n.unsynced) + 1))
	n.host, n.unsynced, n.syncing, n.paused, n.backlog = nil, nil, false, false, nil
}

func (n *testNode) wipe() {
	n.crash()
	n.frames, n.hosting, n.used = nil, nil, true
}

func (n *testNode) resume() {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, do := range backlog {
		n.handle(do)
	}
}

func (n *testNode) keep(frames int) {
	for _, f := range n.unsynced[:frames] {
		if f.Trim {
			n.frames = nil
		}
		n.frames = append(n.frames, f)
	}
	n.unsynced = n.unsynced[frames:]
}

func (n *testNode) handle(do func()) {
	c, h := n.c, n.host
	if h == nil {
		return
	}
	if n.paused {
		n.backlog = append(n.backlog, do)
		return
	}
	h.Advance(c.now)
	do()
	wake := h.Flush()
	if c.now < n.busyUntil {
		h.NoteBacklog()
	}
	n.copied = n.copied && h.Opening()
	if wake < n.wake {
		n.wake = wake
		c.after(max(wake.Sub(c.now), time.Microsecond), func() {
			if n.host == h && n.wake == wake {
				n.wake = unit.Never
				n.handle(func() {})
			}
		})
	}
}

func (n *testNode) lag() time.Duration { return max(n.busyUntil.Sub(n.c.now), 0) % (900 * ms) }

func (n *testNode) Send(to unit.NodeID, m wire.Message) {
	c, encoded := n.c, wire.Append(nil, m)
	c.sent++
	c.trace = digest(c.trace+uint64(c.now), encoded)
	if c.blocked != nil && c.blocked(n.id, to, m) {
		return
	}
	for copies := 1; copies > 0; copies-- {
		if c.rand.Float64() < c.loss {
			return
		}
		delay := n.lag() + c.delay + time.Duration(c.rand.Int64N(int64(c.spread)))
		if c.rand.Float64() < c.loss/4 {
			delay += time.Duration(c.rand.Int64N(int64(2 * time.Second)))
			copies += c.rand.IntN(2)
		}
		c.after(delay, func() { c.deliverFrom(n, to, encoded) })
	}
}

func (c *cluster) deliver(from, to unit.NodeID, encoded []byte) {
	c.deliverFrom(c.nodes[from], to, encoded)
}

func (c *cluster) deliverFrom(sender *testNode, to unit.NodeID, encoded []byte) {
	from := sender.id
	m, err := wire.Decode(encoded)
	if err != nil {
		c.t.Fatal(err)
	}
	if int(to) >= len(c.nodes) {
		return
	}
	if c.refuses && c.nodes[to].host == nil {
		c.hangUp(to, from)
	}
	n := c.nodes[to]
	if n.twin != nil && (c.twinsShare && c.rand.IntN(2) == 0 || c.reaches != nil && !c.reaches(sender, n)) {
		n = n.twin
	}
	if c.reaches == nil || c.reaches(sender, n) {
		n.handle(func() { n.host.Receive(from, m) })
	}
}

// hangUp arrives behind what was sent before it, stragglers aside.
func (c *cluster) hangUp(from, to unit.NodeID) {
	c.after(c.delay+c.spread+c.upTo(c.spread), func() {
		n := c.nodes[to]
		n.handle(func() { n.host.HungUp(from) })
	})
}

// kill is a crash that the others are told of.
func (n *testNode) kill() {
	n.crash()
	for _, other := range n.c.nodes {
		n.c.hangUp(n.id, other.id)
	}
}

func (n *testNode) Write(log disk.LogID, f disk.Frame) {
	if log == hostingLog {
		n.hosting = []disk.Frame{f}
		n.host.Saved(log, 1)
		return
	}
	n.unsynced = append(n.unsynced, f)
	n.c.after(0, n.sync)
}

func (n *testNode) sync() {
	c, h, frames := n.c, n.host, len(n.unsynced)
	if n.syncing || frames == 0 {
		return
	}
	n.syncing = true
	c.after(max(c.syncTime+n.syncTime+n.lag(), n.stalledUntil.Sub(c.now)), func() {
		if n.host == h {
			n.keep(frames)
			n.syncing = false
			n.handle(func() { h.Saved(replicaLog, frames) })
			n.sync()
		}
	})
}

func (n *testNode) Read(disk.LogID)                         { n.c.t.Fatal("a replica read a log") }
func (n *testNode) ReadWindow(id disk.LogID, _ disk.Window) { n.Read(id) }
func (n *testNode) Answer(call.Ticket, *call.Answer)        { n.c.t.Fatal("a replica answered a request") }

func (n *testNode) Note(event string, args ...any) {
	if event == "replica discarded" {
		n.discards = append(n.discards, args[len(args)-1].(string))
	}
}

func digest(previous uint64, data []byte) uint64 {
	h := fnv.New64a()
	_, _ = h.Write(binary.BigEndian.AppendUint64(nil, previous))
	_, _ = h.Write(data)
	return h.Sum64()
}

// testMachine digests what it applies, and holds its host to the contract of Machine.
type testMachine struct {
	n          *testNode
	generation unit.Generation
	count, sum uint64
	leading    bool
	proposed   [][]byte
}

func (m *testMachine) Apply(entry []byte) error {
	c := m.n.c
	if m.leading {
		if len(m.proposed) == 0 || !slices.Equal(entry, m.proposed[0]) {
			c.t.Fatalf("leader %d applied an entry that is not its next proposal", m.n.id)
		}
		m.proposed = m.proposed[1:]
	}
	if c.unreadable {
		return errors.New("an operation from the future")
	}
	m.count, m.sum = m.count+1, digest(m.sum, entry)
	if history := c.history[m.generation]; m.count > uint64(len(history)) {
		c.history[m.generation], c.appliedAt = append(history, m.sum), c.now
	} else if history[m.count-1] != m.sum {
		c.violate("histories differ: node %d applied another entry %d", m.n.id, m.count)
	}
	return nil
}

func (m *testMachine) Snapshot() []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.count), m.sum), make([]byte, m.n.c.snapshotPadding)...)
}

func (m *testMachine) Restore(snapshot []byte) error {
	if m.leading {
		m.n.c.t.Fatalf("leader %d was restored", m.n.id)
	}
	if len(snapshot) < 16 {
		return errors.New("the snapshot is cut short")
	}
	m.count, m.sum = binary.BigEndian.Uint64(snapshot), binary.BigEndian.Uint64(snapshot[8:])
	return nil
}

func (m *testMachine) Lead(term unit.Term) {
	c, office := m.n.c, [2]uint64{uint64(m.generation), uint64(term)}
	if other, ok := c.leaders[office]; ok || m.leading {
		c.violate("two leaders: %d and %d in term %d", other, m.n.id, term)
	}
	c.leaders[office], m.leading, m.proposed = m.n.id, true, nil
	if c.onLead != nil {
		c.onLead(m.n)
	}
}

func (*testMachine) Disown(unit.NodeID, bool) bool { return true }
func (*testMachine) Believed() []unit.NodeID       { return nil }

func (m *testMachine) Follow() {
	if !m.leading {
		m.n.c.t.Fatalf("node %d was told to follow twice", m.n.id)
	}
	m.leading = false
}

func (*testNode) Remember(disk.LogID, []byte) {}
func (*testNode) Bind()                       {}

func (*testMachine) Recognises(wire.Commit) (genuine, canTell bool) { return false, false }
