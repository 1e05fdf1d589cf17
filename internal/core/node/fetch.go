package node

import (
	"crypto/sha256"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file gets a node the plans that it hears of, in a network where no single edge is believed about them.

const (
	// A node asks one steward machine after another, with a pause that doubles between these two.
	firstFetchPause = 50 * time.Millisecond
	lastFetchPause  = time.Second
	// It gives up after so many tries, until a peer names the plan again.
	mostFetches = 60
	// If the machines are slow to give the plan, they may all have lost it, or been replaced. It then asks so many edges too.
	jurySize = 9
)

// fetching is the search for a plan that a peer has named.
type fetching struct {
	wanted plan.Rank
	tries  int
	pause  time.Duration
	at     unit.Mono
	jury   []juror
}

type juror struct {
	edge    unit.NodeID
	offered [sha256.Size]byte // A plan's own digest would not do, since another plan can be made to match it.
}

// planNews is what peers have said of their plans. A node is unsure of its own while it believes in a later one, and one edge could keep it so for ever.
type planNews struct {
	sure plan.Rank // A node with authority has named this one, or two edges one at least as late.

	rumour plan.Rank // Only one edge has named this one,
	edge   unit.NodeID
	until  unit.Mono // and is believed until then.
}

// rumourLasts is as long as a jury may take to give a plan that no machine has.
const rumourLasts = 30 * time.Second

func laterPlan(a, b plan.Rank) plan.Rank {
	if b.After(a) {
		return b
	}
	return a
}

func (n *Node) hearOfPlan(peer unit.NodeID, theirs plan.Rank) {
	news, p := &n.news, n.Plan()
	switch {
	case p.HasAuthority(peer), !theirs.After(p.Rank()):
		news.sure = laterPlan(news.sure, theirs)
	case peer == news.edge && news.rumour.After(p.Rank()):
		news.rumour = laterPlan(news.rumour, theirs)
	case theirs.After(news.rumour):
		*news = planNews{sure: laterPlan(news.sure, news.rumour), rumour: theirs, edge: peer, until: n.clock.Mono().Add(rumourLasts)}
	default:
		news.sure = laterPlan(news.sure, theirs)
	}
	if !p.HasAuthority(peer) {
		n.host.EdgeNamed(theirs)
		return
	}
	n.host.AuthorityNamed(peer, theirs)
	if !p.HasAuthority(n.self) { // An edge that has a machine's plan is as current as any.
		news.until = 0
	}
	n.weighNews()
}

// weighNews tells the other parts which plan is believed in, and returns when that will change.
func (n *Node) weighNews() unit.Mono {
	believed, until := n.news.sure, unit.Never
	if n.clock.Mono() < n.news.until {
		believed, until = laterPlan(believed, n.news.rumour), n.news.until
	}
	n.edge.HearOfPlan(believed)
	n.host.HeardPlan(believed)
	return until
}

func (n *Node) isFetching() bool {
	return n.Plan().MachinesOnly && n.fetching.wanted.After(n.plans.Newest().Rank()) && n.fetching.tries < mostFetches
}

func (n *Node) wantPlan(heard plan.Rank) {
	if !n.isFetching() {
		n.fetching = fetching{}
	}
	if heard.After(n.fetching.wanted) {
		n.fetching.wanted = heard
	}
}

// fetchPlan pings a steward machine, which then sends a later plan if it has one. It returns when to try the next.
func (n *Node) fetchPlan() unit.Mono {
	f, p, now := &n.fetching, n.Plan(), n.clock.Mono()
	if !n.isFetching() {
		return unit.Never
	}
	if now < f.at {
		return f.at
	}
	sources := slices.Concat(n.edge.Standbys(), p.Stewards[plan.Arbiter].Likely(), p.Hosts())
	if sources = slices.DeleteFunc(sources, func(id unit.NodeID) bool { return id == n.self }); len(sources) > 0 {
		n.ping(sources[f.tries%len(sources)], &wire.Ping{})
	}
	if machinesFail := len(sources) == 0 || f.pause == lastFetchPause; machinesFail && f.jury == nil {
		f.jury = n.pickJury()
	}
	for _, j := range f.jury {
		n.ping(j.edge, &wire.Ping{})
	}
	f.tries, f.pause = f.tries+1, min(max(2*f.pause, firstFetchPause), lastFetchPause)
	f.at = now.Add(f.pause)
	return f.at
}

// pickJury takes other edges from all over the topology.
func (n *Node) pickJury() []juror {
	p := n.Plan()
	edges := slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return id == n.self || p.Nodes[id].StewardMachine })
	jury := make([]juror, min(len(edges), jurySize))
	for i := range jury {
		jury[i].edge = edges[i*len(edges)/len(jury)]
	}
	return jury
}

// tallyPlan notes an edge's offer, and reports whether most of the jury, and more than one, have made the same.
func (n *Node) tallyPlan(from unit.NodeID, m *wire.NewPlan) (agreed bool) {
	jury := n.fetching.jury
	i := slices.IndexFunc(jury, func(j juror) bool { return j.edge == from })
	if i < 0 || m.Change != nil && m.Change.From != n.plans.Newest().Rank() {
		return false
	}
	jury[i].offered = sha256.Sum256(m.Encoded())
	votes := 0
	for _, j := range jury {
		if j.offered == jury[i].offered {
			votes++
		}
	}
	return votes > max(1, len(jury)/2)
}

// ordersPlans reports whether this node is among the first to have each plan, in a network whose edges pass none on.
func (n *Node) ordersPlans() bool { return n.Plan().MachinesOnly && n.host.Group(plan.Arbiter) != nil }

// tellMachines lets every steward machine have a new plan before its edges ask for it.
func (n *Node) tellMachines() {
	if !n.ordersPlans() {
		return
	}
	for _, id := range n.Plan().Hosts() {
		if id != n.self {
			n.ping(id, &wire.Ping{})
		}
	}
}
