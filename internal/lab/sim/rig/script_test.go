package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// The network of every script: two regions of six edges. Each edge has the path "home" over its
// region's link, and the path "out" over that and the core.
const (
	core, north, south unit.LinkID = 0, 1, 2

	capacity = 10 * unit.Gbps
	maxTTL   = 4 * time.Second
	lease    = 8 * time.Second
	tick     = time.Millisecond

	// An idle edge asks its backups every 5 s whether they still have its log, and they sync once a second.
	backupLimit = 7 * time.Second
)

var northEdges = []unit.NodeID{0, 1, 2, 3, 4, 5}

func network() *topology.Topology {
	t := &topology.Topology{MaxTTL: maxTTL, Lease: lease, Links: []topology.Link{
		{ID: "core", Capacity: capacity}, {ID: "north", Capacity: capacity}, {ID: "south", Capacity: capacity},
	}}
	for i := range 12 {
		home := north + unit.LinkID(i/6)
		t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Region: t.Links[home].ID, Paths: []topology.Path{
			{Name: "home", Links: []unit.LinkID{home}}, {Name: "out", Links: []unit.LinkID{home, core}},
		}})
	}
	return t
}

// position is how many frames the log has that ends at a mark.
func position(m unit.Mark) unit.Position { return m.In(m.Run) }

// stage is a cluster that a script plays on. The checker watches every step of it.
type stage struct {
	*rig.Cluster
	t   *testing.T
	ids int
}

// script plays one story on several seeds, with refills of about 10 ms.
func script(t *testing.T, story func(s *stage)) { scriptOn(t, network, 5, story) }

func scriptOn(t *testing.T, net func() *topology.Topology, seeds uint64, story func(s *stage), setUp ...func(s *stage)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := stageOn(t, net(), seed)
			for _, f := range setUp {
				f(s)
			}
			if v := s.Play(func() { s.begin(); story(s) }); v != nil {
				t.Error(v)
			}
		})
	}
}

func stageOn(t *testing.T, net *topology.Topology, seed uint64) *stage {
	sync := world.Span{Min: 400 * time.Microsecond, Max: 800 * time.Microsecond}
	if net.TrustDisk == plan.TrustUnset {
		net.TrustDisk = plan.TrustAlways // A story that is about an untrusted disk says so.
	}
	s := &stage{t: t, Cluster: rig.New(net, world.Config{Seed: seed, Sync: sync, BackupSync: world.Span{Min: time.Second}})}
	s.Net.Hop, s.Net.Ordered = world.Span{Min: 2 * time.Millisecond, Max: 2700 * time.Microsecond}, true
	return s
}

func (s *stage) begin() {
	for _, m := range s.Machines {
		s.Start(m.ID)
	}
	s.within(5*time.Second, "the cluster starts", func() bool { return s.Disorder() == "" })
	s.Run(world.Span{Min: time.Second, Max: 2 * time.Second}.Draw(s.Rand))
}

func (s *stage) fatalf(format string, args ...any) {
	s.t.Helper()
	if v := s.Check.Violation(); v != nil {
		s.t.Fatal(v)
	}
	s.t.Fatalf(format, args...)
}

// failf is fatalf for a breach that has one of the checker's names.
func (s *stage) failf(name check.Name, format string, args ...any) {
	s.t.Helper()
	s.Check.Fail(name, format, args...)
	s.t.Fatal(s.Check.Violation())
}

// within runs until something has happened, which must take no longer than limit in simulated time.
func (s *stage) within(limit time.Duration, what string, done func() bool) {
	s.t.Helper()
	began := s.Now()
	if !s.Await(limit, tick, done) {
		s.failf(check.Stuck, "not within %v: %s", limit, what)
	}
	s.t.Logf("after %v: %s", s.Now()-began, what)
}

// ask waits for the answer to one request.
func (s *stage) ask(edge unit.NodeID, r call.Request) *call.Answer {
	s.t.Helper()
	var answer *call.Answer
	s.Ask(edge, r, func(a *call.Answer) { answer = a })
	if !s.Await(time.Second, tick/10, func() bool { return answer != nil }) {
		s.fatalf("n%d did not answer %+v", edge, r)
	}
	return answer
}

func (s *stage) request(path string, rate unit.Kbps, ttl time.Duration) call.Request {
	s.ids++
	return call.Request{Op: call.Reserve, ID: fmt.Sprint("id", s.ids), Path: path, Rate: rate, TTL: ttl}
}

// obtain repeats a Reserve until it is admitted, which must be within limit.
func (s *stage) obtain(limit time.Duration, what string, edge unit.NodeID, r call.Request) {
	s.t.Helper()
	s.within(limit, what, func() bool { return s.ask(edge, r).Outcome == call.OK })
}

// load is steady demand, and what has come of it.
type load struct {
	stopped  bool
	admitted []admit
	refused  []time.Duration // when each request that was not admitted was sent
	slowest  time.Duration
}

type admit struct {
	id string
	at time.Duration
}

// demand sends 100 requests a second to each edge, of 5 Mbps for 1 s, so each uses 0.5 Gbps.
func (s *stage) demand(path string, edges ...unit.NodeID) *load {
	l := new(load)
	for _, edge := range edges {
		var next func()
		next = func() {
			if l.stopped {
				return
			}
			r, sent := s.request(path, 5*unit.Mbps, time.Second), s.Now()
			s.Ask(edge, r, func(a *call.Answer) {
				if l.slowest = max(l.slowest, s.Now()-sent); a.Outcome == call.OK {
					l.admitted = append(l.admitted, admit{r.ID, s.Now()})
				} else {
					l.refused = append(l.refused, sent)
				}
			})
			s.After(10*time.Millisecond, next)
		}
		s.After(world.Span{Max: 10 * time.Millisecond}.Draw(s.Rand), next)
	}
	return l
}

func (l *load) refusedSince(t time.Duration) (count int) {
	for _, sent := range l.refused {
		if sent >= t {
			count++
		}
	}
	return count
}

func (s *stage) leaderOf(link unit.LinkID) unit.NodeID {
	s.t.Helper()
	id, _, ok := s.Leader(s.Plan().Links[link].Steward)
	if !ok {
		s.fatalf("link %d has no leader", link)
	}
	return id
}

func (s *stage) inStage(edge unit.NodeID, stage view.Stage) func() bool {
	return func() bool { return s.Check.Edge(edge).Stage == stage }
}

// propose offers the next plan to the steward that orders them.
func (s *stage) propose(next *plan.Plan) {
	s.t.Helper()
	s.Sign(next)
	var arbiter unit.NodeID
	s.within(5*time.Second, "a node can take the plan", func() (led bool) {
		if arbiter, _, led = s.Leader(plan.Arbiter); !led && next.MachinesOnly {
			arbiter = next.Stewards[plan.Arbiter].Founders[0]
		}
		return led || next.Rank().Arbiter > s.Plan().Rank().Arbiter
	})
	s.OrderFounders(next)
	s.Machines[arbiter].Do(func() { _ = s.Node(arbiter).ProposePlan(next) })
}

// bystander is a northern edge that leads no steward, other than the given ones.
func (s *stage) bystander(but ...unit.NodeID) unit.NodeID {
	but = append(but, s.leaderOf(core), s.leaderOf(north), s.leaderOf(south))
	return northEdges[slices.IndexFunc(northEdges, func(id unit.NodeID) bool { return !slices.Contains(but, id) })]
}

// held is what the committed ledger holds for an edge on the core, and until when.
func (s *stage) held(edge unit.NodeID) (quota unit.Kbps, horizon unit.Time) {
	for _, h := range s.Books(core).Holders {
		if h.Node == edge {
			quota, horizon = quota+h.Quota, max(horizon, h.Horizon)
		}
	}
	return quota, horizon
}

// conclude demands that the cluster is whole again.
func (s *stage) conclude() {
	s.t.Helper()
	s.within(time.Minute, "the cluster is in order", func() bool { return s.Disorder() == "" && s.Weakness() == "" })
	s.AwaitBackups(backupLimit)
	s.FillEveryLink(time.Minute)
}

// refused is a breach that the checker does not look for during a fault, so the story reports it.
const refused check.Name = "refused"

// knownBreach plays a story twice. With its trigger it is expected to end in one breach, and without it there must be none.
func knownBreach(t *testing.T, net func() *topology.Topology, breach check.Name, story func(s *stage, triggered bool), setUp ...func(s *stage)) {
	t.Parallel()
	play := func(triggered bool) *check.Violation {
		s := stageOn(t, net(), 1)
		for _, f := range setUp {
			f(s)
		}
		return s.Play(func() { s.begin(); story(s, triggered) })
	}
	if v := play(false); v != nil {
		t.Fatalf("without the trigger: %v", v)
	}
	switch v := play(true); {
	case v == nil:
		t.Fatal("the promise is kept, so this is no longer a known issue")
	case v.Name != breach:
		t.Fatalf("in place of %s: %v", breach, v)
	default:
		t.Logf("expected to fail: %v", v)
	}
}

// keptEitherWay is for a story that once ended in a breach with its trigger.
func keptEitherWay(t *testing.T, net func() *topology.Topology, story func(s *stage, triggered bool)) {
	t.Parallel()
	for _, triggered := range []bool{false, true} {
		t.Run(fmt.Sprint("triggered ", triggered), func(t *testing.T) { scriptOn(t, net, 2, func(s *stage) { story(s, triggered) }) })
	}
}

// promise ends the story in a breach unless it is kept. That does not fail the test.
func (s *stage) promise(kept bool, breach check.Name, otherwise string) {
	if !kept {
		s.Check.Fail(breach, "%s", otherwise)
	}
}

func evening(t *testing.T, trust plan.Trust, story func(s *stage)) {
	scriptOn(t, eveningNetwork(trust), 2, story)
}

// setting is a kind of disk, and whether a fault includes a reboot.
type setting struct {
	name   string
	trust  plan.Trust
	reboot bool
}

var (
	virtualSameBoot = setting{"untrusted disk, same boot", plan.TrustNever, false}
	virtualReboot   = setting{"untrusted disk, reboot", plan.TrustNever, true}
	trustedSameBoot = setting{"trusted disk, same boot", plan.TrustAlways, false}
	trustedReboot   = setting{"trusted disk, reboot", plan.TrustAlways, true}
	everySetting    = []setting{virtualSameBoot, virtualReboot, trustedSameBoot, trustedReboot}
)

// evenings plays a story in each setting. The story ends its processes with end.
func evenings(t *testing.T, settings []setting, story func(s *stage, end func(...unit.NodeID))) {
	t.Parallel()
	for _, set := range settings {
		t.Run(set.name, func(t *testing.T) {
			evening(t, set.trust, func(s *stage) {
				story(s, func(edges ...unit.NodeID) {
					for _, id := range edges {
						s.Machines[id].Kill()
						if s.Machines[id].HangUp(); set.reboot {
							s.Machines[id].PowerOff()
						}
					}
				})
			})
		})
	}
}

// knownIssue plays a story that is expected to fail, and fails once the story no longer does.
func knownIssue(t *testing.T, net *topology.Topology, story func(s *stage) (broken bool)) {
	t.Parallel()
	s, broken := stageOn(t, net, 1), false
	v := s.Play(func() { s.begin(); broken = story(s) })
	if v == nil && !broken {
		t.Fatal("the promise is kept, so this is no longer a known issue")
	}
	if v != nil && (v.Name == check.Panic || v.Name == check.Stuck) {
		t.Fatal(v)
	}
	t.Logf("expected to fail: %v", v)
}

// knownIssue marks a test that is expected to fail, and fails it once the issue is gone.
func (s *stage) knownIssue(shows bool, what string) {
	s.t.Helper()
	if !shows {
		s.failf(check.Revived, "this is no longer a known issue: %s", what)
	}
	s.t.Logf("expected to fail: %s", what)
}
