// Package stewards is a node's role as a host of stewards: its replicas, the stewards that run on them, and its fitness to lead.
//
// The role shares the clock, the pacer, the plan and the verdict on the disk with the node's edge, if there is one. Neither calls
// the other. What this role must know of that edge comes to it as a value, in HearEdge.
package stewards

import (
	"math/rand/v2"
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/replica"
	"headroom/internal/core/steward"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Config is what the role is started with.
type Config struct {
	Self     unit.NodeID
	Plan     *plan.Plan
	Clock    *clock.Clock
	Pacer    *work.Pacer
	Trail    *trail.Trail // It is the role's Env.
	Disk     trail.Verdict
	Boot     disk.Boot
	Rand     *rand.Rand
	Features plan.Features

	FirstSecret proof.Secret
	Edge        EdgeNews                              // It is zero on a steward machine.
	MissedBy    func(unit.StewardID, unit.NodeID) int // It says how many of a steward's edges cannot reach a member.
}

// EdgeNews is all that the role knows of the edge on its node.
type EdgeNews struct {
	steward.OwnEdge
	Promises []Promise
	WentBack string // A witness has heard past the disk, for this reason. It is said once.
}

// Promise is the last that a steward is known to have made to the edge.
type Promise struct {
	Group wire.Group
	Last  wire.Witness
}

// Role is the replicas of one node, with their stewards.
type Role struct {
	*replica.Host
	site     *steward.Site
	trail    *trail.Trail
	saves    *saves
	promises []Promise
	duty     duty
	budget   budget

	inherited map[unit.StewardID]ledger.Inheritance // It lasts as the order to refound does, until the founding saves it.
}

// Open recovers the replicas in logs, and founds those that the plan orders.
func Open(c Config, logs map[disk.LogID]disk.Contents) (r *Role, err error) {
	r = &Role{trail: c.Trail, saves: &saves{Env: c.Trail}, duty: duty{openedAt: c.Clock.Mono()}, inherited: map[unit.StewardID]ledger.Inheritance{}}
	r.site = &steward.Site{Env: c.Trail, Clock: c.Clock, Pacer: c.Pacer, Rand: c.Rand, Plan: c.Plan, Self: c.Self, Features: c.Features}
	r.HearEdge(c.Edge)
	r.Host, err = replica.Open(replica.Config{
		Self: c.Self, Env: r.saves, Rand: c.Rand, Disk: c.Disk, Origin: replica.OriginOf(c.Disk, c.Plan.Nodes[c.Self].TrustDisk), Boot: c.Boot, FirstSecret: c.FirstSecret,
		Witnessed:  r.witnessed,
		FirstState: r.firstState,
		Remains:    ledger.Remains,
		StaysAlone: unwitnessed,
		MissedBy:   c.MissedBy,
		NewMachine: func(g *replica.Group) replica.Machine { return steward.New(r.site, g) },
	}, c.Plan, logs, c.Clock.Mono())
	return r, err
}

// On returns the steward that runs on a replica.
func On(g *replica.Group) *steward.Steward {
	return g.Machine().(*steward.Steward) //nolint:forcetypeassert // NewMachine makes nothing else
}

// HearEdge takes the edge's news, and keeps no part of it.
func (r *Role) HearEdge(news EdgeNews) {
	r.site.Edge, r.promises = news.OwnEdge, append(r.promises[:0], news.Promises...)
	if news.WentBack != "" {
		r.SetAside(news.WentBack)
	}
}

func (r *Role) witnessed(g wire.Group) wire.Witness {
	if i := slices.IndexFunc(r.promises, func(p Promise) bool { return p.Group == g }); i >= 0 {
		return r.promises[i].Last
	}
	return wire.Witness{}
}

func unwitnessed(g *replica.Group) bool { return On(g).Unwitnessed() }

// Unwitnessed reports whether some ledger may have gone back with the node's edge, unseen.
func (r *Role) Unwitnessed() bool { return slices.ContainsFunc(r.Groups(), unwitnessed) }

// SetPlan adopts a newer plan.
func (r *Role) SetPlan(p *plan.Plan) {
	r.site.Plan = p
	r.Host.SetPlan(p)
}

// Saved takes the news that more frames of a replica's log, or of the host's, are synced.
func (r *Role) Saved(log disk.LogID, frames int) {
	r.saves.saved(log, frames)
	if r.Host.Saved(log, frames); log.Kind == disk.Replica {
		r.believe(unit.StewardID(log.N))
	}
}

func (r *Role) believe(id unit.StewardID) {
	r.trail.Believe(disk.LogID{Kind: disk.Replica, N: uint32(id)}, r.Recovered(id))
}

// Flush does what is due, and returns when to call it again. It hands over each plan that has been ordered here.
func (r *Role) Flush(ordered func(*wire.Order)) unit.Mono {
	wake, raftWake, leading := unit.Never, r.Host.Flush(), false
	for _, g := range r.Groups() {
		r.believe(g.ID())
		s := On(g)
		wake, leading = min(wake, s.Flush()), leading || s.Leading()
		if order := s.Ordered(); order != nil {
			ordered(order)
		}
	}
	if leading {
		raftWake = r.Host.Flush()
	}
	if r.site.Pacer.Behind() {
		r.NoteBacklog()
	}
	return min(wake, raftWake, r.saves.watch(r.site.Clock.Mono()))
}
