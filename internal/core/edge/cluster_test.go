package edge_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

const (
	usualEdges = 6
	tick       = time.Millisecond
	mbps       = unit.Mbps
	hour       = time.Hour
)

// network is a topology in which every edge has the path tv over up and main, protected by up and
// spare, and the path alt over spare alone.
type network struct {
	shortTTL        string
	up, main, spare string // These are capacities, and default to 1Gbps.
	classes         string
	tv              string // It replaces that path.
	edges           int    // It defaults to usualEdges.
	untrusted       bool
}

func (n network) parse(t testing.TB) *topology.Topology {
	text := fmt.Sprintf("max_ttl: 2h\ntrust_disk: %t\n", !n.untrusted)
	if n.shortTTL != "" {
		text += "short_ttl: " + n.shortTTL + "\n"
	}
	if n.classes != "" {
		text += "classes: " + n.classes + "\n"
	}
	text += "links:\n"
	for i, capacity := range []string{n.up, n.main, n.spare} {
		if capacity == "" {
			capacity = "1Gbps"
		}
		text += fmt.Sprintf("  - {id: %s, capacity: %s}\n", linkNames[i], capacity)
	}
	text += "edges:\n"
	for i := range cmp.Or(n.edges, usualEdges) {
		text += fmt.Sprintf("  - {id: e%d, paths: {tv: %s, bare: [main], alt: [spare]}}\n", i, cmp.Or(n.tv, "{links: [up, main], protect: [up, spare]}"))
	}
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

const (
	up unit.LinkID = iota
	mainLink
	spare
)

var linkNames = []string{"up", "main", "spare"}

const threeClasses = "[{id: emergency}, {id: call, up_to: 98%}, {id: tv, up_to: 90%}]"

// cluster is the shipped nodes on simulated machines.
type cluster struct {
	*world.World
	grown   *plan.Plan // It is in the folders of the nodes that were added.
	t       testing.TB
	memory  int64
	cutOff  map[unit.NodeID]bool
	unsaved map[unit.NodeID][]func() // The disks of these nodes have no room for a plan, and these writes wait.
	answers map[call.Ticket]func(*call.Answer)
	ticket  call.Ticket
	ids     int
}

func newCluster(t testing.TB, n network) *cluster { return startCluster(t, n, 0, 1) }

func startCluster(t testing.TB, n network, memory int64, seed uint64) *cluster {
	return foundCluster(t, n.parse(t), memory, seed)
}

func foundCluster(t testing.TB, network *topology.Topology, memory int64, seed uint64) *cluster {
	return foundClusterAt(t, plan.SupportedFeatures, network, memory, seed)
}

func foundClusterAt(t testing.TB, features plan.Features, network *topology.Topology, memory int64, seed uint64) *cluster {
	c := &cluster{t: t, memory: memory, cutOff: map[unit.NodeID]bool{}, answers: map[call.Ticket]func(*call.Answer){}}
	first := placement.Found(network, "test")
	first.Features, first.KeepsDetours = features, first.KeepsDetours && features >= plan.GrowthFeatures
	c.World = world.New(world.Config{
		Seed: seed, Sync: world.Span{Min: 400 * time.Microsecond, Max: 800 * time.Microsecond}, BackupSync: world.Span{Min: 20 * tick},
		Open: func(b world.Boot) (world.Process, error) {
			config := b.Config(first)
			if int(b.Self) >= len(first.Nodes) {
				config.Plan = c.grown
			}
			config.Memory = c.memory
			return node.Open(config, planSaver{b.Env, c, b.Self}, b.Logs, b.Now)
		},
		Answered: func(_ *world.Machine, t call.Ticket, a *call.Answer) {
			c.answers[t](a)
			delete(c.answers, t)
		},
	})
	c.Net.Hop, c.Net.Ordered, c.Net.Encode = world.Span{Min: 2 * tick, Max: 3 * tick}, true, true
	c.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return c.cutOff[from] || c.cutOff[to] }
	for range first.Nodes {
		c.Add()
	}
	for _, m := range c.Machines {
		c.start(m.ID)
	}
	for _, m := range c.Machines {
		c.ready(m.ID)
	}
	c.Run(2 * time.Second)
	return c
}

func (c *cluster) node(id unit.NodeID) *node.Node {
	if timed, ok := c.Machines[id].Process.(*timedNode); ok {
		return timed.Node
	}
	n, _ := c.Machines[id].Process.(*node.Node)
	return n
}

func (c *cluster) start(id unit.NodeID) {
	c.t.Helper()
	if err := c.Machines[id].Start(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) ready(id unit.NodeID) {
	c.t.Helper()
	if !c.Await(20*time.Second, tick, func() bool { return c.node(id).Edge().Ready }) {
		c.t.Fatalf("e%d is still waiting for %s", id, c.node(id).Edge().Waiting)
	}
}

// reboot cuts the first edge's power, and waits until it serves again.
func (c *cluster) reboot() {
	c.t.Helper()
	c.Machines[0].PowerOff()
	c.start(0)
	c.ready(0)
}

// wipe replaces an edge's disk once its backups have caught up, and waits until it serves again.
func (c *cluster) wipe(id unit.NodeID) {
	c.t.Helper()
	c.Run(time.Second)
	c.Machines[id].PowerOff()
	c.Machines[id].Disk.Wipe()
	c.start(id)
	c.ready(id)
}

// within runs until something has happened, which must take no longer than limit in simulated time.
func (c *cluster) within(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	if !c.Await(limit, tick, done) {
		c.t.Fatalf("not within %v: %s", limit, what)
	}
}

// send submits requests in one step of an edge. Each answer is filled in when it comes.
func (c *cluster) send(id unit.NodeID, requests ...call.Request) []call.Answer {
	answers := make([]call.Answer, len(requests))
	c.Machines[id].Do(func() {
		for i := range requests {
			c.ticket++
			c.answers[c.ticket] = func(a *call.Answer) { answers[i] = *a }
			r := requests[i]
			if c.Time().Sub(r.Made) > call.DeadTime-time.Second { // An old date alone would bar its id, and so hide a missing tombstone.
				r.Made = 0
			}
			c.node(id).Submit(c.ticket, &r)
		}
	})
	return answers
}

func (c *cluster) askAll(id unit.NodeID, requests ...call.Request) []call.Answer {
	c.t.Helper()
	answers := c.send(id, requests...)
	c.within(call.MaxWait+time.Second, "the edge answers", func() bool {
		return !slices.ContainsFunc(answers, func(a call.Answer) bool { return a.Outcome == 0 })
	})
	return answers
}

func (c *cluster) ask(id unit.NodeID, r call.Request) call.Answer {
	c.t.Helper()
	return c.askAll(id, r)[0]
}

// reserve is a request with a fresh id, to which edit may add.
func (c *cluster) reserve(path string, rate unit.Kbps, edits ...func(*call.Request)) call.Request {
	c.ids++
	r := call.Request{Op: call.Reserve, ID: fmt.Sprint("r", c.ids), Path: path, Rate: rate, TTL: hour, Made: c.Time()}
	for _, edit := range edits {
		edit(&r)
	}
	return r
}

func inClass(name string) func(*call.Request)     { return func(r *call.Request) { r.Class = name } }
func inGroup(name string) func(*call.Request)     { return func(r *call.Request) { r.Group = name } }
func ownedBy(name string) func(*call.Request)     { return func(r *call.Request) { r.Owner = name } }
func lasting(d time.Duration) func(*call.Request) { return func(r *call.Request) { r.TTL = d } }
func waiting(r *call.Request)                     { r.Wait = time.Second }

// must demands that a request succeeds, waiting for quota if need be.
func (c *cluster) must(id unit.NodeID, r call.Request) call.Reservation {
	c.t.Helper()
	if r.Op == call.Reserve || r.Op == call.Modify {
		waiting(&r)
	}
	return c.atOnce(id, r)
}

// atOnce demands that a request succeeds as it is.
func (c *cluster) atOnce(id unit.NodeID, r call.Request) call.Reservation {
	c.t.Helper()
	a := c.ask(id, r)
	if a.Outcome != call.OK {
		c.t.Fatalf("%+v is answered %+v", r, a)
	}
	return a.Reservation
}

// fill admits reservations until three in a row are refused, and returns them with the last refusal.
func (c *cluster) fill(id unit.NodeID, path string, rate unit.Kbps, edits ...func(*call.Request)) (admitted []call.Reservation, last call.Answer) {
	c.t.Helper()
	for refused := 0; refused < 3; {
		if last = c.ask(id, c.reserve(path, rate, append(edits, waiting)...)); last.Outcome == call.OK {
			admitted, refused = append(admitted, last.Reservation), 0
		} else {
			refused++
			c.Run(300 * tick)
		}
	}
	return admitted, last
}

func (c *cluster) get(id unit.NodeID, reservation string) call.Reservation {
	c.t.Helper()
	return c.atOnce(id, call.Request{Op: call.Get, ID: reservation})
}

func (c *cluster) release(id unit.NodeID, reservations ...call.Reservation) {
	c.t.Helper()
	for _, r := range reservations {
		c.atOnce(id, call.Request{Op: call.Release, ID: r.ID})
	}
}

func (c *cluster) list(id unit.NodeID, owner string) (all []call.Reservation) {
	c.t.Helper()
	for r := (call.Request{Op: call.List, Owner: owner}); ; {
		a := c.ask(id, r)
		if a.Outcome != call.OK {
			c.t.Fatalf("List is answered %+v", a)
		}
		if all, r.Cursor = append(all, a.Page.Reservations...), a.Page.Next; r.Cursor == 0 {
			return all
		}
	}
}

// events reads all the first edge's events after a cursor, and returns the next cursor too.
func (c *cluster) events(after call.EventCursor) (all []call.Event, next call.EventCursor) {
	c.t.Helper()
	for {
		a := c.ask(0, call.Request{Op: call.ListEvents, After: after})
		if a.Outcome != call.OK {
			c.t.Fatalf("ListEvents is answered %+v", a)
		}
		if all, after = append(all, a.Page.Events...), a.Page.After; len(a.Page.Events) == 0 {
			return all, after
		}
	}
}

func (c *cluster) share(id unit.NodeID, link unit.LinkID) view.Share {
	for _, a := range c.node(id).Edge().Accounts {
		for _, s := range slices.Concat(a.Links, a.Limits) {
			if s.Link == link {
				return s
			}
		}
	}
	return view.Share{}
}

func (c *cluster) uses(id unit.NodeID, want ...unit.Kbps) {
	c.t.Helper()
	for link := range want {
		if used := c.share(id, unit.LinkID(link)).Used; used != want[link] {
			c.t.Fatalf("e%d uses %d of %s; want %d", id, used, linkNames[link], want[link])
		}
	}
}

// onLeader repeats a call on every node that is in touch, until one takes it.
func (c *cluster) onLeader(what string, do func(*node.Node) error) {
	c.t.Helper()
	taken := false
	c.within(10*time.Second, what, func() bool {
		for _, m := range c.Machines {
			if !taken && !c.cutOff[m.ID] {
				m.Do(func() { taken = do(c.node(m.ID)) == nil })
			}
		}
		return taken
	})
}

func (c *cluster) setDown(link unit.LinkID, down bool) {
	c.t.Helper()
	c.onLeader("the link's state is set", func(n *node.Node) error { return n.SetLinkDown(link, down) })
}

// apply changes the topology, and waits until the edges that are in touch have it.
func (c *cluster) apply(n network) {
	c.t.Helper()
	c.applyTopology(n.parse(c.t))
}

// applyTopology is apply for any topology. The plan forgets the removed links that are given as drained.
func (c *cluster) applyTopology(t *topology.Topology, drained ...unit.LinkID) {
	c.t.Helper()
	next, _, err := placement.Change(c.node(0).Plan(), t, c.Time(), drained...)
	if err != nil {
		c.t.Fatal(err)
	}
	c.onLeader("the plan is ordered", func(n *node.Node) error { return n.ProposePlan(next) })
	c.within(10*time.Second, "the plan spreads", func() bool {
		return !slices.ContainsFunc(c.Machines, func(m *world.Machine) bool {
			return !c.cutOff[m.ID] && c.node(m.ID).Plan().Version != next.Version
		})
	})
}

// follower is an edge other than the first that leads no steward.
func (c *cluster) follower() unit.NodeID {
	return unit.NodeID(slices.IndexFunc(c.Machines, func(m *world.Machine) bool {
		n := c.node(m.ID)
		return m.ID > 0 && !slices.ContainsFunc(n.Hosted(), func(id unit.StewardID) bool {
			v, _ := n.Steward(id, false)
			return v.Leading
		})
	}))
}

func rejected(t testing.TB, a call.Answer, reason call.Reason, link, class string) {
	t.Helper()
	if a.Outcome != call.Rejected || a.Reason != reason || a.Link != link || a.Class != class {
		t.Fatalf("the answer is %+v; want reason %d on link %q and class %q", a, reason, link, class)
	}
}

// loseDiskAfter wipes the edge just after some calls that no backup hears of.
func (c *cluster) loseDiskAfter(calls func() call.Reservation) call.Reservation {
	c.cutOff[0] = true
	c.Run(10 * time.Millisecond)
	r := calls()
	c.Machines[0].PowerOff()
	c.cutOff[0] = false
	c.wipe(0)
	return r
}

// stopCleanly stops the first edge, and waits until it has gone.
func (c *cluster) stopCleanly() {
	c.t.Helper()
	c.Machines[0].Stop(func() {})
	c.within(10*time.Second, "it stops", func() bool { return !c.Machines[0].Up() })
}

// doubt starts the first edge on an empty disk, once its backups have all of its log.
func (c *cluster) doubt() {
	c.t.Helper()
	c.Run(2 * time.Second)
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Wipe()
	c.start(0)
	c.ready(0)
	c.Run(time.Second)
}

// admitMany gives the first edge so many reservations of 8 kbps.
func (c *cluster) admitMany(count int, edit func(r *call.Request, n int)) {
	c.t.Helper()
	for n := 0; n < count; {
		var batch []call.Request
		for ; len(batch) < 500 && n < count; n++ {
			batch = append(batch, c.reserve("tv", 8, waiting, func(r *call.Request) { edit(r, n) }))
		}
		if slices.ContainsFunc(c.askAll(0, batch...), func(a call.Answer) bool { return a.Outcome != call.OK }) {
			c.t.Fatal("a reservation was refused")
		}
	}
}

var firstCopy = disk.LogID{Kind: disk.Backup}

// endFences ends the first edge's fences, and waits until that is done.
func (c *cluster) endFences() {
	const id = 0
	c.t.Helper()
	var err error
	c.Machines[id].Do(func() { err = c.node(id).EndFences(c.node(id).Edge().Saved.Incarnation, nil, disk.NeverAgain) })
	if err != nil {
		c.t.Fatal(err)
	}
	c.within(5*time.Second, "the fences end", func() bool { return !c.node(id).Edge().EndingFences })
}
