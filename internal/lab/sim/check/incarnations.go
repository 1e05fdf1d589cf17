package check

import (
	"cmp"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// The checker is never told which admits a fault has taken. It keeps one record for each
// incarnation that an edge declares, and holds every process to all that its own incarnation has
// acknowledged. So an edge that believes an old disk is caught by what it has forgotten.
//
// What other incarnations acknowledged stays live too. The edge need not know of it, but its
// bandwidth must stay held, and nobody may say that it has ended.

// incarnation is the record of one unbroken history of an edge.
type incarnation struct {
	edge   *edge
	name   unit.IncarnationID // zero until a process has declared one
	number int                // its place in edge.incarnations
	ids    map[string]*reservation
	order  []*reservation // the same, oldest first
	kept   bool           // an operator has had its restored reservations made ordinary

	first, last unit.Time   // when a process was seen in it
	confirmedTo call.Ticket // the edge's latest request when one was last seen confirmed
}

func (in *incarnation) seen(now unit.Time) { in.first, in.last = cmp.Or(in.first, now), now }

// overlaps reports whether each of two incarnations was still running after the other had begun.
func (in *incarnation) overlaps(other *incarnation) bool {
	return in != other && in.first < other.last && other.first < in.last
}

func (e *edge) begin(name unit.IncarnationID) *incarnation {
	in := &incarnation{edge: e, name: name, number: len(e.incarnations), ids: map[string]*reservation{}}
	e.incarnations = append(e.incarnations, in)
	return in
}

func (in *incarnation) reservation(id string) *reservation {
	r := in.ids[id]
	if r == nil {
		r = &reservation{id: id, in: in}
		in.ids[id], in.order = r, append(in.order, r)
	}
	return r
}

func (p *process) at(stages ...recovery.Stage) bool {
	return slices.ContainsFunc(stages, func(s recovery.Stage) bool { return p.view.Stage == s.String() })
}

// unsure reports whether a witness may yet show the process that its disk is old.
func (p *process) unsure() bool { return p.edge.excused && !p.at(recovery.Serving, recovery.InDoubt) }

// confirmed reports whether no other start from the same log can number its events as this process does.
// That is so once it has checked in everywhere, and from the first if it began an incarnation.
func (p *process) confirmed() bool {
	return p.at(recovery.Serving, recovery.InDoubt) || p.at(recovery.CheckingIn) && p.view.Proof == recovery.NoProof.String()
}

// lostItsWitness reports whether a new run had yet to check in at a steward that has not heard from
// its edge since it was refounded. That steward cannot say whether another run has followed the log.
// An earlier run's check-in that arrives after this process began may come after the steward has refused this one.
func (c *Checker) lostItsWitness(p *process, v *view.Edge) bool {
	starting := v.Stage == recovery.Unvouched.String() || v.Stage == recovery.Vouched.String() || v.Stage == recovery.CheckingIn.String()
	return starting && slices.ContainsFunc(v.Accounts, func(a view.Account) bool {
		generation, books := c.plan.Stewards[a.Steward].Generation, c.Ledger(a.Steward)
		known := books.Generation == generation && slices.ContainsFunc(books.Edges, func(s view.Standing) bool {
			return s.Node == v.Node && (c.stewards[a.Steward].opened[v.Node] <= p.began || s.Heard.Run == v.Saved.Run)
		})
		return !a.CheckedIn && generation > 0 && !known
	})
}

// checkDoubt allows an excuse to cost one start with no proof. Once that has checked in everywhere, with no other
// machine of the edge seen since it began, a further doubt needs a further excuse.
func (c *Checker) checkDoubt(p *process) {
	e := p.edge
	if e.lastSeen != nil && e.lastSeen != p.machine {
		e.excusedAt, e.switchedAt, e.settled = c.world.Time(), c.world.Time(), false
	}
	e.lastSeen = p.machine
	e.onTrust = e.onTrust && (p.machine.Replaced() || !p.at(recovery.Serving, recovery.InDoubt))
	e.stewardless = e.stewardless || p.at(recovery.Serving, recovery.InDoubt) && len(p.view.Accounts) == 0
	switch {
	case !e.excused && p.at(recovery.Restoring, recovery.InDoubt, recovery.Superseded):
		c.Fail(NeedlessDoubt, "nothing has happened to the disk of n%d, but it is %s", e.id, p.view.Stage)
	case p.at(recovery.Superseded) && e.switchedAt > p.began: // Another machine has run beside it, and may have the later date.
	case e.settled && p.at(recovery.Restoring, recovery.Superseded):
		c.Fail(NeedlessDoubt, "nothing has happened to the disk of n%d since its last doubt, but it is %s: %s", e.id, p.view.Stage, p.view.Start)
	case p.at(recovery.Serving, recovery.InDoubt) && p.view.Proof == recovery.NoProof.String() && p.incarnation.first > e.excusedAt:
		// Only a check-in shows that the incarnation is on disk, and an edge with no paths serves without one.
		e.settled = e.settled || slices.ContainsFunc(p.view.Accounts, func(a view.Account) bool { return a.CheckedIn })
	}
}

// follow moves a process to the record of the incarnation that it declares.
func (c *Checker) follow(p *process) {
	e, name := p.edge, p.view.Saved.Incarnation
	c.checkDoubt(p)
	if name == p.incarnation.name || p.at(recovery.Restoring, recovery.Unvouched, recovery.Closed, recovery.Superseded) {
		return
	}
	switch i := slices.IndexFunc(e.incarnations, func(in *incarnation) bool { return in.name == name || in.name == 0 }); {
	case i < 0:
		p.incarnation = e.begin(name)
	default:
		p.incarnation = e.incarnations[i]
		p.incarnation.name = name
	}
	for _, o := range c.ops { // A request that is waiting for quota may be decided by the new incarnation.
		if o != nil && o.process == p && o.decided == 0 && o.about != nil {
			r := p.incarnation.reservation(o.ID)
			r.open, r.renewed = append(r.open, o), r.renewed || o.Op == call.Modify
		}
	}
}

// namesakes lists the records that the edge's other incarnations have of the same id.
func (r *reservation) namesakes() (others []*reservation) {
	for _, in := range r.in.edge.incarnations {
		if other := in.ids[r.id]; other != nil && other != r {
			others = append(others, other)
		}
	}
	return others
}

// inherited returns a live admit of the id by an earlier incarnation, unless a later one may have
// ended it or admitted it afresh.
func (r *reservation) inherited(o *op) *claim {
	for _, in := range slices.Backward(r.in.edge.incarnations[:r.in.number+1]) {
		switch old := in.ids[r.id]; {
		case old == nil:
		case old.releasedAtTwin():
			return nil
		case old != r && old.claim != nil && old.claim.counted.route != nil && o.at.Add(Allowance) < old.claim.expires:
			return old.claim
		case old.touched, old.mayBe(call.Reserve, o.order):
			return nil
		}
	}
	return nil
}

// releasedAtTwin reports whether an incarnation that ran beside this one may have released the id.
// A client that released it at one of two machines and reserved it at the other may be told either.
func (r *reservation) releasedAtTwin() bool {
	return slices.ContainsFunc(r.namesakes(), func(other *reservation) bool {
		return other.in.overlaps(r.in) && (other.released || other.mayBe(call.Release, anyTurn))
	})
}

// Excuse notes an event after which an edge may rightly be in doubt: a lost, old or cloned disk,
// or a reboot that nothing can tell from those.
func (c *Checker) Excuse(id unit.NodeID) {
	c.ExcusePowerLoss(id)
	c.Damaged(id)
}

// Excused reports whether Excuse has been called for an edge.
func (c *Checker) Excused(id unit.NodeID) bool { return c.edge(id).excused }

// Word is what an operator attests in ending an edge's fences: nothing that some incarnations admitted is in use, but what is kept.
type Word struct {
	Every  bool
	Fences []unit.IncarnationID
	Kept   []call.Reservation
	// Unchecked says that the operator takes the edge's list to be whole, and so looks for no traffic that it lacks.
	Unchecked bool
}

// covers reports whether the word is about an incarnation's admits.
func (c *Checker) covers(w *Word, in *incarnation) bool {
	return w.Every || slices.Contains(w.Fences, in.name) || slices.Contains(w.Fences, wire.BeforeRefounding) && in.first <= c.refoundedAt
}

// Attested notes that an operator has ended fences of the process's edge, and has first made the word true.
func (c *Checker) Attested(m *world.Machine, w Word) {
	present, kept := c.process(m).incarnation, w.Kept
	covered := func(in *incarnation) bool { return c.covers(&w, in) }
	present.kept = present.kept || len(kept) > 0
	listed := map[string]*call.Reservation{}
	for i := range kept {
		listed[kept[i].ID] = &kept[i]
	}
	for _, in := range slices.Backward(present.edge.incarnations) {
		for _, r := range in.order {
			now := present.ids[r.id]
			switch k, got := r.claim, listed[r.id]; {
			case in == present:
			case k != nil && got != nil && (now == nil || !now.touched && !now.renewed && len(now.open) == 0) && c.shows(k, got):
				r.keepers = append(r.keepers, present)
				delete(listed, r.id)
			case w.Unchecked && !slices.ContainsFunc(kept, func(k call.Reservation) bool { return k.ID == r.id }) && !r.changedLater():
			case covered(in) || slices.ContainsFunc(r.keepers, covered):
				c.tearDown(r)
			}
		}
	}
}

// changedLater reports whether a later incarnation, or one that ran beside this one, may have changed the id.
func (r *reservation) changedLater() bool { return r.anyLater((*reservation).mayBeChanged) }

// everChangedLater also counts changes that have since been torn down, since a log may still hold those.
func (r *reservation) everChangedLater() bool { return r.anyLater((*reservation).everChanged) }

func (r *reservation) anyLater(is func(*reservation) bool) bool {
	return slices.ContainsFunc(r.namesakes(), func(other *reservation) bool {
		return (other.in.number > r.in.number || other.in.overlaps(r.in)) && is(other)
	})
}

func (r *reservation) mayBeChanged() bool {
	return r.touched || r.renewed || r.claim != nil || len(r.open) > 0
}

func (r *reservation) everChanged() bool { return r.wasChanged || r.mayBeChanged() }

// everRewritten is everChanged for changes that leave the id live, which a Release does not.
func (r *reservation) everRewritten() bool {
	return r.wasRewritten || r.renewed || r.reused || r.claim != nil || r.mayBe(call.Reserve, anyTurn)
}

func (c *Checker) shows(k *claim, got *call.Reservation) bool {
	sameRoute := slices.Equal(k.names, got.Links) || sameLinks(k.route, c.linksNamed(c.plan, got.Links))
	return sameRoute && k.rate == got.Rate && k.group == got.Group && c.sameClass(k.class, got.Class) && k.expires == got.Expires
}

// Forfeited notes that an operator has had the quota of a dark edge freed. None of its reservations
// is in use any more, though the edge may still show those that another steward holds quota for.
func (c *Checker) Forfeited(id unit.NodeID) {
	e := c.edge(id)
	e.forfeited = true
	for _, in := range e.incarnations {
		for _, r := range in.order {
			c.tearDown(r)
		}
	}
}

// tearDown ends a reservation in the world, without its edge's knowledge.
func (c *Checker) tearDown(r *reservation) {
	if r.claim != nil {
		c.count(r.in.edge, r.claim, charge{})
	}
	*r = reservation{id: r.id, in: r.in, tornDown: true, wasChanged: r.everChanged(), wasRewritten: r.everRewritten()}
}

// dropKept stops counting an earlier incarnation's admit that has been kept, because the present
// one may now change it, or answers for it.
func (c *Checker) dropKept(r *reservation) {
	for _, other := range r.namesakes() {
		if len(other.keepers) > 0 {
			c.tearDown(other)
		}
	}
}
