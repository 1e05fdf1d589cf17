package replica

import (
	"go.etcd.io/raft/v3"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A copy of a folder may be a planned move, an old backup, or a clone whose original runs on. So its replicas are set aside: they keep
// their data, and take no part. If a majority has a leader without one, it is discarded, and its node joins afresh. If not,
// its data may be the only way back, and it goes on when an operator vouches for it.
//
// The invariant is that nothing rests on such a replica without an operator's word, or a proof in second_move.go.
// The folder that it was copied from is set aside too, once it hears of the copy.

// moveLeap is what a move adds to a replica's incarnation. No number of mere restarts comes near it.
const moveLeap = 1 << 48

func (g *Group) aside() bool { return g.store.recovery.Suspicion == aside }

// Aside lists the stewards whose replicas here are set aside.
func (h *Host) Aside() (ids []unit.StewardID) {
	for _, g := range h.groups {
		if g.aside() {
			ids = append(ids, g.ID())
		}
	}
	return ids
}

// SetAside takes the news that this disk had gone back before the process started.
func (h *Host) SetAside(why string) {
	h.hosting.Came = h.Came()
	h.forgetAge()
	for _, s := range h.slots {
		switch {
		case s.dormant != nil && !s.founded:
			s.discard(why, settledIn(&s.dormant.snapshot))
		case s.holdsData() && !s.group.vouchedFor && !s.group.aside() && !s.group.contradicted():
			s.group.distrust()
			h.Env.Note("this replica's disk has gone back, so it takes no part for now", "steward", s.steward, "why", why)
		}
	}
}

// distrust stops a replica whose disk has gone back.
func (g *Group) distrust() {
	g.bound, g.store.recovery.Suspicion, g.store.recovery.Overwritten = false, aside, false
	if len(g.roster.Voters) <= 2 { // No others can have a leader without it, so it asks all who could know more.
		g.store.recovery.Suspicion = unproven
	}
	g.store.recoveryChanged()
	g.recoverAgain()
}

// recoverAgain begins another recovery probe, whatever the replica was doing.
func (g *Group) recoverAgain() {
	if g.role != raft.StateFollower {
		g.reachTerm(g.Term() + 1)
	}
	if g.state != Recovering {
		g.enter(Recovering)
	}
	g.probe, g.vouchedFor = newProbe(g, 0), false
}

// answerFromAside lets a prober go on as if this replica had lost its data.
func (g *Group) answerFromAside(m *wire.RaftProbe) {
	if r := &g.store.recovery; m.Recovering && r.Overwritten { // The prober may have gone back too, and will soon pass for sound.
		r.Overwritten = false
		g.store.recoveryChanged()
	}
	reply := &wire.RaftProbeReply{Route: g.route(m.Route.From), Incarnation: g.incarnation(), Nonce: m.Nonce, Settled: g.slot.testify(g.settled()), Aside: true}
	g.store.sendAfter(g.store.recoveryFrame, reply)
}

// judgeAside discards a replica that is set aside, once the others have shown that they can replace it.
func (p *probe) judgeAside() {
	switch g := p.g; {
	case p.tally().majority:
		g.slot.discard("it was set aside, and the group runs without it", p.settled)
	case p.neededToShrink():
		g.reachTerm(p.term + 1) // The next leader counts on no ack that this log may lack.
		g.acquit(unproven)
	case p.tally().allAnswered && g.since(p.heardAt) > waitForLast:
		p.live, p.recovered, p.gone = nil, nil, nil // They are asked again, since the members may have changed, or a twin may have answered.
	}
}

// noticeMove sets a replica aside that has been copied away from this disk. Otherwise the old machines
// of a cluster that was moved one by one would, if they were all started again, form a second group.
func (g *Group) noticeMove(latest wire.Incarnation) {
	if latest-g.incarnation() >= moveLeap/2 && !g.contradicted() {
		g.store.recovery.Suspicion, g.store.recovery.Overwritten = aside, false
		g.store.recoveryChanged()
	}
}
