package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/proof"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// fleet is nodes with scripted views, joined by function calls. Tests run it in a synctest
// bubble, so that time-outs cost nothing and cannot fire early.
type fleet struct {
	nodes []*fakeNode
	calls atomic.Int64

	mu             sync.Mutex
	open, mostOpen int // Questions that wait for a dead node.
}

type fakeNode struct {
	ordered atomic.Bool
	asked   atomic.Int64
	*Service
	fleet             *fleet
	id                unit.NodeID
	mu                sync.Mutex
	plan              atomic.Pointer[plan.Plan]
	dead              bool // it never answers
	refuses           error
	edge              view.Edge
	stewards          map[unit.StewardID]view.Steward
	mayFound          []string
	promised          []unit.Generation
	secret            proof.Secret
	keys              []ledger.EdgeKey
	debts             ledger.Debts
	deposed           bool   // It takes itself for a leader, but commits nothing.
	proposed          func() // If set, it runs in place of the commit of a proposal.
	states            map[unit.LinkID]wire.LinkState
	vouches, putBacks int
	overhear          func(question []byte)
	permitted         []unit.NodeID
	givenUp           []unit.NodeID
	runEnded          bool
}

func (n *fakeNode) Self() unit.NodeID        { return n.id }
func (n *fakeNode) Plan() *plan.Plan         { return n.plan.Load() }
func (n *fakeNode) Edge() view.Edge          { return n.edge }
func (n *fakeNode) Hosted() []unit.StewardID { return slices.Sorted(maps.Keys(n.stewards)) }

func (n *fakeNode) SuggestAddresses(map[unit.NodeID]string) {}

func (c fakeCore) Stalled() bool { return c.edge.DiskStalled }

func (c fakeCore) WholePlan() *plan.Plan { return c.Plan() }

func (c fakeCore) EndFences(unit.IncarnationID, []unit.IncarnationID, disk.Fate) error {
	c.edge.Accounts = nil
	return nil
}

func (c fakeCore) Forfeit(id unit.StewardID, edge unit.NodeID, _ unit.Epoch, _ disk.Fate) error {
	books := c.stewards[id]
	books.Edges = slices.DeleteFunc(slices.Clone(books.Edges), func(e view.Standing) bool { return e.Node == edge })
	c.stewards[id] = books
	return nil
}

func (n *fakeNode) Do(f func(Core)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(fakeCore{fakeNode: n})
}

// fakeCore keeps Core's methods apart from the Service's of the same names.
type fakeCore struct {
	*fakeNode
}

func (c fakeCore) VouchForReplicas() []unit.StewardID { return nil }
func (c fakeCore) MayAttestDisk(disk.Fate) error      { return nil }
func (c fakeCore) AttestDisk() bool                   { c.vouches++; return true }
func (c fakeCore) DeclarePutBack()                    { c.putBacks++ }
func (c fakeCore) RunEnded() bool                     { return c.runEnded }

func (c fakeCore) WatchSaves() func() bool { return func() bool { return !c.edge.DiskStalled } }

func (c fakeCore) Confirm(id unit.StewardID) (steward.Confirmation, error) {
	if !c.stewards[id].Leading {
		return nil, errors.New("it does not lead")
	}
	return func() (committed, deposed bool) { return !c.deposed, false }, nil
}

func (c fakeCore) LinkState(link unit.LinkID) (wire.LinkState, error) { return c.states[link], nil }

func (c fakeCore) LinkStates(unit.StewardID) []wire.LinkState {
	return slices.Collect(maps.Values(c.states))
}

func (c fakeCore) InheritLinkStates(_ unit.StewardID, states []wire.LinkState) {
	for _, state := range states {
		c.states[state.Link] = state
	}
}

func (c fakeCore) SetLinkDown(link unit.LinkID, down bool) error {
	c.states[link] = wire.LinkState{Link: link, Down: down, At: c.states[link].At + 1}
	return nil
}

func (c fakeCore) Steward(id unit.StewardID, _ bool) (view.Steward, bool) {
	s, ok := c.stewards[id]
	s.Links = append([]view.Link(nil), s.Links...)
	return s, ok
}

func (c fakeCore) PromiseGeneration(g unit.Generation) bool {
	taken := slices.Contains(c.promised, g)
	c.promised = append(c.promised, g)
	return !taken
}

func (c fakeCore) TakeOrder(next *plan.Plan) {
	c.ordered.Store(true)
	for _, st := range next.Refounded(c.Plan()) {
		c.mayFound = append(c.mayFound, st.Name)
	}
}

func (c fakeCore) Propose(p *planlog.Proposal) error {
	next := p.Next
	if p.Old.Rank() != c.Plan().Rank() {
		return errors.New("stale")
	}
	if c.proposed != nil {
		c.proposed()
		return nil
	}
	c.plan.Store(next)
	return nil
}

func (n *fakeNode) Call(ctx context.Context, to unit.NodeID, question []byte) ([]byte, error) {
	n.fleet.calls.Add(1)
	n.asked.Add(1)
	if overhear := n.fleet.nodes[to].overhear; overhear != nil {
		overhear(question)
	}
	if err := n.fleet.nodes[to].refuses; err != nil {
		return nil, err
	}
	if n.fleet.nodes[to].dead {
		n.fleet.countOpen(1)
		defer n.fleet.countOpen(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.fleet.nodes[to].ServePeer(ctx, n.id, question)
}

func (f *fleet) countOpen(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.open += change
	f.mostOpen = max(f.mostOpen, f.open)
}

// newFleet has 60 edges, e0 to e59, in one region, with an uplink each and the link "shared".
// No steward has members until a test seats them.
func newFleet(t *testing.T) (*fleet, *plan.Plan) {
	t.Helper()
	var links, edges strings.Builder
	for i := range 60 {
		fmt.Fprintf(&links, "  - {id: up%d, capacity: 1Gbps}\n", i)
		fmt.Fprintf(&edges, "  - {id: e%d, paths: {p: [up%[1]d, shared]}}\n", i)
	}
	topo, err := topology.Parse("test", []byte("max_ttl: 1h\nlinks:\n  - {id: shared, capacity: 1000kbps}\n"+links.String()+"edges:\n"+edges.String()))
	if err != nil {
		t.Fatal(err)
	}
	p, f := placement.Found(topo, "test"), &fleet{}
	for i := range p.Nodes {
		n := &fakeNode{fleet: f, id: unit.NodeID(i), stewards: map[unit.StewardID]view.Steward{}, states: map[unit.LinkID]wire.LinkState{}}
		n.plan.Store(p)
		n.Service = NewService(n, tokenOfItsRole)
		f.nodes = append(f.nodes, n)
	}
	return f, p
}

func (f *fleet) seat(leader unit.NodeID, books view.Steward) {
	books.Leading, books.Plan = true, f.nodes[leader].Plan().Version
	f.nodes[leader].stewards[books.Steward] = books
}

// seatAll puts every steward's leader on its first founder.
func (f *fleet) seatAll(p *plan.Plan) {
	for id, s := range p.Stewards {
		f.seat(s.Founders[0], view.Steward{Steward: unit.StewardID(id)})
	}
}

// outsiders are the nodes that found no steward.
func outsiders(p *plan.Plan) []unit.NodeID {
	founder := map[unit.NodeID]bool{}
	for _, s := range p.Stewards {
		for _, id := range s.Founders {
			founder[id] = true
		}
	}
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return founder[id] })
}

func (fakeCore) Uses(int) view.Uses { return view.Uses{} }

func tokenOfItsRole(token string) plan.Token {
	role, _ := plan.RoleNamed(token)
	return plan.Token{Name: token, Role: role}
}

func (c fakeCore) GiveUpHalf(unit.RunNumber) error { return nil }

func (c fakeCore) GiveUpBackups(backups []unit.NodeID) []unit.NodeID {
	c.givenUp = append(c.givenUp, backups...)
	return backups
}

// changeTo is what a command sends for a plan. That was made from the one before it, or else is the one in force.
func (f *fleet) changeTo(next *plan.Plan) []byte {
	old := next
	for _, n := range f.nodes {
		if p := n.Plan(); p.Version < next.Version && (old == next || p.Version > old.Version) {
			old = p
		}
	}
	return codec.Marshal(wire.ChangeOf(&wire.NewPlan{Plan: old}, &wire.NewPlan{Plan: next}))
}

func (c fakeCore) PermitFenceEnd(_ unit.StewardID, edge unit.NodeID, _ []unit.IncarnationID) {
	c.permitted = append(c.permitted, edge)
}
