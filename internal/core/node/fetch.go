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
// The log takes no plan that an admin has not signed. What is left to believe is the cluster's own part of a plan,
// such as its outages, and all of a plan from before finish-upgrade has brought signatures.

const (
	// A node asks one steward machine after another, with a pause that doubles between these two.
	firstFetchPause = 50 * time.Millisecond
	lastFetchPause  = time.Second
	// It gives up after so many tries, until a peer names the plan again.
	mostFetches = 60
	// If the machines are slow to give the plan, they may all have lost it, or been replaced. It then asks so many edges too.
	jurySize = 9
	// It replaces those that have not answered in so many tries.
	jurorPatience = 3
)

// fetching is the search for a plan that a peer has named.
type fetching struct {
	wanted plan.Rank
	tries  int
	pause  time.Duration
	at     unit.Mono
	jury   []juror

	seconded [sha256.Size]byte // A node that this one's plan does not name has offered this.
}

type juror struct {
	edge    unit.NodeID
	missed  int               // It has not answered so many pings in a row.
	offered [sha256.Size]byte // A plan's own digest would not do, since another plan can be made to match it.
}

// planNews is what peers have said of their plans. A node is unsure of its own while it believes in a later one, and one edge could keep it so for ever.
type planNews struct {
	believed plan.Rank // The other parts go by this one.
	sure     plan.Rank // A node with authority has named this one, or two edges one at least as late.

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
	if j := n.fetching.juror(peer); j != nil {
		j.missed = 0
	}
	switch {
	case p.HasAuthority(peer), !theirs.After(p.Rank()):
		news.sure = laterPlan(news.sure, theirs)
	case peer == news.edge && news.rumour.After(p.Rank()):
		news.rumour = laterPlan(news.rumour, theirs)
	case theirs.After(news.rumour):
		*news = planNews{believed: news.believed, sure: laterPlan(news.sure, news.rumour), rumour: theirs, edge: peer, until: n.clock.Mono().Add(rumourLasts)}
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
	if n.news.believed = believed; n.edge != nil {
		n.edge.HearOfPlan(believed)
	}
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
	sources := slices.Concat(n.nextLeaders(), p.Stewards[plan.Arbiter].Likely(), p.Hosts())
	if sources = slices.DeleteFunc(sources, func(id unit.NodeID) bool { return id == n.self }); len(sources) > 0 {
		n.ping(sources[f.tries%len(sources)], &wire.Ping{})
	}
	if machinesFail := len(sources) == 0 || f.pause == lastFetchPause; machinesFail && f.jury == nil {
		f.jury = n.pickJury()
	}
	for i := range f.jury {
		j := &f.jury[i]
		if j.missed++; j.missed > jurorPatience && p.WantsSeal() { // Without a seal, any five keys would then own the node.
			*j = juror{edge: n.nextJuror(j.edge)}
		}
		n.ping(j.edge, &wire.Ping{})
	}
	f.tries, f.pause = f.tries+1, min(max(2*f.pause, firstFetchPause), lastFetchPause)
	f.at = now.Add(f.pause)
	return f.at
}

func (f *fetching) juror(edge unit.NodeID) *juror {
	if i := slices.IndexFunc(f.jury, func(j juror) bool { return j.edge == edge }); i >= 0 {
		return &f.jury[i]
	}
	return nil
}

func (n *Node) mayBeJuror(id unit.NodeID) bool {
	p := n.Plan()
	return id != n.self && !p.Retired(id) && !p.Nodes[id].StewardMachine
}

// nextJuror returns the next edge that is not on the jury, or the same if all are.
func (n *Node) nextJuror(silent unit.NodeID) unit.NodeID {
	count := unit.NodeID(len(n.Plan().Nodes))
	for id := (silent + 1) % count; id != silent; id = (id + 1) % count {
		if n.mayBeJuror(id) && n.fetching.juror(id) == nil {
			return id
		}
	}
	return silent
}

// pickJury takes other edges from all over the topology.
func (n *Node) pickJury() []juror {
	edges := slices.DeleteFunc(n.Plan().Unretired(), func(id unit.NodeID) bool { return !n.mayBeJuror(id) })
	jury := make([]juror, min(len(edges), jurySize))
	for i := range jury {
		jury[i].edge = edges[i*len(edges)/len(jury)]
	}
	return jury
}

// believesOffer reports whether a plan may come from a node to which this one's plan gives no authority.
func (n *Node) believesOffer(from unit.NodeID, m *wire.NewPlan) bool {
	own := n.Plan()
	if theirs := m.Plan; own.WantsSeal() && theirs != nil {
		if theirs.Seal != own.Seal && theirs.HasAuthority(from) && !theirs.Retired(from) { // An admin has given it authority since.
			return true
		}
		if machinesFail := n.fetching.jury != nil; machinesFail && m.IsAsSigned() { // No seal covers the author and the history.
			return true
		}
	}
	return n.tallyPlan(from, m)
}

// tallyPlan notes an offer, and reports whether most of the jury have made the same. No one key is believed,
// so a jury of one needs a second, which can only be a node that has been added since.
func (n *Node) tallyPlan(from unit.NodeID, m *wire.NewPlan) (agreed bool) {
	f, sender := &n.fetching, n.fetching.juror(from)
	seconds := len(f.jury) == 1 && int(from) >= len(n.Plan().Nodes)
	if sender == nil && !seconds || m.Change != nil && m.Change.From != n.plans.Newest().Rank() {
		return false
	}
	offered := sha256.Sum256(m.Encoded())
	if seconds {
		f.seconded = offered
	} else {
		sender.offered = offered
	}
	votes := 0
	for _, j := range f.jury {
		if j.offered == offered {
			votes++
		}
	}
	return votes > len(f.jury)/2 && (votes > 1 || f.seconded == offered)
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
