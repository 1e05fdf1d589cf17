// Package trial runs scripts of faults against `headroom up`, under load.
package trial

import (
	"context"
	"errors"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"headroom/verify/audit/control"
	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
)

// Trial is one script on a cluster of its own.
type Trial struct {
	Name string
	// Needs are the kinds of evidence, beyond the usual, without which a pass would be empty.
	Needs     []string
	maxTTL    time.Duration // zero for the network's own
	shortTTL  time.Duration // zero for none
	lease     time.Duration // likewise
	edges     int           // zero for nine, or else two or three
	byHand    bool          // the network has the link history.ByHand
	spare     bool          // the network has a further link, on no path at first
	trusted   bool          // every edge has trust_disk,
	untrusted string        // but for those of this region
	batteries []string      // these regions have trust_rtc
	keeps     bool          // the load has long-lived reservations too
	rich      bool          // the load uses groups, classes, options, wait, owners, events and a protected path
	machines  bool          // five steward machines keep the ledgers
	waits     bool          // the topology has a wait
	tenants   bool          // three tenants share the load, and there are limits
	gateways  bool          // most sessions go through two gateways
	calls     bool          // the gateways serve Rx, and the network has links for that
	routed    bool          // the cluster is given an inventory
	paired    bool          // the edges of pairedEdges have standbys
	tiered    bool          // the network has a third class, and links for steady sessions
	// Upgrades says that the cluster begins on the previous release, which BuildPrevious must have put beside the trial's folder.
	Upgrades bool
	script   func(*stage)
}

// Lanes is how many shares of a machine the trial needs. Most keep three or four cores busy, and these up to seven.
func (t Trial) Lanes() int {
	if t.paired || t.gateways || t.tenants || t.Upgrades {
		return 2
	}
	return 1
}

// A collection of the load's heap slows it for a tenth of a second or more, which would count as the
// edges' latency. So garbage is collected a while after each repair, in time that is not settled.
// Repairs in quick succession share one collection, since each takes all cores from the nodes that are starting.
const (
	collectAfter = time.Second
	heapLimit    = 2 << 30
)

// skew is how far a node's time may be from the load's, on one machine.
const skew = 5 * time.Millisecond

// singleSyncs is the region that has trust_sync wherever its disks are trusted.
const singleSyncs = "west"

func (t Trial) network() history.Network {
	network := traffic.NewNetwork(1)
	if t.edges != 0 {
		network = traffic.SmallNetwork(t.edges)
	}
	if t.byHand {
		network = traffic.WithByHand(network)
	}
	network.MaxTTL = max(network.MaxTTL, t.maxTTL)
	network.ShortTTL = t.shortTTL
	if t.spare {
		network.Links[spareLink] = history.Link{Capacity: spareCapacity}
	}
	if t.rich {
		network = traffic.Enriched(network)
	}
	if t.machines {
		network.Stewards = traffic.StewardMachines()
	}
	if t.waits {
		network.Wait = traffic.UsualWait
	}
	if t.trusted {
		network.Trust("all")
	}
	network.Lease = max(network.Lease, t.lease)
	for i, e := range network.Edges {
		network.Edges[i].TrustDisk = e.TrustDisk && e.Region != t.untrusted
		network.Edges[i].TrustSync = network.Edges[i].TrustDisk && e.Region == singleSyncs
		network.Edges[i].TrustRTC = slices.Contains(t.batteries, e.Region)
	}
	if t.tenants {
		network = traffic.WithTenants(network)
	}
	if t.gateways {
		network = traffic.WithSubscribers(network)
	}
	if t.calls {
		network = traffic.WithCalls(network)
	}
	if t.routed {
		network = traffic.Routed(network, ways...)
	}
	if t.paired {
		network.Pair(pairedEdges...)
	}
	if t.tiered {
		network = traffic.Tiered(network)
	}
	return network
}

// Run plays the trial in dir, which it makes, and returns the record, even with an error once the load has run.
// It wants the process to itself.
func (t Trial) Run(ctx context.Context, binary, dir string, seed uint64) (*history.Record, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapLimit))
	network := t.network()
	c := newCluster(binary, dir)
	if t.Upgrades {
		if err := c.beginOnPrevious(); err != nil {
			return nil, err
		}
	}
	if err := c.start(ctx, network); err != nil {
		return nil, err
	}
	if err := c.openDoors(network, t.gateways); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	load, err := traffic.Start(ctx, network, c.access, 1, seed)
	if err != nil {
		return nil, errors.Join(err, c.stop())
	}
	s := &stage{ctx: ctx, cluster: c, Load: load, network: network, plan: network, seed: seed, collector: time.AfterFunc(history.Never, runtime.GC)}
	if t.keeps {
		load.Keep()
	}
	probing, endProbe := context.WithCancel(ctx)
	var probe sync.WaitGroup
	var syncs []time.Duration
	probe.Go(func() {
		var err error
		syncs, err = timeSyncs(probing, dir)
		s.must(err)
	})
	var echoes []history.Echo
	probe.Go(func() {
		var err error
		echoes, err = control.Measure(probing, dir, load.Now)
		s.must(err)
	})

	s.wait(6) // the links fill
	t.script(s)

	endProbe()
	probe.Wait()
	record, err := load.Stop()
	for _, e := range s.exporters {
		record.Exports = append(record.Exports, e.finish())
	}
	record.Syncs, record.Echoes, record.Skew = syncs, echoes, skew
	err = errors.Join(s.err, err, c.stop(), ctx.Err())
	record.Exits = c.exits()
	for _, e := range s.exporters {
		record.Exits = append(record.Exits, e.exits...)
	}
	return record, err
}

// stage is what a script acts on. It collects errors, so that a script reads as a list of faults.
type stage struct {
	*traffic.Load
	ctx       context.Context
	cluster   *cluster
	network   history.Network // as it began
	plan      history.Network // as it was last applied
	seed      uint64
	stormy    bool // random faults overlap the commands
	exporters []*exporter
	collector *time.Timer

	mu  sync.Mutex
	err error
}

func (s *stage) must(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = errors.Join(s.err, err)
}

func (s *stage) wait(seconds float64) {
	select {
	case <-time.After(time.Duration(seconds * float64(time.Second))):
	case <-s.ctx.Done():
	}
}

func (s *stage) do(args ...string) func() {
	args[1] = strings.TrimPrefix(args[1], oneHalf)
	if args[0] == "restart" && s.cluster.releases != nil {
		return func() { s.restartOnRelease(args[1]) }
	}
	return func() { s.must(s.cluster.command(append([]string{"fault"}, args...)...)) }
}

func (s *stage) during(kind history.FaultKind, label, target string, harm, meanwhile, repair func()) {
	if half, alone := strings.CutPrefix(target, oneHalf); alone {
		s.record(history.Fault{Kind: kind, Label: label, Half: half}, harm, meanwhile, repair)
		return
	}
	s.mu.Lock()
	machines := s.plan.Machines(target)
	s.mu.Unlock()
	s.record(history.Fault{Kind: kind, Label: label, Edges: s.network.Members(target), Machines: machines}, harm, meanwhile, repair)
}

// record makes a fault, runs meanwhile, repairs the fault and notes it with its times.
func (s *stage) record(f history.Fault, harm, meanwhile, repair func()) {
	f.Start = s.Now()
	harm()
	f.Began = s.Now()
	meanwhile()
	f.Ending = s.Now()
	repair()
	f.Ended = s.Now()
	s.NoteFault(f)
	s.collector.Reset(collectAfter)
}

func (s *stage) kill(target string, seconds float64) {
	s.killAround(target, func() { s.wait(seconds) })
}

func (s *stage) killAround(target string, meanwhile func()) {
	s.during(history.Crash, history.Kill, target, s.do("kill", target), meanwhile, s.do("restart", target))
}

func (s *stage) killRegions(seconds float64, regions ...string) {
	var killing sync.WaitGroup
	for _, region := range regions {
		killing.Go(func() { s.kill("region:"+region, seconds) })
	}
	killing.Wait()
}

func (s *stage) pause(target string, seconds float64) {
	s.during(history.Pause, "pause", target, s.do("pause", target), func() { s.wait(seconds) }, s.do("resume", target))
}

func (s *stage) cut(target string, seconds float64) {
	s.cutAround(target, func() { s.wait(seconds) })
}

func (s *stage) slow(target string, seconds float64) {
	s.during(history.Degrade, history.Slow, target, s.do("slow", target, "300ms"), func() { s.wait(seconds) }, s.do("heal", target))
}

func (s *stage) spoil(label, edge string, how func()) {
	s.during(history.DiskLoss, label, edge, s.do("kill", edge), how, s.do("restart", edge))
}

func (s *stage) wipe(edge string) { s.spoil("wipe", edge, s.do("wipe", edge)) }

func (s *stage) corrupt(edge string) {
	s.spoil(history.Corrupt, edge, func() { s.must(s.cluster.corrupt(edge)) })
}

// restore goes back to a copy so recent that much of what it holds has been released but not expired.
func (s *stage) restore(edge string) {
	s.during(history.Degrade, "copy", edge, s.do("copy", edge), func() {}, func() {})
	s.wait(2.5)
	s.spoil("restore", edge, s.do("restore", edge))
}

func (s *stage) rollBack(edge string) {
	s.snapshot(edge)
	s.spoil("rollback", edge, func() { s.must(s.cluster.rollBack(edge)) })
}

// rollBackCutOff starts an old disk where none of those who have heard more can reach it.
func (s *stage) rollBackCutOff(edge string, reboots bool) {
	s.snapshot(edge)
	s.startSnapshotCutOff(edge, reboots)
}

// rollBackToAStopCutOff is that for a trusted disk, which would go on alone with a log that is open.
func (s *stage) rollBackToAStopCutOff(edge string) {
	s.stop("stop, snapshot", edge, func() { s.must(s.cluster.snapshot(edge)) })
	s.wait(settle)
	s.startSnapshotCutOff(edge, true)
}

func (s *stage) startSnapshotCutOff(edge string, reboots bool) {
	s.cutAround(edge, func() {
		s.spoilAcross("rollback", edge, reboots, func() { s.must(s.cluster.rollBack(edge)) })
		s.wait(2)
	})
}

func (s *stage) snapshot(edge string) {
	s.during(history.Pause, "snapshot", edge, s.do("pause", edge), func() { s.must(s.cluster.snapshot(edge)) }, s.do("resume", edge))
	s.wait(2.5)
}
