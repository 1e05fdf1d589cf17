package edge

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// quotaHolder is what the accounts need of the rest of the edge.
type quotaHolder interface {
	// These fill in a report.
	condition(a *account) *view.Condition
	linkStates(a *account) []wire.LinkState
	offer(a *account) *wire.Closing

	// These log what a statement says.
	hearLinkStates(states []wire.LinkState)
	rememberLeaders()
	bearWitness(all ...witness)

	// Every message to a steward says this.
	Witnessed(g wire.Group) wire.Witness

	// A check-in waits for these.
	lastExpiry() unit.Time
	caughtUpOnExpiry() bool
	holdsExpired(by unit.Time) bool
	loseTrust()
	settleIn()
	beginForfeit(now unit.Mono, a *account) unit.Mono
}

// quota is the edge's accounts with its stewards, and its share of each link. It checks in, asks for quota
// and hands it back. It never sees a reservation: admission tells it only how much of a share is in use.
type quota struct {
	edge      quotaHolder
	fencing   *fencing
	recoverer *recoverer
	recovery  *recovery.Machine

	self  unit.NodeID
	plan  *plan.Plan
	env   env.Env
	rand  *rand.Rand
	clock *clock.Clock
	log   *commitlog.Log
	pacer *work.Pacer

	accounts []*account // Sorted by steward.
	shares   map[unit.LinkID]*share
	unlogged witnesses
	logAt    unit.Mono // They need a frame from then on.
	reviews  reviews
	activity policy.Activity

	refills view.Refills
	moved   unit.Kbps
}

func (q *quota) share(link unit.LinkID) *share {
	s := q.shares[link]
	if s == nil {
		s = &share{link: link, leaving: true}
		s.of, q.shares[link] = s, s
	}
	return s
}

func (q *quota) findAccount(id unit.StewardID) (int, bool) {
	return slices.BinarySearchFunc(q.accounts, id, func(a *account, id unit.StewardID) int { return cmp.Compare(a.group.Steward, id) })
}

// account returns the account with this generation of a steward, or nil.
func (q *quota) account(g wire.Group) *account {
	if i, ok := q.findAccount(g.Steward); ok && q.accounts[i].group == g {
		return q.accounts[i]
	}
	return nil
}

// openAccount returns the account with a steward, which it opens if need be.
func (q *quota) openAccount(steward unit.StewardID) *account {
	at, ok := q.findAccount(steward)
	if !ok {
		q.accounts = slices.Insert(q.accounts, at, &account{})
		q.accounts[at].reset(q.plan, steward)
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
