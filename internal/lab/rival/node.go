package rival

import (
	"math/rand/v2"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// mover is what rivals differ in: how quota gets to an edge.
type mover interface {
	// begin is called once for a request, before decide is called for each link of its route.
	begin(route []*share)
	decide(s *share, req policy.Request) (v policy.Fit, retryAfter time.Duration)
	// rejected is called for every link of the path, with its verdict and the worst of them all.
	rejected(s *share, req policy.Request, own, worst policy.Fit, retryAfter time.Duration)
	admitted(s *share, req policy.Request)
	freed(s *share, rate unit.Kbps)
	receive(from unit.NodeID, m wire.Message)
	flush() unit.Mono
}

// share is an edge's part of one link.
type share struct {
	index       int // among the node's shares
	link        unit.LinkID
	quota, used unit.Kbps
}

func (s *share) slack() unit.Kbps { return s.quota - s.used }

// rebalancing is embedded in a rival's messages, which are counted but never encoded.
type rebalancing struct{ wire.Message }

// Class implements wire.Message.
func (rebalancing) Class() wire.Class { return wire.ClassRebalance }

// Node is an edge that serves Reserve, Release and Get from memory. Its methods are node.Node's.
type Node struct {
	self  unit.NodeID
	plan  *plan.Plan
	rand  *rand.Rand
	env   env.Env
	mover mover
	now   unit.Instant

	speaksAt unit.Mono

	book     *book.Book
	shares   []*share
	byLink   map[unit.LinkID]*share
	routes   [][]*share
	byName   map[string]book.Route
	verdicts []policy.Fit

	carried, moved unit.Kbps
}

// startUp is how long a node waits for the others to start. No rival repeats a lost message.
const startUp = 250 * time.Millisecond

func newNode(self unit.NodeID, p *plan.Plan, r *rand.Rand, e env.Env) *Node {
	n := &Node{
		self: self, plan: p, rand: r, env: e,
		book: book.New(), byLink: map[unit.LinkID]*share{}, byName: map[string]book.Route{},
	}
	for i, path := range p.Nodes[self].Paths {
		var route []*share
		for _, link := range path.Links {
			if n.byLink[link] == nil {
				n.byLink[link] = &share{index: len(n.shares), link: link}
				n.shares = append(n.shares, n.byLink[link])
			}
			route = append(route, n.byLink[link])
		}
		n.routes, n.byName[path.Name] = append(n.routes, route), book.Route(i)
	}
	return n
}

// splitEvenly gives the node an equal part of each of its links.
func (n *Node) splitEvenly() {
	for _, s := range n.shares {
		l := &n.plan.Links[s.link]
		s.quota = l.Capacity / unit.Kbps(len(l.Sharers))
	}
}

// move changes a share's quota.
func (n *Node) move(s *share, by unit.Kbps) {
	s.quota += by
	n.moved += max(by, -by)
}

// Advance sets the time and ends what has expired.
func (n *Node) Advance(now unit.Instant) {
	if n.now = now; n.speaksAt == 0 {
		n.speaksAt = now.Mono.Add(startUp)
	}
	for key, e, ok := n.book.Earliest(); ok && e.Expires <= now.Wall; key, e, ok = n.book.Earliest() {
		n.end(key, e)
	}
}

// Submit answers a request at once.
func (n *Node) Submit(t call.Ticket, r *call.Request) {
	key := book.KeyOf(r.ID)
	entry, state := n.book.Find(key)
	a := call.Answer{Outcome: call.OK, Reservation: call.Reservation{Rate: entry.Rate, Expires: entry.Expires}}
	switch live := state == book.Live; {
	case r.Op == call.Reserve && !live:
		a = n.reserve(key, r)
	case r.Op == call.Release && live:
		n.end(key, entry)
	case r.Op == call.Get && !live:
		a.Outcome = call.NotFound
	}
	n.env.Answer(t, &a)
}

func (n *Node) reserve(key book.Key, r *call.Request) call.Answer {
	route, req := n.byName[r.Path], policy.Request{ID: key[0], Rate: r.Rate}
	a, worst := call.Answer{Outcome: call.Rejected, Reason: call.QuotaOnItsWay}, policy.Fits
	n.verdicts = n.verdicts[:0]
	n.mover.begin(n.routes[route])
	for _, s := range n.routes[route] {
		v, retryAfter := n.mover.decide(s, req)
		if n.verdicts = append(n.verdicts, v); v > worst {
			worst, a.Link = v, n.plan.Links[s.link].Name
		}
		if v != policy.Fits {
			a.RetryAfter = max(a.RetryAfter, retryAfter)
		}
	}
	if worst != policy.Fits {
		for i, s := range n.routes[route] {
			n.mover.rejected(s, req, n.verdicts[i], worst, a.RetryAfter)
		}
		if worst.Full() {
			a.Reason = call.LinkFull
		}
		return a
	}
	for _, s := range n.routes[route] {
		s.used += r.Rate
		n.mover.admitted(s, req)
	}
	n.carried += r.Rate
	expires := n.now.Wall.Add(r.TTL)
	n.book.Put(key, "", book.Entry{Rate: r.Rate, Route: route, Expires: expires})
	return call.Answer{Outcome: call.OK, Reservation: call.Reservation{Rate: r.Rate, Expires: expires}}
}

func (n *Node) end(key book.Key, e book.Entry) {
	n.book.End(key, 0)
	n.book.Unend(key)
	for _, s := range n.routes[e.Route] {
		s.used -= e.Rate
		n.mover.freed(s, e.Rate)
	}
}

// Receive takes another node's message.
func (n *Node) Receive(from unit.NodeID, m wire.Message) { n.mover.receive(from, m) }

// Saved is never called: a rival writes nothing.
func (n *Node) Saved(disk.LogID, int) {}

// Loaded is never called: a rival reads nothing.
func (n *Node) Loaded(disk.LogID, disk.Contents) {}

// Flush sends what is due and says when to wake.
func (n *Node) Flush() unit.Mono {
	if n.now.Mono < n.speaksAt {
		return n.speaksAt
	}
	wake := n.mover.flush()
	if _, e, ok := n.book.Earliest(); ok {
		wake = min(wake, n.now.Mono.Add(e.Expires.Sub(n.now.Wall)))
	}
	return wake
}

// Edge shows the node's shares, all as one account.
func (n *Node) Edge() view.Edge {
	account := view.Account{CheckedIn: true}
	for _, s := range n.shares {
		account.Links = append(account.Links, view.Share{Link: s.link, Quota: s.quota, Used: s.used})
	}
	return view.Edge{
		Node: n.self, Ready: n.now.Mono >= n.speaksAt, Live: n.book.Live(), Admitted: n.carried, Moved: n.moved,
		Accounts: []view.Account{account},
	}
}
