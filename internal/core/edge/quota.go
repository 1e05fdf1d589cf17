package edge

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/contact"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// quotaHolder is what the accounts need to know of the reservations and the log.
type quotaHolder interface {
	// These fill in a report.
	condition() *view.Condition
	linkStates(of unit.StewardID) []wire.LinkState

	// This logs what a statement says.
	hearLinkStates(states []wire.LinkState)

	// A check-in waits for these.
	lastExpiry() unit.Time
	caughtUpOnExpiry() bool
	holdsExpired(by unit.Time) bool
	forfeit(of unit.StewardID, done func()) (begun bool)
}

// quotaConfig is what the accounts work with.
type quotaConfig struct {
	holder quotaHolder
	state  *record.State
	save   func() // It logs the state.
	self   unit.NodeID
	plan   *plan.Plan
	env    env.Env
	rand   *rand.Rand
	clock  *clock.Clock
	log    *commitlog.Log
	pacer  *work.Pacer
}

// newQuota returns accounts that have no shares until a plan is adopted.
func newQuota(c quotaConfig) *quota {
	q := &quota{
		edge: c.holder, state: c.state, save: c.save, self: c.self, plan: c.plan, env: c.env, rand: c.rand, clock: c.clock, log: c.log, pacer: c.pacer,
		shares: map[unit.LinkID]*share{}, linkIDs: map[string]unit.LinkID{},
	}
	if home, ok := c.plan.Home(c.self); ok {
		q.home = q.openAccount(home)
	}
	return q
}

// quota is the edge's accounts with its stewards, and its share of each link. It checks in, asks for quota
// and hands it back. It never sees a reservation: admission tells it only how much of a share is in use.
type quota struct {
	edge  quotaHolder
	state *record.State
	save  func() // It logs the state.

	self  unit.NodeID
	plan  *plan.Plan
	env   env.Env
	rand  *rand.Rand
	clock *clock.Clock
	log   *commitlog.Log
	pacer *work.Pacer

	home       *account   // It is nil for an edge that has never had a link.
	registered bool       // Home has checked the run in.
	accounts   []*account // Sorted by steward.
	shares     map[unit.LinkID]*share
	linkIDs    map[string]unit.LinkID // These are the links of its paths.
	dropped    work.Queue[*share]     // The plan no longer has these limits.
	closing    wire.Closing           // A closed run offers its slack on these terms.

	unlogged record.Witnesses
	logAt    unit.Mono // They need a frame from then on.
	reviews  reviews
	activity policy.Activity

	refills view.Refills
	moved   unit.Kbps
}

// share returns the edge's share of a link, which has no account unless the plan lists the edge there.
func (q *quota) share(link unit.LinkID) *share {
	s := q.shares[link]
	if s == nil {
		s = &share{link: link, leaving: true}
		s.of, q.shares[link] = s, s
	}
	return s
}

func (q *quota) findAccount(id unit.StewardID) (int, bool) {
	return slices.BinarySearchFunc(q.accounts, id, func(a *account, id unit.StewardID) int { return cmp.Compare(a.Group.Steward, id) })
}

// account returns the account with this generation of a steward, or nil.
func (q *quota) account(g wire.Group) *account {
	if i, ok := q.findAccount(g.Steward); ok && q.accounts[i].Group == g {
		return q.accounts[i]
	}
	return nil
}

// openAccount returns the account with a steward, which it opens if need be.
func (q *quota) openAccount(steward unit.StewardID) *account {
	at, ok := q.findAccount(steward)
	if !ok {
		q.accounts = slices.Insert(q.accounts, at, &account{Contact: contact.New(q.plan, q.self, steward, q.state.With(steward).Leader)})
	}
	return q.accounts[at]
}

func (q *quota) wakeAccounts() {
	for _, a := range q.accounts {
		a.wake = 0
	}
}

// unchecked returns an account that has not checked in, or nil.
func (q *quota) unchecked() *account {
	if i := slices.IndexFunc(q.accounts, func(a *account) bool { return !a.checkedIn }); i >= 0 {
		return q.accounts[i]
	}
	return nil
}

// refusals lists the demand that the edge has lately refused on an account's links.
func (q *quota) refusals(a *account) (list []view.Refusal) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		if rate := s.refused.Sum(q.clock.Mono()); rate > 0 {
			list = append(list, view.Refusal{Link: s.link, Rate: rate})
		}
	}
	return list
}

// standbys lists the nodes that are next in line to lead this edge's stewards and lead none of them now.
// If there is none, it lists one leader.
func (q *quota) standbys() []unit.NodeID {
	var next []unit.NodeID
	for _, a := range q.accounts {
		id := a.Second(q.plan)
		if !slices.Contains(next, id) && !slices.ContainsFunc(q.accounts, func(other *account) bool { return other.Leader == id }) {
			next = append(next, id)
		}
	}
	if len(next) == 0 && len(q.accounts) > 0 {
		return []unit.NodeID{q.accounts[0].Leader}
	}
	return next
}

// leader returns a steward's leader, if this edge is in touch with it.
func (q *quota) leader(g wire.Group) (unit.NodeID, bool) {
	a := q.account(g)
	if a == nil || !a.checkedIn || a.Term == 0 || a.end.Tries() > 0 {
		return 0, false
	}
	return a.Leader, true
}

func (q *quota) members(g wire.Group) []unit.NodeID {
	if a := q.account(g); a != nil {
		return a.Members(q.plan)
	}
	return nil
}

func (q *quota) hearRedirect(m *wire.Redirect) {
	a := q.account(m.Group)
	if a == nil {
		return
	}
	if followed := a.Redirect(q.plan, m.Leader); followed {
		a.wake = 0
		a.end.Hurry(q.clock.Mono())
	}
}

func (q *quota) receive(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Statement:
		q.hearStatement(from, m)
	case *wire.Standing:
		q.hearStanding(from, m)
	case *wire.Register:
		q.hearRegister(from, m)
	case *wire.Redirect:
		q.hearRedirect(m)
	}
}

func (q *quota) head() unit.Mark { return q.state.Lineage.Head() }

// linkNamed returns the share of a link on the edge's paths, or nil.
func (q *quota) linkNamed(name string) *share {
	if id, ok := q.linkIDs[name]; ok {
		return q.shares[id]
	}
	return nil
}

// homeLeader names the edge's home, which it must have, and the node that is likely to lead that.
func (q *quota) homeLeader() (wire.Group, unit.NodeID) { return q.home.Group, q.home.Leader }

// awaitsHome reports whether the edge has a home that has yet to check the run in.
func (q *quota) awaitsHome() bool { return q.home != nil && !q.home.checkedIn }
