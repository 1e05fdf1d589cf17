package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A replica whose disk was put back has forgotten acks and votes that others still count on, and it
// cannot tell. So unless its log is proven, it first probes the other voters for their terms and
// logs. From then on it behaves as if it had voted in the highest term and held the best log.
//
// The invariant is that this vote floor covers every forgotten word that can still count. If all the
// voters answer, the leader or candidate that holds such a word is among them. If one is silent, it
// may be that very one, and may yet complete a majority with members that have already answered.
// A second round prevents this: enough members to block every majority move past any term that the
// silent one can be in, save that, and only then answer.

const (
	askEvery       = 100 * time.Millisecond // A silent member is asked this often at first,
	askAtLeast     = 500 * time.Millisecond // and never less often than this.
	askAgainIn     = 10 * time.Millisecond  // It is asked this soon when it shows that it is up.
	waitForLast    = 250 * time.Millisecond // A second round costs an election, so the first waits this long.
	waitForFounder = 2 * time.Second        // At a founding it waits longer, since a late founder also loses its id.
	reprobeEvery   = time.Second            // A follower with no leader probes again this often.
)

// VoteFloor limits what a replica may vote for, itself included. The zero floor allows everything.
type VoteFloor struct {
	Term unit.Term    `pb:"1"`
	Log  wire.EntryID `pb:"2"`
}

func (f VoteFloor) allows(term unit.Term, log wire.EntryID) bool {
	return term > f.Term && compareLogs(log, f.Log) >= 0
}

// probe is one round of questions. A Recovering replica's probe sets its vote floor. A follower's
// only finds out whether it has been removed, or whether its floor names a log that has been lost.
type probe struct {
	g              *Group
	nonce          uint64
	jump           unit.Term // Zero in the first round.
	bar            unit.Term // Zero unless the replica is the only voter.
	began, heardAt unit.Mono
	asked          bool
	claimFrame     frameCount // An intact replica asks only once this frame is saved.
	askedAt, askAt unit.Mono

	live, gone []wire.ReplicaID        // These have answered, with their data or without.
	aside      []wire.ReplicaID        // These have answered that they are set aside, which an operator may change.
	recovered  []wire.ReplicaID        // These of the live ones were not recovering themselves.
	down       []unit.NodeID           // These have hung up, and not spoken since.
	cleared    map[wire.ReplicaID]bool // These speak for a moved replica. Each is true unless it was moved too.
	outside    outsideWitnesses
	canvass    canvass
	barred     bool // Every node has taken the bar, and is being canvassed again.
	witnesses  witnesses

	term    unit.Term
	log     wire.EntryID
	holders []wire.ReplicaID // These hold that log.
	pending []wire.Roster    // That log leads through these rosters.
	led     bool
	settled wire.Settled // This is the most that any answer showed. The replica's own roster may be as old as its disk.
}

func newProbe(g *Group, jump unit.Term) *probe {
	now := g.host.now
	p := &probe{g: g, nonce: g.host.Rand.Uint64(), jump: jump, began: now, heardAt: now, askAt: now, term: g.Term(), settled: g.slot.testify(g.settled()), canvass: canvass{}}
	p.cleared = map[wire.ReplicaID]bool{}
	if g.state == Recovering && jump == 0 {
		p.outside = newOutsideWitnesses(g.host, g.roster.Voters)
	}
	if jump == 0 {
		p.bar = g.barAbove(g.Term())
		p.term = max(p.term, p.bar)
	}
	if p.bar != 0 {
		g.bound = false // No other member could contradict a clone, so every node must take the bar.
	}
	return p
}

func (p *probe) postpone(d time.Duration) {
	p.began = p.began.Add(d)
	p.heardAt, p.askAt = p.began, p.began
}

// answerProbe answers once the prober's incarnation, and any jump of the term, are saved.
func (g *Group) answerProbe(m *wire.RaftProbe) {
	if g.aside() {
		g.answerFromAside(m)
		return
	}
	if !m.Recovering && g.slot.stalled() {
		return // It can save no term to campaign in, so an answer would keep a follower's vote floor at a log that can never win.
	}
	wasLeading := g.state == Leading
	if wasLeading && m.Recovering {
		g.leadership.restarted(m.Route.From)
	}
	g.reachTerm(m.Jump)
	frame := max(g.store.rosterFrame, g.store.recoveryFrame)
	if m.Jump != 0 {
		frame = max(frame, g.store.termFrame)
	}
	reply := &wire.RaftProbeReply{
		Route: g.route(m.Route.From), Incarnation: g.incarnation(), Known: g.store.recovery.Incarnations, Cofounder: g.foundedWith(m),
		Nonce: m.Nonce, Term: g.Term(), Led: g.election.led(), Recovered: g.state != Recovering && !g.shirks(m), Settled: g.slot.testify(g.settled()),
	}
	reply.DistrustedIn = g.host.plan.Distrusts(m.Route.From.Node())
	if g.votes() { // Otherwise the others could wait for ever on a log whose holder cannot campaign.
		reply.Last, reply.Pending = g.store.log.last(), g.pendingRosters()
	}
	g.store.sendAfter(frame, reply)
	wasCampaigning := g.election.campaigning() && m.Jump == g.Term() && g.store.hard.Vote == 0
	if (wasLeading || wasCampaigning) && g.role == raft.StateFollower {
		g.election.campaign() // Nothing was wrong with this replica, so it need not wait.
	}
	if g.state == Recovering {
		g.probe.cameUp(m.Route.From)
		g.probe.askForRoster(m)
	}
}

// cameUp takes the hint that a member can now be reached.
func (p *probe) cameUp(id wire.ReplicaID) {
	if p.asked && p.jump == 0 && !p.answered(id) {
		p.askAt = min(p.askAt, p.askedAt.Add(askAgainIn))
		p.down = slices.DeleteFunc(p.down, func(n unit.NodeID) bool { return n == id.Node() })
	}
}

// askForRoster canvasses a prober that has a later roster. It may be the only one within reach, and no voter of the old one.
func (p *probe) askForRoster(m *wire.RaftProbe) {
	if g, node := p.g, m.Route.From.Node(); m.Roster > p.electorates()[0].Index {
		g.host.Env.Send(node, &wire.RaftCanvass{Route: g.route(anyReplicaOn(node))})
	}
}

// hungUp takes the hint that a node's answer is not on its way. It ends only the wait for that
// answer: the member still counts as silent.
func (p *probe) hungUp(node unit.NodeID) {
	if !slices.Contains(p.down, node) && slices.Contains(p.g.Voters(), node) {
		p.down = append(p.down, node)
		p.judge()
	}
}

// answered counts a voter on a retired node as gone. It can never say so, and the canvass finds whoever has taken its place.
func (p *probe) answered(id wire.ReplicaID) bool {
	return slices.Contains(p.live, id) || slices.Contains(p.gone, id) || slices.Contains(p.aside, id) || p.g.host.node(id.Node()).State == plan.Retired
}

// discount forgets that a member has answered, so that its later incarnation is asked.
func (p *probe) discount(id wire.ReplicaID) {
	p.live, p.recovered = without(p.live, id), without(p.recovered, id)
}

func (p *probe) replied(m *wire.RaftProbeReply) {
	from := m.Route.From
	if !m.Aside {
		p.aside = without(p.aside, from)
	}
	if p.answered(from) {
		return
	}
	p.weigh(m)
	switch {
	case p.acquitted():
		p.g.acquit(unproven)
	case p.besideSoundPartner():
		p.g.acquit(contradicted)
	case m.Aside:
		p.aside = append(p.aside, from)
		p.learn(m.Settled)
	case m.Term < p.jump:
	case p.suspectsLoss(m.Settled, !m.Cofounder):
		p.g.foundEmpty(m.Settled, !m.Cofounder)
	case p.g.aside() && !m.Led: // It is asked again until it has a leader.
	default:
		p.count(m)
	}
}

// count takes the answer of a member that has its data.
func (p *probe) count(m *wire.RaftProbeReply) {
	from := m.Route.From
	p.live = append(p.live, from)
	if m.Recovered {
		p.recovered = append(p.recovered, from)
	}
	p.outside.memberReplied(from.Node(), m.Recovered)
	p.term, p.led = max(p.term, m.Term), p.led || m.Led
	if compareLogs(m.Last, p.log) > 0 {
		p.log, p.pending, p.holders = m.Last, m.Pending, nil
	}
	if m.Last == p.log {
		p.holders = append(p.holders, from)
	}
	p.learn(m.Settled)
}

// repliedGone takes an answer from a node that has no such replica.
func (p *probe) repliedGone(m *wire.RaftGone) {
	from, wasMember := m.Route.From, m.Settled.Roster.Index != 0
	p.aside = without(p.aside, from)
	switch {
	case p.answered(from):
	case p.suspectsLoss(m.Settled, wasMember):
		p.g.foundEmpty(m.Settled, wasMember)
	default:
		p.gone = append(p.gone, from)
		p.outside.replied(from.Node())
		p.learn(m.Settled)
	}
}

// testified takes a node's answer to the canvass. What it knows to be committed holds even if the answer is to an earlier round.
func (p *probe) testified(m *wire.RaftTestimony) {
	if p.suspectsLoss(m.Settled, false) {
		p.g.foundEmpty(m.Settled, false)
		return
	}
	if m.Nonce == p.nonce && p.outbid(m.Bar) {
		p.g.doubtDisk()
		p.g.reachTerm(m.Bar.Term)
		p.g.probe = newProbe(p.g, 0)
		return
	}
	if m.Nonce == p.nonce {
		p.outside.replied(m.Route.From.Node())
		p.canvass.replied(p.g.host, m)
		p.witnessReplied(m)
	}
	p.learn(m.Settled)
}

func (p *probe) learn(known wire.Settled) {
	now := p.g.host.now
	p.heardAt = now
	if p.lastCall() > now {
		p.askAt = min(p.askAt, p.lastCall())
	}
	if known.Roster.Index > p.settled.Roster.Index {
		p.settled.Roster, p.askAt = known.Roster, now
	}
	if compareLogs(known.Entry, p.settled.Entry) > 0 {
		p.settled.Entry = known.Entry
		p.g.store.hearOf(known.Entry)
	}
	p.judge()
}

// floor is the vote floor that the answers so far call for. An edge's entry shows a term too.
func (p *probe) floor() VoteFloor {
	return VoteFloor{Term: max(p.term, p.settled.Entry.Term), Log: later(p.log, p.settled.Entry)}
}

// electorates lists the memberships under which this replica's forgotten word may count.
func (p *probe) electorates() []wire.Roster {
	pending := p.pending
	if compareLogs(p.g.store.log.last(), p.log) > 0 {
		pending = p.g.pendingRosters()
	}
	newest := p.settled.Roster
	if p.g.roster.Index > newest.Index {
		newest = p.g.roster
	}
	all := []wire.Roster{newest}
	for _, r := range pending {
		if r.Index > newest.Index {
			all = append(all, r)
		}
	}
	return all
}

// unanswered lists the voters and other nodes that have yet to answer.
func (p *probe) unanswered() (ids []wire.ReplicaID) {
	for _, r := range p.electorates() {
		for _, id := range r.Voters {
			if id != p.g.id && !p.answered(id) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	for _, node := range slices.Concat(p.outside.awaited(), p.uncanvassed(), p.awaitedWitnesses()) {
		ids = append(ids, anyReplicaOn(node))
	}
	return ids
}

// pursue asks those who have not answered.
func (p *probe) pursue() {
	g, now := p.g, p.g.host.now
	if g.state == Recovering && g.intact() && !p.asked && now >= p.began {
		// No power loss may make it forget an incarnation or a bar that others have heard, or a higher one would not show a twin.
		g.reachTerm(p.bar)
		p.claimFrame = cmp.Or(p.claimFrame, g.store.latestFrame())
		if p.postpone(0); !g.store.saved(p.claimFrame) {
			p.askAt = unit.Never
			return
		}
	}
	if now >= p.began {
		p.judge()
	}
	p = g.probe
	if p == nil || g.state == Discarded || now < p.askAt { // The round may have ended, or given way to a second.
		return
	}
	g.reachTerm(p.bar) // Nodes keep their promises even if this probe never ends.
	p.asked, p.askedAt = true, now
	p.askAt = now.Add(min(max(askEvery, g.since(p.began)/8), askAtLeast))
	if lastCall := p.lastCall(); now < lastCall {
		p.askAt = min(p.askAt, lastCall)
	}
	if h := g.host; p.awaitsSource() {
		h.Env.Send(h.source.node, &wire.Ping{Plan: h.plan.Rank()})
	}
	for _, id := range slices.Concat(p.unanswered(), p.aside) {
		switch node := id.Node(); {
		case node == g.host.Self:
			p.gone = append(p.gone, id) // It was an earlier replica in this same slot.
		case id == anyReplicaOn(node):
			g.host.Env.Send(node, &wire.RaftCanvass{Route: g.route(id), Nonce: p.nonce, Bar: wire.Bar{Term: p.bar, For: g.incarnation()}})
		default:
			g.host.Env.Send(node, &wire.RaftProbe{
				Route: g.route(id), Incarnation: g.incarnation(), Nonce: p.nonce, Roster: g.roster.Index, Jump: p.jump, Recovering: g.state == Recovering,
			})
		}
	}
}
