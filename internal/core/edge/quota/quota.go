// Package quota is an edge's accounts with its stewards. Only this package changes what a share has been granted, or has returned.
package quota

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
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// quotaHolder is what the accounts need to know of the reservations and the log.
type quotaHolder interface {
	// These fill in a report.
	Condition() *view.Condition
	LinkStates(of unit.StewardID) []wire.LinkState

	// This logs what a statement says.
	HearLinkStates(states []wire.LinkState)

	// A check-in waits for these.
	LastExpiry() unit.Time
	CaughtUpOnExpiry() bool
	HoldsExpired(by unit.Time) bool
	Forfeit(of unit.StewardID, at unit.Time, done func()) (begun bool)
	AskBackups()
	BackupsVouch(since unit.Mono, absent []unit.NodeID) bool
}

// Config is what the accounts work with.
type Config struct {
	Holder quotaHolder
	State  *record.State
	Save   func() // It logs the state.
	Self   unit.NodeID
	Plan   *plan.Plan
	Env    env.Env
	Rand   *rand.Rand
	Clock  *clock.Clock
	Log    *commitlog.Log
	Pacer  *work.Pacer
}

// New returns accounts that have no shares until a plan is adopted.
func New(c Config) *Accounts {
	q := &Accounts{
		edge: c.Holder, state: c.State, save: c.Save, self: c.Self, plan: c.Plan, env: c.Env, rand: c.Rand, clock: c.Clock, log: c.Log, pacer: c.Pacer,
		shares: map[unit.LinkID]*Share{}, linkIDs: map[string]unit.LinkID{}, displaced: displaced{known: map[*Share]*arrivals{}},
	}
	if home, ok := c.Plan.Home(c.Self); ok {
		q.home = q.openAccount(home)
	}
	return q
}

// Accounts is the edge's accounts with its stewards, and its share of each link. It checks in, asks for quota
// and hands it back. It never sees a reservation: admission tells it only how much of a share is in use.
type Accounts struct {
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
	hadForfeit bool       // This process has acted on one.
	accounts   []*account // Sorted by steward.
	shares     map[unit.LinkID]*Share
	sums       *usage.Table           // The shares' use is by these.
	linkIDs    map[string]unit.LinkID // These are the links of its paths.
	dropped    work.Queue[*Share]     // The plan no longer has these limits.
	closing    wire.Closing           // A closed run offers its slack on these terms.

	apart        bool // See restored.go.
	CoverChanged bool // Quota or use has changed since the books last looked whether all fits.

	unsorted bool // See BeginSorting.

	kept    keptAccounts
	logs    bool            // The log has the accounts,
	changed record.Accounts // and its next frame must have these parts.

	unlogged  record.Witnesses
	logAt     unit.Mono // They need a frame from then on.
	reviews   reviews
	outlook   outlook
	displaced displaced
	activity  policy.Activity

	refills view.Refills
	moved   unit.Kbps

	markedRefusals refusalMarks
}

// Share returns the edge's share of a link, which has no account unless the plan lists the edge there.
func (q *Accounts) Share(link unit.LinkID) *Share {
	s := q.shares[link]
	if s == nil {
		s = &Share{Link: link, Leaving: true}
		s.Of, q.shares[link] = s, s
	}
	return s
}

func (q *Accounts) findAccount(id unit.StewardID) (int, bool) {
	return slices.BinarySearchFunc(q.accounts, id, func(a *account, id unit.StewardID) int { return cmp.Compare(a.Group.Steward, id) })
}

// account returns the account with this generation of a steward, or nil.
func (q *Accounts) account(g wire.Group) *account {
	if i, ok := q.findAccount(g.Steward); ok && q.accounts[i].Group == g {
		return q.accounts[i]
	}
	return nil
}

// openAccount returns the account with a steward, which it opens if need be.
func (q *Accounts) openAccount(steward unit.StewardID) *account {
	at, ok := q.findAccount(steward)
	if !ok {
		q.accounts = slices.Insert(q.accounts, at, &account{Contact: contact.New(q.plan, q.self, steward, q.state.With(steward).Leader)})
	}
	return q.accounts[at]
}

// Wake has the next Flush serve every account.
func (q *Accounts) Wake() {
	for _, a := range q.accounts {
		a.wake = 0
	}
}

// unchecked returns an account that has not checked in, or nil.
func (q *Accounts) unchecked() *account {
	if i := slices.IndexFunc(q.accounts, func(a *account) bool { return !a.checkedIn }); i >= 0 {
		return q.accounts[i]
	}
	return nil
}

// refusals lists the demand that the edge has lately refused on an account's links.
func (q *Accounts) refusals(a *account) (list []view.Refusal) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		q.pacer.Spend(work.Cost(s.Refused.Len()/8) * work.Glance)
		if rate := s.Refused.Sum(q.clock.Mono()); rate > 0 {
			list = append(list, view.Refusal{Link: s.Link, Rate: rate})
		}
	}
	return list
}

// NextLeaders lists the nodes that are next in line to lead this edge's stewards and lead none of them now.
// If there is none, it lists one leader.
func (q *Accounts) NextLeaders() []unit.NodeID {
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

// Leader returns a steward's leader, if this edge is in touch with it.
func (q *Accounts) Leader(g wire.Group) (unit.NodeID, bool) {
	a := q.account(g)
	if a == nil || !a.checkedIn || a.Term == 0 || a.end.Tries() > 0 {
		return 0, false
	}
	return a.Leader, true
}

func (q *Accounts) Members(g wire.Group) []unit.NodeID {
	if a := q.account(g); a != nil {
		return a.Members(q.plan)
	}
	return nil
}

func (q *Accounts) hearRedirect(m *wire.Redirect) {
	a := q.account(m.Group)
	if a == nil {
		return
	}
	if followed := a.Redirect(q.plan, m.Leader); followed {
		a.wake = 0
		a.end.Hurry(q.clock.Mono())
	}
}

func (q *Accounts) Receive(from unit.NodeID, m wire.Message) {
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

func (q *Accounts) head() unit.Mark { return q.state.Lineage.Head() }

// LinkNamed returns the share of a link on the edge's paths, or nil.
func (q *Accounts) LinkNamed(name string) *Share {
	if id, ok := q.linkIDs[name]; ok {
		return q.shares[id]
	}
	return nil
}

// HomeLeader names the edge's home, which it must have, and the node that is likely to lead that.
func (q *Accounts) HomeLeader() (wire.Group, unit.NodeID) { return q.home.Group, q.home.Leader }

// AwaitsHome reports whether the edge has a home that has yet to check the run in.
func (q *Accounts) AwaitsHome() bool { return q.home != nil && !q.home.checkedIn }
