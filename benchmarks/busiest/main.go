//go:build linux

// Busiest measures one real node, on its own cores and a real disk, as a member of a whole fleet at
// full rate. By default it is the steward machine that leads the widest link's steward, or with
// -stewards -1 the edge that does. Raise -rate and lower -hold to find where it saturates.
//
// The other nodes run the shipped protocol in this process, in real time, with no disks and a
// fixed delay between them. Each has its own certificate and TLS connection to the real edge.
//
//	go run ./benchmarks/busiest -edges 400 -core 2,3
//
// To give the real edge a machine of its own, run this with -listen on a large machine, and with
// -join and the same scenario on the small one.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

type options struct {
	scenario string
	size     scenario.Options
	role     string
	link     string
	kill     bool
	restarts int
	late     time.Duration
	hop      time.Duration

	core, clientCore             string
	shards, port                 int
	dir, binary, profiler, child string
	listen, join                 string
}

func main() {
	o := options{size: scenario.Options{Skew: 0.5}}
	flag.StringVar(&o.scenario, "scenario", "steady", "the built-in scenario; its events are left out")
	flag.IntVar(&o.size.Edges, "edges", 400, "edges in the fleet")
	flag.IntVar(&o.size.Stewards, "stewards", 0, "steward machines beside them; -1 for none (default: the scenario's)")
	flag.DurationVar(&o.size.Duration, "duration", 30*time.Second, "length of the run")
	flag.Float64Var(&o.size.Rate, "rate", 0, "reserves a second over all edges (default: the scenario's)")
	flag.DurationVar(&o.size.Hold, "hold", 0, "the mean time until a release (default: the scenario's); less is quicker to set up, and makes links thinner")
	flag.StringVar(&o.role, "role", "leader", "of the real edge in the widest link's steward: leader, heir, follower or none; or hottest, for the edge with most requests")
	flag.StringVar(&o.link, "link", "", "take this link in place of the widest; a thin one that is full makes most work")
	flag.BoolVar(&o.kill, "kill", false, "kill a tenth of the fleet for the middle third of the run; an heir's leader is among them")
	flag.IntVar(&o.restarts, "restarts", 0, "time so many restarts of the whole fleet, 6 s apart, within -duration")
	flag.DurationVar(&o.late, "late", 0, "in those restarts, start the real edge so much later, as a slower machine would")
	flag.DurationVar(&o.hop, "hop", 1500*time.Microsecond, "the delay between two nodes, one way")
	flag.StringVar(&o.core, "core", "0", "the real node's cores, as taskset takes them")
	flag.StringVar(&o.clientCore, "client-core", "", "its load generator's core (default: the same)")
	flag.IntVar(&o.shards, "threads", 4, "threads for the rest of the fleet; run this program under taskset, away from those cores")
	flag.IntVar(&o.port, "port", 9000, "the first of as many free ports as nodes, and one more")
	flag.StringVar(&o.dir, "dir", "", "a folder on the disk to use (default: the temporary one)")
	flag.StringVar(&o.binary, "binary", "", "a headroom program for the real edge (default: this tree's code)")
	flag.StringVar(&o.profiler, "pprof", "", "serve the real edge's profiles and traces at this address; not with -binary")
	flag.StringVar(&o.listen, "listen", "", "wait at this address for the real edge's machine to -join")
	flag.StringVar(&o.join, "join", "", "be the real edge's machine for the fleet that listens at this address")
	flag.StringVar(&o.child, "child", "", "for internal use")
	flag.Parse()
	if o.clientCore == "" {
		o.clientCore = o.core
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := map[string]func(context.Context, options) error{"": run, "edge": runEdge, "client": runClient}[o.child](ctx, o)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, o options) error {
	if o.join != "" {
		return join(ctx, o)
	}
	// A collection here would hold up the whole fleet at once.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(o.size.Edges) * 20 << 20)
	w, err := scenario.New(o.scenario, o.size)
	if err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp(o.dir, "busiest"); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(o.dir) }()
	var other *apart
	if o.listen != "" {
		if other, err = awaitJoin(o.listen); err != nil {
			return err
		}
	}
	cluster, roles, err := found(o, w, other)
	if err != nil {
		return err
	}
	c, err := newCrowd(o, w, cluster, roles)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := c.boot(); err != nil {
		return err
	}
	var edge measured
	if dir := cluster.NodeDir(roles.measured); other != nil {
		edge, err = other, other.start(dir)
	} else {
		edge, err = startReal(ctx, o, dir)
	}
	if err != nil {
		return err
	}
	defer edge.stop()
	time.Sleep(100 * time.Millisecond) // a founder that starts late does not lead
	for _, s := range c.shards {
		go s.run(ctx)
	}
	// The real edge goes first, while there is room: a long struggle would cost it its leadership.
	if err := errors.Join(edge.awaitPlaced(), c.placeStanding(ctx)); err != nil {
		return err
	}
	runtime.GC()
	zero := time.Now().Add(3 * time.Second)
	c.begin(zero)
	if o.kill {
		c.killTenth(zero, w.Duration/3)
	}
	log.Printf("%s is the real edge; the run starts in 3 s", cluster.Plan.Nodes[roles.measured].Name)
	if err := edge.begin(zero); err != nil {
		return err
	}
	if o.restarts > 0 {
		return c.timeRestarts(edge, zero)
	}
	if err := edge.measure(); err != nil {
		return err
	}
	c.show()
	return nil
}

// found makes the cluster's folders. other is nil if the real edge is on this machine.
func found(o options, w *workload.Workload, other *apart) (*nodedir.Cluster, casting, error) {
	p := placement.Found(w.Topology, nodedir.NewClusterID())
	roles, err := cast(p, o.role, o.link, w.Focus.Edge)
	if err != nil {
		return nil, roles, err
	}
	roles.nearLinks = keepNearLinks(p, roles.measured)
	for i := range p.Nodes {
		host := "127.0.0.1"
		if other != nil && unit.NodeID(i) == roles.measured {
			host = hostOf(other.conn.RemoteAddr())
		} else if other != nil {
			host = hostOf(other.conn.LocalAddr())
		}
		p.Nodes[i].PeerAddr, p.Nodes[i].APIAddr = net.JoinHostPort(host, strconv.Itoa(o.port+1+i)), o.api()
	}
	cluster, err := nodedir.Found(o.dir, p, pki.DefaultValidity)
	return cluster, roles, err
}

// api is the real edge's address. No other node has an API.
func (o options) api() string { return fmt.Sprint("127.0.0.1:", o.port) }

// casting is who plays which part.
type casting struct {
	steward   unit.StewardID // of the widest link
	leader    unit.NodeID    // its first
	measured  unit.NodeID    // the real edge
	nearLinks []bool         // by link: the fleet uses it
}

func cast(p *plan.Plan, role, link string, hottest unit.NodeID) (casting, error) {
	widest := slices.MaxFunc(p.Links, func(a, b plan.Link) int { return len(a.Sharers) - len(b.Sharers) })
	if i := slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Name == link }); i >= 0 {
		widest = p.Links[i]
	} else if link != "" {
		return casting{}, fmt.Errorf("the scenario has no link %q", link)
	}
	founders := p.Stewards[widest.Steward].Founders
	if i := slices.Index([]string{"leader", "heir", "follower"}, role); i >= 0 {
		return casting{steward: widest.Steward, leader: founders[0], measured: founders[i]}, nil
	}
	if role == "hottest" {
		return casting{steward: widest.Steward, leader: founders[0], measured: hottest}, nil
	}
	for id := unit.NodeID(len(p.Nodes) / 2); role == "none" && int(id) < len(p.Nodes); id++ {
		if !slices.ContainsFunc(p.Stewards, func(s plan.Steward) bool { return slices.Contains(s.Founders, id) }) {
			return casting{steward: widest.Steward, leader: founders[0], measured: id}, nil
		}
	}
	return casting{}, fmt.Errorf("no node has the role %q", role)
}
