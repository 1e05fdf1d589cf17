package check

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// turn is a place in the order in which requests were decided. An edge decides them in the order
// in which it takes them, though it may answer in another. The exception is a request that waits
// for quota, which gets a turn between two others once its answer shows where it belongs.
type turn float64

const anyTurn = turn(1 << 62)

// op is a request that an edge has taken.
type op struct {
	call.Request
	ticket  call.Ticket
	order   turn
	at      unit.Time     // when it was taken
	decided unit.Time     // no earlier than it was decided; zero while it may still be waiting
	blind   time.Duration // see Checker.Blind
	after   unit.Mark     // Whatever it changes is written after this point of the log,
	saved   *unit.Mark    // and its answer, once it has one, rests on nothing after this.

	edge       *edge
	process    *process
	in         *incarnation
	plan       *plan.Plan    // the edge's, at the time
	ready      bool          // so is this
	knewTime   bool          // and this
	inDoubt    bool          // and this
	overdrawn  bool          // It showed some reservation as unconfirmed then.
	overtaken  bool          // see process.overtaken
	takenUnder plan.Version  // that of its first plan, if it waits for another
	void       bool          // its answer says that it changed nothing
	refused    bool          // a later Reserve of its id has been told that no attempt holds anything
	endedNamed bool          // see mayMissHolder
	highest    bool          // No higher sequence had been offered to its id.
	renews     bool          // It is an Ensure that was admitted.
	waited     bool          // it may have been decided under a later plan than its first
	down       []unit.LinkID // the links that the edge knew to be down
	judgedOn   []unit.LinkID // see noteGrants
	about      *reservation  // nil for List and ListEvents
	choices    []choice

	accounts [][]view.Account // All that the edge has shown from then until its answer, if it may wait.
}

// choice is one way in which a Reserve or a Modify may be granted. A Modify leaves alone what is zero here.
type choice struct {
	routes [][]unit.LinkID // the links that it names, or those of its path and that path's protection
	path   string
	rate   unit.Kbps
	group  string
}

// earliest and latest bound the expiry that a Reserve or an Extend may rightly give.
func (o *op) earliest() unit.Time {
	if o.Until != 0 {
		return o.Until
	}
	return o.at.Add(o.TTL - Allowance - o.blind)
}

func (o *op) latest(now unit.Time) unit.Time {
	if o.Until != 0 {
		return o.Until
	}
	return cmp.Or(o.decided, now).Add(o.TTL + Allowance)
}

// claim is an acknowledged admit, as last stated.
type claim struct {
	charge                      // with the links that lie on all of its routes
	routes      [][]unit.LinkID // more than one if its links' names could be read in several ways
	path, owner string
	names       []string // of its links
	expires     unit.Time
	revision    call.Revision
	first       turn // of the earliest request whose answer showed it
	latest      turn
	ticket      call.Ticket  // of the latest
	plan        plan.Version // under which the latest was taken
	crashes     int          // of its edge, when it was first shown
	confirmedBy call.Ticket  // of the latest that did not show it as unconfirmed

	wait    wait
	counted charge // how it now counts as live
	load    load   // the same, by class
}

// reservation is the record of one id in one incarnation.
type reservation struct {
	id string
	in *incarnation
	knowledge

	changes  []*op // all that have been offered to it
	versions []version

	restored  charge       // A break brought it back with this.
	touched   bool         // This incarnation has itself admitted or released the id.
	confirmed bool         // An answer of this incarnation has shown it as confirmed, and has been held to the quota.
	keptFrom  *incarnation // It counts since an operator ended this one's fence, and no answer has confirmed it yet.
	ordered   bool         // An operator has ordered the end of the fence that covers it, and no answer has confirmed it since.
	changedBy []*op        // These requests of other incarnations may have changed what was kept.
	unvouched bool         // Its claim does not count as traffic: it was restored, or an operator stopped it, and no answer has confirmed it since.
}

// knowledge is what the answers so far say of an id.
type knowledge struct {
	claim *claim
	terms *op   // a Reserve that was answered OK
	open  []*op // changes that may or may not have been made

	ended    *op // the first request whose answer showed that it had ended
	released bool
	endedAt  unit.Time // no later than it ended

	wishes wishes

	over []call.Revision // Each is of a reservation that has ended for good, although its id may be used again.
}

func (r *reservation) mayBe(kind call.Op, before turn) bool {
	return slices.ContainsFunc(r.open, func(o *op) bool { return o.mayAct(kind) && o.order < before })
}

// Submitted notes that a process is taking a request, and returns its ticket.
func (c *Checker) Submitted(m *world.Machine, n Node, req call.Request) call.Ticket {
	ticket := call.Ticket(len(c.ops))
	c.edge(m.ID).taken = ticket
	p := c.observe(m, n)
	o := &op{
		Request: req, ticket: ticket, order: turn(ticket), at: c.world.Time(), after: p.view.Written,
		edge: p.edge, process: p, in: p.incarnation, plan: n.Plan(), takenUnder: n.Plan().Version,
		accounts: [][]view.Account{p.view.Accounts}, ready: p.view.Ready, knewTime: p.view.Clock.Trusted,
		inDoubt: p.view.InDoubt, overdrawn: p.view.Unconfirmed > 0, down: p.linksDown(n.Plan()), overtaken: p.overtaken(),
	}
	c.ops = append(c.ops, o)
	if req.Wait == 0 {
		o.decided = o.at
	} else if o.in.broke {
		p.waiting = append(p.waiting, o)
	}
	if c.Blind != nil {
		o.blind = c.Blind(m)
	}
	if req.Op != call.List && req.Op != call.ListEvents {
		o.about, o.choices = o.in.reservation(req.ID), c.choicesOf(o)
		o.edge.noteClass(o)
		c.offer(o, o.about)
		c.noteGrants(o)
	}
	return ticket
}

// offer notes that a request may change a record.
func (c *Checker) offer(o *op, r *reservation) {
	switch {
	case o.Op == call.Get:
		return
	case o.Op == call.Release:
		r.touched = true
	case o.Op == call.Reserve && r.deadLongEnough(o.at.Add(o.Wait)):
		c.count(o.edge, cmp.Or(r.claim, new(claim)), charge{})
		r.knowledge = knowledge{over: r.overBy(o.at)}
	}
	if o.Sequence != 0 {
		r.offerSequence(o)
	}
	c.mayEndTwins(o, r)
	r.open, r.changes = append(r.open, o), append(r.changes, o)
	c.recount(r)
}

// settle notes that a request is waiting no longer. Answers that rest on the log leave in the order
// of their decisions, so if it did wait, it was decided after all of those that have been answered.
func (c *Checker) settle(o *op, waited bool) {
	if o.decided != 0 {
		return
	}
	p := o.process
	o.waited, p.waiting = waited, slices.DeleteFunc(p.waiting, func(other *op) bool { return other == o })
	o.decided, o.choices = c.world.Time(), c.choicesOf(o)
	if o.in = p.incarnation; o.about != nil {
		o.about = o.in.reservation(o.ID)
	}
	if waited && p.answered > o.order {
		const between = 1.0 / 1024
		o.order = p.answered + between
	}
}

// deadLongEnough reports whether the id may have been dead for so long that it can be used again.
func (r *reservation) deadLongEnough(now unit.Time) bool {
	since := now
	if r.ended != nil {
		since = r.endedAt
	}
	if r.claim != nil {
		since = min(since, r.claim.expires)
	}
	for _, o := range r.open {
		if o.Op == call.Release {
			since = min(since, o.at)
		}
	}
	return now.Sub(since) > call.DeadTime-2*Allowance
}

func (c *Checker) choicesOf(o *op) (choices []choice) {
	if !o.mayAct(call.Reserve) && o.Op != call.Modify {
		return nil
	}
	options := o.Options
	if len(options) == 0 {
		options = make([]call.Option, 1)
	}
	for _, option := range options {
		if option.Path == "" && option.Links == nil {
			option.Path, option.Links = o.Path, o.Links
		}
		choices = append(choices, choice{c.routesOf(o, option), option.Path, cmp.Or(option.Rate, o.Rate), cmp.Or(option.Group, o.Group)})
	}
	return choices
}

func (c *Checker) routesOf(o *op, option call.Option) [][]unit.LinkID {
	switch {
	case option.Links != nil:
		routes := [][]unit.LinkID{c.linksNamed(o.plan, option.Links)}
		for _, p := range o.decidedUnder()[1:] { // The edge reads the names again after a wait.
			if route, whole := routeNamed(p, option.Links); whole {
				routes = append(routes, route)
			}
		}
		return routes
	case option.Path == "":
		return nil
	case o.Wait > 0: // The edge may have another plan by the time that it decides.
		return o.edge.everyRoute(option.Path)
	}
	for _, path := range o.plan.Nodes[o.edge.id].Paths {
		if path.Name == option.Path {
			return [][]unit.LinkID{path.Links, path.Protect}
		}
	}
	return nil
}

func linkNamed(p *plan.Plan, name string) int {
	return slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Name == name })
}

// routeNamed reads names by one plan, and reports whether that has them all.
func routeNamed(p *plan.Plan, names []string) (route []unit.LinkID, whole bool) {
	for _, name := range names {
		i := linkNamed(p, name)
		if i < 0 {
			return nil, false
		}
		route = append(route, unit.LinkID(i))
	}
	return route, true
}

// linksNamed goes by the given plan where it can, since a link may have been renamed.
func (c *Checker) linksNamed(p *plan.Plan, names []string) []unit.LinkID {
	var route []unit.LinkID
	for _, name := range names {
		if i := linkNamed(p, name); i >= 0 {
			route = append(route, unit.LinkID(i))
		} else if id, known := c.linkIDs[name]; known {
			route = append(route, id)
		}
	}
	return route
}
