package rig_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories the holder of one edge's key lies about what stewards and other edges have told it.

// robbed plays a story in a cluster that was founded with proofs, and in one that got them while it ran.
// The victim is an edge whose log the stolen one copies, and it holds some reservations.
func robbed(t *testing.T, story func(s *stage, victim unit.NodeID, ids []string)) {
	besideAThief(t, func(s *stage, victim unit.NodeID, ids []string) {
		s.demandProof()
		s.Run(lease / 2)
		story(s, victim, append(ids, s.viewers(victim, 3)...))
	})
}

// besideAThief is robbed for a story that demands the proofs itself.
func besideAThief(t *testing.T, story func(s *stage, victim unit.NodeID, ids []string)) {
	t.Parallel()
	for name, founded := range map[string]struct {
		features plan.Features
		proven   bool
	}{
		"with proofs":                {plan.SupportedFeatures, true},
		"without proofs":             {plan.SupportedFeatures, false},
		"with proofs, in an upgrade": {plan.BaseFeatures, true},
	} {
		t.Run("founded "+name, func(t *testing.T) {
			net := withMachines(1, 2, 3)()
			net.MaxTTL, net.TrustDisk = eveningTTL, plan.TrustAlways
			s := &stage{t: t, Cluster: rig.NewAt(founded.features, net, world.Config{Seed: 1, Sync: world.Span{Min: time.Millisecond}, BackupSync: world.Span{Min: time.Second}})}
			s.Plan().MachinesOnly = founded.proven
			s.Net.Hop, s.Net.Ordered = world.Span{Min: 2 * time.Millisecond, Max: 3 * time.Millisecond}, true
			v := s.Play(func() {
				s.begin()
				victim := unit.NodeID(slices.IndexFunc(s.Plan().Nodes, func(n plan.Node) bool { return slices.Contains(n.Backups, stolen) }))
				story(s, victim, s.viewers(victim, 3))
			})
			if v != nil {
				t.Error(v)
			}
		})
	}
}

// watchForHarm returns a function which demands that no steward has had an election, and that no other edge has stopped or started.
func (s *stage) watchForHarm() (expectNone func()) {
	look := func() (state []string) {
		for id := range unit.StewardID(len(s.Plan().Stewards)) {
			_, v, led := s.Leader(id)
			down := slices.ContainsFunc(v.Links, func(l view.Link) bool { return l.Down })
			state = append(state, fmt.Sprint("steward ", id, led, v.Term, v.Roster, v.Plan, down))
		}
		for _, id := range s.Others(stolen) {
			if n := s.Node(id); n != nil {
				e := n.Edge()
				state = append(state, fmt.Sprint("node ", id, e.Ready, e.Run, e.Live, e.Fences, e.Plan))
			}
		}
		return state
	}
	before := look()
	return func() {
		s.t.Helper()
		if after := look(); !slices.Equal(before, after) {
			s.fatalf("the cluster was\n%q, and is\n%q", before, after)
		}
	}
}

// tamper has the thief change what the stolen edge sends. The function gets a copy, and reports whether it has changed that.
func (s *stage) tamper(change func(to unit.NodeID, m wire.Message) bool) (count *int) {
	count = new(int)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if from != stolen {
			return false
		}
		m = s.reencoded(m)
		changed := change(to, m)
		if changed {
			*count++
			s.After(tick, func() { s.sayAsStolen(to, m) })
		}
		return changed
	}
	return count
}

func (s *stage) reencoded(m wire.Message) wire.Message {
	copied, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		s.fatalf("%v", err)
	}
	return copied
}

func (s *stage) sayAsStolen(to unit.NodeID, m wire.Message) {
	s.Machines[to].Do(func() { s.Node(to).Receive(stolen, m) })
}

func TestAMadeUpPromiseVoidsNoLedger(t *testing.T) {
	robbed(t, func(s *stage, _ unit.NodeID, _ []string) {
		defer s.watchForHarm()()
		for id := range unit.StewardID(len(s.Plan().Stewards)) { // The edge has never dealt with one of them.
			g := wire.Group{Steward: id}
			tag := s.Node(stolen).Witnessed(g).PromiseProof
			s.forge(&wire.Hello{Group: g, Promise: 1 << 40, Proof: tag})
			s.forge(&wire.TakeNumber{Group: g, Promise: 1 << 40, Proof: tag})
			s.forge(&wire.CheckIn{Group: g, Promise: 1 << 40})
			another := s.Node(0).Witnessed(g)
			s.forge(&wire.Report{Group: g, Promise: another.Promise, Proof: another.PromiseProof})
		}
	})
}

func TestAnEdgesKeyNeitherRemovesAMemberNorDeposesALeader(t *testing.T) {
	robbed(t, func(s *stage, _ unit.NodeID, _ []string) {
		defer s.watchForHarm()()
		others := wire.Settled{Roster: wire.Roster{Index: 1 << 30, Voters: []wire.ReplicaID{wire.NewReplicaID(stolen, 7)}}}
		for _, machine := range s.Plan().Hosts() {
			route := wire.Route{From: wire.NewReplicaID(stolen, 7), To: wire.NewReplicaID(machine, 1)}
			s.forge(&wire.RaftGone{Route: route, Settled: others, PutBack: true})
			s.forge(&wire.RaftTestimony{Route: route, Settled: others, PutBack: true})
		}
		s.Run(5 * time.Second)
		s.forge(&wire.Barred{Term: 5000})
	})
}

func TestAMadeUpEntryOrPlanStopsNoStewardAfterABlackout(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, _ []string) {
		madeUp := wire.Commit{Entry: wire.EntryID{Term: 99, Index: 1 << 30}, Proof: 1}
		s.forge(&wire.Ship{Commits: []wire.Commit{madeUp}}) // Its backups repeat this in good faith.
		lies := s.tamper(func(_ unit.NodeID, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.RaftTestimony:
				m.Settled.Entry, m.Witnessed, m.Plan.Version = madeUp.Entry, []wire.Commit{madeUp}, 99
			case *wire.Pong:
				m.Plan.Version = 99
			default:
				return false
			}
			return true
		})
		s.cutPower(s.Plan().Hosts())
		s.startAll(s.Plan().Hosts()...)
		s.attestLoneMachine()
		s.obtain(35*time.Second, "new quota", victim, s.request("out", capacity/2, time.Minute))
		if *lies == 0 {
			s.fatalf("the thief was never asked")
		}
	})
}

func TestAMadeUpPlanLeavesNoEdgeUnsure(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, _ []string) {
		s.Machines[victim].PowerOff()
		s.Start(victim)
		for version := range plan.Version(3) {
			s.forge(&wire.Ping{Plan: plan.Rank{Version: 99 + version}})
			if e := s.Node(victim).Edge(); e.PlanUnsure || e.PlanBehind {
				s.fatalf("it does not believe its plan")
			}
		}
	})
}

func TestABackupsKeyNeitherFencesNorStopsItsEdge(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, ids []string) {
		expectNoHarm := s.watchForHarm()
		further := s.Node(victim).Edge().Saved
		further = further.Plus(1000)
		s.forge(&wire.Receipt{Heard: further})
		s.forge(&wire.FormerCopy{Heard: further})
		s.forge(&wire.Receipt{Seal: further.Number + 1})
		s.forge(&wire.Sealed{Seal: further.Number + 1})
		expectNoHarm()

		for _, lie := range []func(*wire.Sealed){func(m *wire.Sealed) { m.Heard = further }, func(m *wire.Sealed) { m.Seal++ }} {
			lies := s.tamper(func(_ unit.NodeID, m wire.Message) bool {
				sealed, ok := m.(*wire.Sealed)
				if ok {
					lie(sealed)
				}
				return ok
			})
			s.Machines[victim].PowerOff()
			s.Start(victim)
			s.within(3*time.Second, "the victim is ready", s.ready(victim))
			if s.expectOrdinary(victim, ids); *lies == 0 || s.Node(victim).Edge().Verdict != view.BoundDisk {
				s.fatalf("after %d lies its start is %v", *lies, s.Node(victim).Edge().Verdict)
			}
		}
	})
}

// The sound backup is heard only after the thief has had its turn.
func TestAForgedCopyIsNotRestored(t *testing.T) {
	t.Parallel()
	edgesOwn := func(f disk.Frame) bool { return len(f.Data) > 0 }
	for name, forge := range map[string]func(*wire.Chunk){
		"an id is changed": func(c *wire.Chunk) {
			for i := range c.Frames {
				c.Frames[i].Data = bytes.ReplaceAll(c.Frames[i].Data, []byte("id"), []byte("xx"))
			}
		},
		"the tags are left out": func(c *wire.Chunk) { c.Parts = nil },
		"a frame is left out": func(c *wire.Chunk) {
			if len(c.Parts) > 2 {
				first := slices.IndexFunc(c.Frames, edgesOwn)
				c.Frames[first+1+slices.IndexFunc(c.Frames[first+1:], edgesOwn)].Data, c.Parts = nil, slices.Delete(c.Parts, 1, 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			robbed(t, func(s *stage, victim unit.NodeID, ids []string) {
				s.Run(2 * time.Second)
				s.wipe(victim)
				forgeries := s.tamper(func(_ unit.NodeID, m wire.Message) bool {
					chunk, ok := m.(*wire.Chunk)
					if ok {
						forge(chunk)
					}
					return ok && len(chunk.Frames) > 0
				})
				sound := s.Machines[slices.DeleteFunc(slices.Clone(s.Plan().Nodes[victim].Backups), func(id unit.NodeID) bool { return id == stolen })[0]]
				sound.Shuns = []unit.NodeID{victim}
				s.Start(victim)
				s.within(5*time.Second, "the thief has sent its copy", func() bool { return *forgeries > 0 })
				s.Run(time.Second)
				fetched := false
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
					fetched = fetched || from == sound.ID && is[*wire.Chunk](m)
					return false
				}
				sound.Shuns = nil
				s.within(5*time.Second, "the victim is ready", s.ready(victim))
				if s.Run(time.Second); !fetched {
					s.fatalf("it has taken the thief's copy")
				}
				s.confirm(victim, ids...)
				s.expectOrdinary(victim, ids)
			})
		})
	}
}

func TestAnEdgesKeyGetsNothingOfALinkThatIsNotItsOwn(t *testing.T) {
	scriptOn(t, func() *topology.Topology {
		net := oneLinkWith(3)
		net.Links = append(net.Links, topology.Link{ID: "other", Capacity: capacity})
		net.Edges[0].Paths, net.Edges[2].Paths = pathOver(1), append(pathOver(1), topology.Path{Name: "shared", Links: []unit.LinkID{core}})
		return net
	}, 1, func(s *stage) {
		other := s.Plan().Links[1].Steward
		leader, g := s.leaderOf(1), wire.Group{Steward: other}
		mark := s.Node(stolen).Edge().Saved
		var asked wire.ReportLine
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				if r, ok := part.(*wire.Report); ok && from == stolen && len(r.Lines) > 0 && r.Lines[0].Urgent {
					asked = r.Lines[0]
				}
			}
			return from == stolen
		}
		s.ask(stolen, s.request("out", capacity*9/10, time.Hour))
		s.within(time.Second, "the edge asks for quota", func() bool { return asked.Urgent })
		asked.Link, asked.Returned = 1, 0
		s.sayAsStolen(leader, &wire.CheckIn{Group: g, Mark: mark})
		s.Run(50 * time.Millisecond)
		s.sayAsStolen(leader, &wire.Report{Group: g, Header: exchange.Header{Seq: 1 << 20, Full: true}, Epoch: 1, Run: mark.Run, Lines: []wire.ReportLine{asked}})
		s.Run(time.Second)
		if slices.ContainsFunc(s.Books(1).Holders, func(h view.Holder) bool { return h.Node == stolen }) {
			s.fatalf("the thief holds some of the link")
		}
	})
}

func TestAPeerThatLiesAboutTheTimeCostsNoAdmit(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, _ []string) {
		refusals := 0
		for i := range 1000 {
			s.sayAsStolen(victim, &wire.Pong{Time: s.Time().Add(time.Duration(1+i) * time.Hour), Trusted: true})
			if s.ask(victim, s.request("out", unit.Kbps(1), time.Second)).Outcome != call.OK {
				refusals++
			}
			s.Run(2 * tick)
		}
		if refusals > 50 {
			s.fatalf("%d of 1000 requests were refused", refusals)
		}
	})
}

// The thief has overheard every node, and says all of it again to every node, with some numbers changed.
func TestNoMessageOfAnyKindHarmsAnotherNode(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, _ []string) {
		overheard := map[string][]wire.Message{}
		note := func(m wire.Message) { overheard[fmt.Sprintf("%T", m)] = append(overheard[fmt.Sprintf("%T", m)], m) }
		for _, body := range wire.Bodies() {
			if m, ok := body.(wire.Message); ok {
				note(m)
			}
		}
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				note(part)
			}
			return false
		}
		rebooted := []unit.NodeID{victim, s.leaderOf(core)}
		s.cutPower(rebooted)
		s.startAll(rebooted...)
		s.Run(12 * time.Second)
		s.Net.Blocked = nil
		s.wipe(stolen)

		defer s.watchForHarm()()
		for _, kind := range slices.Sorted(maps.Keys(overheard)) {
			for range 40 {
				m := s.reencoded(overheard[kind][s.Rand.IntN(len(overheard[kind]))])
				garble(s.Rand, reflect.ValueOf(m))
				for _, to := range s.Others(stolen) {
					s.sayAsStolen(to, m)
				}
				s.Run(5 * tick)
			}
		}
		s.Run(2 * time.Second)
	})
}

func garble(r *rand.Rand, v reflect.Value) {
	switch step := uint64(1) << r.IntN(24); {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		garble(r, v.Elem())
	case v.Kind() == reflect.Struct:
		for _, f := range codec.LayoutOf(v.Type()).Fields {
			garble(r, f.In(v))
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			garble(r, v.Index(i))
		}
	case !v.CanSet() || r.IntN(5) > 0:
	case v.CanUint():
		v.SetUint(v.Uint() + step)
	case v.CanInt():
		v.SetInt(v.Int() + int64(step))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	}
}

// The thief has changed an id in each volume, and its hash to match.
func TestAForgedVolumeOfEventsIsNotTakenBack(t *testing.T) {
	robbed(t, func(s *stage, victim unit.NodeID, _ []string) {
		volumes := func(on unit.NodeID) map[wire.Volume][]byte {
			found := map[wire.Volume][]byte{}
			for _, log := range s.Machines[on].Disk.Logs() {
				frames := s.Machines[on].Disk.Synced(log)
				if owner, v, ok := shelf.Stored(frames); log.Kind == disk.Volume && ok && owner == victim {
					stored := frames[len(frames)-1].Data
					found[v] = stored[len(stored)-v.Bytes:]
				}
			}
			return found
		}
		s.within(time.Minute, "the thief has a volume", func() bool {
			for range 100 {
				s.Ask(victim, s.request("out", 1, time.Second), nil)
			}
			s.Run(50 * time.Millisecond)
			return len(volumes(stolen)) > 0
		})
		s.Run(5 * time.Second)
		genuine, forged := volumes(victim), map[wire.Volume][]byte{}
		offer := &wire.Catalogue{Owner: victim}
		for _, v := range slices.SortedFunc(maps.Keys(genuine), func(a, b wire.Volume) int { return cmp.Compare(a.First, b.First) }) {
			data := bytes.Replace(genuine[v], []byte("id"), []byte("xx"), 1)
			v.Next, v.Sum = v.Next+1, xxh3.Hash(data)
			forged[v], offer.Volumes = data, append(offer.Volumes, v)
		}
		pieces := 0
		s.tamper(func(_ unit.NodeID, m wire.Message) bool {
			switch m := m.(type) {
			case *wire.Catalogue:
				*m = *offer
			case *wire.Piece:
				m.Data, pieces = forged[m.Asked.Volume], pieces+1
			default:
				return false
			}
			return true
		})
		s.wipe(victim)
		s.Start(victim)
		s.Run(5 * time.Second)
		if taken := volumes(victim); pieces == 0 || !maps.EqualFunc(taken, genuine, bytes.Equal) {
			s.fatalf("after %d forged pieces it has %v, and had %v", pieces, slices.Collect(maps.Keys(taken)), slices.Collect(maps.Keys(genuine)))
		}
	})
}

func TestAnEdgesKeyStopsNoFounderThatHasYetToGetTheBooks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ starved, lies bool }{{true, false}, {false, true}, {true, true}} {
		net := withMachines(1, 2, 3)()
		net.TrustDisk = plan.TrustNever
		s := stageOn(t, net, 1)
		machines := s.Plan().Hosts()
		v := s.Play(func() {
			s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
				return c.starved && slices.ContainsFunc(wire.Parts(m), is[*wire.Raft])
			}
			for _, m := range s.Machines {
				s.Start(m.ID)
			}
			s.Run(3 * time.Second)
			s.cutPower(machines)
			s.tamper(func(_ unit.NodeID, m wire.Message) bool {
				said, ok := m.(*wire.RaftTestimony)
				if ok {
					said.Witnessed = []wire.Commit{{Entry: wire.EntryID{Term: 99, Index: 1 << 30}, Proof: 1}}
				}
				return ok && c.lies
			})
			s.startAll(machines...)
			s.promise(s.Await(time.Minute, tick, s.ready(0)), believedLie, "no edge gets its first number")
		})
		if v != nil {
			t.Errorf("%+v: %v", c, v)
		}
	}
}

func TestFoundersThatArePutBackToBeforeTheirBooksHeedAnHonestWitness(t *testing.T) {
	t.Parallel()
	net := withMachines(1, 2, 3)()
	net.TrustDisk = plan.TrustNever
	s := stageOn(t, net, 1)
	machines, images := s.Plan().Hosts(), map[unit.NodeID]*world.Image{}
	v := s.Play(func() {
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return slices.ContainsFunc(wire.Parts(m), is[*wire.Raft]) }
		for _, m := range s.Machines {
			s.Start(m.ID)
		}
		s.Run(3 * time.Second)
		for _, id := range machines {
			images[id] = s.Machines[id].Disk.Image()
		}
		s.Net.Blocked = nil
		s.within(time.Minute, "an edge is ready", s.ready(0))
		s.obtain(time.Second, "an admit", 0, s.request("out", unit.Mbps, time.Second))
		s.cutPower(machines)
		for _, id := range machines {
			s.Machines[id].Disk.RollBack(images[id])
		}
		s.startAll(machines...)
		home, _ := s.Plan().Home(0)
		if s.Await(10*time.Second, tick, func() bool { _, _, led := s.Leader(home); return led }) {
			s.fatalf("the empty books have a leader")
		}
	})
	if v != nil {
		t.Error(v)
	}
}
