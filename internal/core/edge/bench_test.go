package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

var sizes = []int{15_000, 1_500_000}

// timedNode measures the real time that a node's steps take.
type timedNode struct {
	*node.Node
	began          time.Time
	spent, longest time.Duration
}

func (n *timedNode) Advance(now unit.Instant) {
	n.began = time.Now()
	n.Node.Advance(now)
}

func (n *timedNode) Flush() unit.Mono {
	wake := n.Node.Flush()
	took := time.Since(n.began)
	n.spent, n.longest = n.spent+took, max(n.longest, took)
	return wake
}

// loaded is one edge of a roomy cluster, with standing reservations that turn over.
type loaded struct {
	*cluster
	edge     *timedNode
	machine  *world.Machine
	standing []string
	edit     func(r *call.Request, n int)
	batch    []call.Request
	pending  int
	refused  int
}

func newLoaded(b testing.TB, classes string, live int, edit func(*call.Request, int)) *loaded {
	l := &loaded{cluster: newCluster(b, network{up: "100Tbps", main: "100Tbps", spare: "100Tbps", classes: classes}), edit: edit}
	l.machine, l.Net.Encode = l.Machines[l.follower()], false
	l.edge = &timedNode{Node: l.node(l.machine.ID)}
	l.machine.Process = l.edge
	l.Answered = func(_ *world.Machine, _ call.Ticket, a *call.Answer) {
		if l.pending--; a.Outcome != call.OK {
			l.refused++
		}
	}
	for len(l.standing) < live {
		for range 100 {
			r := l.next()
			r.Wait = time.Second
			l.batch, l.standing = append(l.batch, r), append(l.standing, r.ID)
		}
		l.submit()
	}
	return l
}

func (l *loaded) next() call.Request {
	l.ids++
	r := call.Request{Op: call.Reserve, ID: fmt.Sprintf("%036d", l.ids), Path: "tv", Rate: 8 * mbps, TTL: hour}
	l.edit(&r, l.ids)
	return r
}

// submit sends the batch in one step, and waits for its answers, which must all be OK.
func (l *loaded) submit() {
	l.pending = len(l.batch)
	l.machine.Do(func() {
		l.edge.Expect(l.batch)
		for i := range l.batch {
			l.edge.Submit(0, &l.batch[i])
		}
	})
	l.within(2*time.Second, "the edge answers", func() bool { return l.pending == 0 })
	if l.batch = l.batch[:0]; l.refused > 0 {
		l.t.Fatalf("%d requests failed", l.refused)
	}
}

// turnOver releases 16 reservations at random, and admits as many.
func (l *loaded) turnOver() {
	for range 16 {
		i, r := l.Rand.IntN(len(l.standing)), l.next()
		l.batch, l.standing[i] = append(l.batch, call.Request{Op: call.Release, ID: l.standing[i]}, r), r.ID
	}
	l.submit()
}

func (l *loaded) measure(b *testing.B, per float64, unit string, step func()) {
	l.edge.spent, l.edge.longest = 0, 0
	for b.Loop() {
		step()
	}
	b.ReportMetric(0, "ns/op") // That would include the other nodes and the simulator.
	b.ReportMetric(float64(l.edge.spent)/float64(b.N)/per, unit)
	b.ReportMetric(float64(l.edge.longest.Microseconds()), "longest-µs")
}

func plain(*call.Request, int) {}

func owned(r *call.Request, n int) { r.Owner = fmt.Sprint("home-", n%500_000) }

// BenchmarkReserve times a Reserve and a Release, with their part of logging, compaction and shipping.
func BenchmarkReserve(b *testing.B) {
	ladder := []call.Option{{Rate: 200 * unit.Tbps}, {Rate: 8 * mbps}, {Path: "alt"}}
	for _, live := range sizes {
		for _, kind := range []struct {
			name, classes string
			edit          func(*call.Request, int)
		}{
			{"plain", "", plain},
			{"group", "", func(r *call.Request, n int) { r.Group = fmt.Sprint("channel-", n%500) }},
			{"own-group", "", func(r *call.Request, n int) { r.Group = fmt.Sprint("channel-", n) }},
			{"class", threeClasses, func(r *call.Request, n int) { r.Class = []string{"tv", "tv", "tv", "call"}[n%4] }},
			{"second-option", "", func(r *call.Request, _ int) { r.Options = ladder }},
			{"owner", "", owned},
			{"wait", "", func(r *call.Request, _ int) { r.Wait = time.Second }},
		} {
			b.Run(fmt.Sprintf("%s/%d", kind.name, live), func(b *testing.B) {
				l := newLoaded(b, kind.classes, live, kind.edit)
				for range 10_000 {
					l.turnOver()
				}
				l.measure(b, 16, "ns/pair", l.turnOver)
			})
		}
	}
}

func BenchmarkRead(b *testing.B) {
	for _, live := range sizes {
		for name, r := range map[string]call.Request{"owner": {Op: call.List, Owner: "home-17"}, "1000-events": {Op: call.ListEvents}} {
			b.Run(fmt.Sprintf("%s/%d", name, live), func(b *testing.B) {
				l := newLoaded(b, "", live, owned)
				l.measure(b, 1, "ns/page", func() {
					l.batch = append(l.batch, r)
					l.submit()
				})
			})
		}
	}
}

// BenchmarkCut moves all of an edge's reservations to and fro.
func BenchmarkCut(b *testing.B) {
	for _, live := range sizes {
		b.Run(fmt.Sprint(live), func(b *testing.B) {
			l, from, to := newLoaded(b, "", live, plain), mainLink, spare
			began := l.Now()
			l.measure(b, float64(live), "ns/move", func() {
				l.setDown(mainLink, from == mainLink)
				l.within(time.Minute, "all have moved", func() bool { return l.share(l.machine.ID, from).Used == 0 })
				from, to = to, from
			})
			b.ReportMetric((l.Now()-began).Seconds()/float64(b.N), "simulated-s")
		})
	}
}

// BenchmarkFleetCut cuts a link under a million reservations of three classes on 400 edges. Its
// figure is simulated time, which has the network and the disks but not the processors.
func BenchmarkFleetCut(b *testing.B) {
	const edges, each = 400, 2500
	c := newCluster(b, network{up: "20Tbps", main: "10Tbps", spare: "10Tbps", classes: threeClasses, edges: edges})
	for _, m := range c.Machines {
		batch := make([]call.Request, each)
		for i := range batch {
			batch[i] = c.reserve("tv", 8*mbps, waiting, inClass(pick(c, "emergency", "call", "tv", "tv", "tv", "tv")))
		}
		if slices.ContainsFunc(c.askAll(m.ID, batch...), func(a call.Answer) bool { return a.Outcome != call.OK }) {
			b.Fatal("a standing reservation is refused")
		}
	}
	from, to, longest := mainLink, spare, time.Duration(0)
	for b.Loop() {
		c.Run(20 * time.Second)
		began := c.Now()
		c.setDown(mainLink, from == mainLink)
		c.within(time.Minute, "all have moved", func() bool {
			return !slices.ContainsFunc(c.Machines, func(m *world.Machine) bool { return c.share(m.ID, to).Used != each*8*mbps })
		})
		longest = max(longest, c.Now()-began)
		from, to = to, from
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(longest.Seconds(), "simulated-s")
}
