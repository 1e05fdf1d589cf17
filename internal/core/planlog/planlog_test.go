package planlog_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// keeper is a Log on a disk that syncs when it is told to.
type keeper struct {
	env.Env
	*planlog.Log
	self    unit.NodeID
	folder  *plan.Plan
	frames  []disk.Frame
	unsaved int
	notes   int
	now     unit.Mono
}

func (k *keeper) Write(_ disk.LogID, f disk.Frame) {
	if f.Trim {
		k.frames = nil
	}
	k.frames = append(k.frames, f)
	k.unsaved++
}

func (*keeper) Read(disk.LogID)       {}
func (k *keeper) Note(string, ...any) { k.notes++ }

func (k *keeper) sync() {
	if k.unsaved > 0 {
		k.Saved(k.unsaved)
	}
	k.unsaved = 0
}

func (k *keeper) restart(t *testing.T) *keeper {
	t.Helper()
	var err error
	if k.Log, err = planlog.Open(k.folder, disk.Contents{Frames: k.frames}, plan.SupportedFeatures); err != nil {
		t.Fatal(err)
	}
	k.Start(planlog.Config{Self: k.self, Env: k, Now: func() unit.Mono { return k.now }, Hosts: func() bool { return false }}, false)
	k.sync()
	return k
}

func start(t *testing.T, self unit.NodeID, p *plan.Plan) *keeper {
	return (&keeper{self: self, folder: p}).restart(t)
}

// originate returns nil if the plan is refused.
func (k *keeper) originate(next *plan.Plan) *wire.NewPlan {
	p, err := planlog.Propose(k.Newest(), next)
	if err != nil {
		return nil
	}
	k.Expect(p)
	return k.Obey(p.Order)
}

// hear takes a message as it comes off the wire.
func (k *keeper) hear(t *testing.T, m *wire.NewPlan) bool {
	t.Helper()
	decoded, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		t.Fatal(err)
	}
	defer k.sync()
	return k.Hear(decoded.(*wire.NewPlan))
}

const machine, edge unit.NodeID = 0, 1

// fleet has one steward machine, and edges with a link each and a path whose name is so long.
func fleet(edges, nameBytes int) *plan.Plan {
	p := &plan.Plan{
		Cluster: "c", Version: 1, MaxTTL: time.Hour, Lease: time.Minute,
		Nodes: []plan.Node{{Name: "m", StewardMachine: true}}, Stewards: []plan.Steward{{Founders: []unit.NodeID{machine}}},
	}
	for range edges {
		addEdge(p, nameBytes)
	}
	return p
}

func addEdge(p *plan.Plan, nameBytes int) {
	id, link := unit.NodeID(len(p.Nodes)), unit.LinkID(len(p.Links))
	p.Nodes = append(p.Nodes, plan.Node{Name: fmt.Sprint("e", id), Paths: []plan.Path{{Name: strings.Repeat("p", nameBytes), Links: []unit.LinkID{link}}}})
	p.Links = append(p.Links, plan.Link{Name: fmt.Sprint("l", link), Capacity: unit.Gbps, Sharers: []unit.NodeID{id}})
}

func edited(p *plan.Plan, edit func(*plan.Plan)) *plan.Plan {
	next := *p
	next.Version++
	next.Nodes, next.Links, next.Stewards = slices.Clone(p.Nodes), slices.Clone(p.Links), slices.Clone(p.Stewards)
	edit(&next)
	return &next
}

func randomEdit(r *rand.Rand) func(*plan.Plan) {
	return func(p *plan.Plan) {
		link := unit.LinkID(r.IntN(len(p.Links)))
		switch r.IntN(5) {
		case 0:
			p.Author = fmt.Sprint(r.Int())
		case 1:
			p.Links[link].Capacity++
		case 2:
			addEdge(p, 1)
		case 3:
			p.Nodes[edge].Paths = []plan.Path{{Name: "moved", Links: []unit.LinkID{link}}}
			p.Links[link].Sharers = slices.Compact(append([]unit.NodeID{edge}, p.Links[link].Sharers...))
		case 4:
			p.Classes, p.LimitsMade = []plan.Class{{Name: "c"}}, 1
			p.Limits = []plan.Limit{{ID: plan.FirstLimit, Link: link}}
		}
	}
}

func same(a, b *plan.Plan) bool { return bytes.Equal(codec.Marshal(a), codec.Marshal(b)) }

func TestChangesLeadToTheVeryPlanThroughRestarts(t *testing.T) {
	r, p := rand.New(rand.NewPCG(1, 1)), fleet(20, 1)
	origin, peer := start(t, machine, p), start(t, edge, p)
	wholes := 0
	for range 600 {
		p = edited(p, randomEdit(r))
		m := origin.originate(p)
		origin.sync()
		if m.Change == nil {
			wholes++
		}
		if !peer.hear(t, m) || !same(peer.Current(), p) || len(peer.frames) > 256 {
			t.Fatalf("version %d: the peer has version %d in %d frames", p.Version, peer.Current().Version, len(peer.frames))
		}
		if r.IntN(40) == 0 && (!same(origin.restart(t).Current(), p) || !same(peer.restart(t).Current(), p)) {
			t.Fatalf("version %d did not survive a restart", p.Version)
		}
	}
	if wholes == 0 || wholes > 5 {
		t.Errorf("%d versions were sent whole", wholes)
	}
}

func TestAnEdgeOfALargeFleetKeepsAnOutlineAndCanReadTheRest(t *testing.T) {
	r, p := rand.New(rand.NewPCG(2, 2)), fleet(100, planlog.OutlineFrom/100)
	origin, peer := start(t, machine, p), start(t, edge, p)
	for range 10 {
		p = edited(p, randomEdit(r))
		m := origin.originate(p)
		origin.sync()
		if !peer.hear(t, m) || !same(peer.Current(), p.OutlineFor(edge)) || origin.Current().Outline {
			t.Fatalf("version %d: the edge lacks its outline, or the machine the whole", p.Version)
		}
		if written := len(peer.frames[len(peer.frames)-1].Data); written > 1000 {
			t.Errorf("version %d took %d bytes", p.Version, written)
		}
	}
	if kept := len(codec.Marshal(peer.restart(t).Current())); kept > planlog.OutlineFrom/20 || peer.Whole() != nil {
		t.Fatalf("after a restart the edge keeps %d bytes", kept)
	}
	if origin.originate(edited(peer.Current(), func(*plan.Plan) {})) != nil {
		t.Error("a plan that was made from an outline was taken")
	}
	if !peer.Loaded(disk.Contents{Frames: peer.frames}) || !same(peer.Whole(), p) {
		t.Error("the log did not give the whole plan back")
	}
}

func TestAnEdgeGetsTheWholePlanWhenTheMachinesGo(t *testing.T) {
	p := fleet(100, planlog.OutlineFrom/100)
	origin, peer := start(t, machine, p), start(t, edge, p)
	p = edited(p, func(p *plan.Plan) { p.Nodes[machine].State = plan.Draining })
	if !peer.hear(t, origin.originate(p)) || !same(peer.Current(), p) {
		t.Error("the edge could not lead a steward with the plan that it has")
	}
}

func TestAChangeToAnotherPlanOfTheSameRankIsNotApplied(t *testing.T) {
	p := fleet(3, 1)
	origin, peer := start(t, machine, p), start(t, edge, p)
	refound := func(founder unit.NodeID) *plan.Plan {
		return edited(p, func(p *plan.Plan) { p.Stewards[0] = plan.Steward{Generation: 1, Founders: []unit.NodeID{founder}} })
	}
	peer.originate(refound(2))
	origin.originate(refound(3))
	next := edited(refound(3), func(p *plan.Plan) { p.Author = "later" })
	change := origin.originate(next)
	origin.sync()
	if change.Change == nil || peer.hear(t, change) {
		t.Fatalf("the peer took %+v", change)
	}
	if !peer.hear(t, origin.Offer()) || !same(peer.Current(), next) {
		t.Error("the whole plan did not mend it")
	}
}

func TestAMalformedChangeIsRefusedOnce(t *testing.T) {
	for name, spoil := range map[string]func(*plan.Change){
		"a gap":           func(c *plan.Change) { c.Links[0].At = 9 },
		"an unknown edge": func(c *plan.Change) { c.Links[0].Value.Sharers = []unit.NodeID{99} },
		"another link":    func(c *plan.Change) { c.Links[0].Value.Name = "other" },
	} {
		p := fleet(3, 1)
		origin, peer := start(t, machine, p), start(t, edge, p)
		change := *origin.originate(edited(p, func(p *plan.Plan) { p.Links[0].Capacity++ })).Change
		spoil(&change.Change)
		m := &wire.NewPlan{Change: &change}
		peer.hear(t, m)
		if peer.hear(t, m) || peer.notes != 1 || peer.Current().Version != 1 {
			t.Errorf("%s: the peer has version %d, and said so %d times", name, peer.Current().Version, peer.notes)
		}
	}
}

func TestANodeDoesNotStartOnAPlanOfLaterFeatures(t *testing.T) {
	first := &plan.Plan{Cluster: "c", Version: 1, Stewards: []plan.Steward{{}}}
	for features, refused := range map[plan.Features]bool{0: false, plan.SupportedFeatures: false, plan.SupportedFeatures + 1: true} {
		later := *first
		later.Version, later.Features = 2, features
		stored := disk.Contents{Frames: []disk.Frame{{Data: (&wire.NewPlan{Plan: &later}).Encoded()}}}
		_, fromLog := planlog.Open(first, stored, plan.SupportedFeatures)
		_, fromFolder := planlog.Open(&later, disk.Contents{}, plan.SupportedFeatures)
		for _, err := range []error{fromLog, fromFolder} {
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "feature version") {
				t.Errorf("feature version %d gave %v", features, err)
			}
		}
	}
}

func TestANodeTakesNoPlanOfLaterFeatures(t *testing.T) {
	p := fleet(3, 1)
	whole := &wire.NewPlan{Plan: edited(p, func(p *plan.Plan) { p.Features = plan.SupportedFeatures + 1 })}
	for _, m := range []*wire.NewPlan{whole, {Change: wire.ChangeOf(&wire.NewPlan{Plan: p}, whole)}} {
		if k := start(t, machine, p); k.hear(t, m) || k.notes != 1 {
			t.Errorf("the node has version %d, and said why not %d times", k.Newest().Version, k.notes)
		}
	}
}
