package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A replica whose disk was rolled back has forgotten acks and votes that others still count on, and
// cannot tell. So after every start it first asks the other voters for their terms and logs, and
// then behaves as if it had voted in the highest term and held the best log.
//
// If they all answer, that covers the leader or candidate that holds its forgotten word. If one is
// silent, it may be that very one, and may yet complete a majority with members that have already
// answered. A second round prevents this: enough members to block every majority move past any term
// that the silent one can be in, save that, and only then answer.

const (
	askEvery       = 100 * time.Millisecond
	askAtLeast     = 500 * time.Millisecond // however long it has gone unanswered
	askAgainIn     = 10 * time.Millisecond  // at most, when a silent member shows that it is up
	moment         = 10 * time.Millisecond  // for a message from a member that is acting at this same time
	waitForLast    = 250 * time.Millisecond // before a second round, which costs the group an election
	waitForFounder = 2 * time.Second        // the same at a founding, where the last to start would also lose its id
)

// caveat is what a survey leaves behind: limits on what this replica may vote for, itself included.
type caveat struct {
	term unit.Term
	log  wire.EntryID
}

func (c *caveat) allows(term unit.Term, log wire.EntryID) bool {
	return term > c.term && compareLogs(log, c.log) >= 0
}

// survey is one round of questions.
type survey struct {
	nonce          uint64
	jump           unit.Term // zero in the first round
	began, heardAt unit.Mono
	askedAt, askAt unit.Mono
	live, gone     []wire.ReplicaID // who has answered
	down           []unit.NodeID    // have hung up, and not spoken since

	term    unit.Term
	log     wire.EntryID
	holders []wire.ReplicaID // of that log
	led     bool
	settled wire.Settled  // the most that any answer showed; this replica's roster may be as old as its disk
	pending []wire.Roster // in the best log
}

func (g *Group) beginSurvey(jump unit.Term) {
	now := g.host.now
	g.survey = &survey{nonce: g.host.Rand.Uint64(), jump: jump, began: now, heardAt: now, askAt: now, term: g.hard.Term, settled: g.settled()}
}

func (g *Group) answerSurvey(m *wire.RaftSurvey) {
	wasLeading := g.office != nil
	g.reachTerm(m.Jump)
	frame := g.rosterSaved
	if m.Jump != 0 {
		frame = max(frame, g.termSaved)
	}
	answer := &wire.RaftStanding{Route: g.route(m.Route.From), Nonce: m.Nonce, Term: g.hard.Term, Led: g.led(), Settled: g.settled()}
	if g.votes() { // or the others could wait for ever on a log whose holder cannot stand
		answer.Last, answer.Pending = g.log.last(), g.pendingRosters()
	}
	g.sendAfter(frame, answer)
	wasStanding := g.stood && !g.withdrawn && m.Jump == g.hard.Term && g.hard.Vote == 0
	if (wasLeading || wasStanding) && g.role == raft.StateFollower {
		g.campaign() // nothing was wrong with it, so it need not wait
	}
	if s := g.survey; s != nil && g.caveat == nil && s.jump == 0 && !s.answered(m.Route.From) {
		s.askAt = min(s.askAt, s.askedAt.Add(askAgainIn))
		s.down = slices.DeleteFunc(s.down, func(n unit.NodeID) bool { return n == m.Route.From.Node() })
	}
}

// surveyedDown takes the hint that a node's answer is not on its way. It ends only the wait for that
// answer: the member still counts as silent.
func (g *Group) surveyedDown(node unit.NodeID) {
	if s := g.survey; s != nil && !slices.Contains(s.down, node) && slices.Contains(g.Voters(), node) {
		s.down = append(s.down, node)
		g.judgeSurvey()
	}
}

// awaitsNobody tells whether every voter has answered or is down.
func (g *Group) awaitsNobody() bool {
	s := g.survey
	return !slices.ContainsFunc(g.roster.Voters, func(id wire.ReplicaID) bool {
		return id != g.id && !s.answered(id) && !slices.Contains(s.down, id.Node())
	})
}

func (g *Group) surveyed(m *wire.RaftStanding) {
	s := g.survey
	if s.answered(m.Route.From) || m.Term < s.jump || g.foundEmpty(m.Settled) {
		return
	}
	s.live = append(s.live, m.Route.From)
	s.term, s.led = max(s.term, m.Term), s.led || m.Led
	if compareLogs(m.Last, s.log) > 0 {
		s.log, s.pending, s.holders = m.Last, m.Pending, nil
	}
	if m.Last == s.log {
		s.holders = append(s.holders, m.Route.From)
	}
	g.learn(m.Settled)
}

func (g *Group) surveyedGone(m *wire.RaftNotice) {
	if s := g.survey; !s.answered(m.Route.From) && !g.foundEmpty(m.Settled) {
		s.gone = append(s.gone, m.Route.From)
		g.learn(m.Settled)
	}
}

func (g *Group) learn(known wire.Settled) {
	s := g.survey
	if s.heardAt = g.host.now; g.lastCall() > g.host.now {
		s.askAt = min(s.askAt, g.lastCall())
	}
	if known.Roster.Index > s.settled.Roster.Index {
		s.settled.Roster, s.askAt = known.Roster, g.host.now
	}
	if known.Entry.Index > s.settled.Entry.Index {
		s.settled.Entry = known.Entry
	}
	g.judgeSurvey()
}

// foundEmpty discards a founder that has never held an entry, if the group has committed some.
// It may only be late, but it looks just the same as a lost disk set up again from init's files.
func (g *Group) foundEmpty(known wire.Settled) bool {
	if g.caveat != nil || g.log.last().Index > foundingIndex || known.Entry.Index <= foundingIndex {
		return false
	}
	g.slot.discard("it is empty, and the group is already running", known)
	return true
}

func (s *survey) bestLog() wire.EntryID {
	if compareLogs(s.settled.Entry, s.log) > 0 {
		return s.settled.Entry
	}
	return s.log
}

func (s *survey) answered(id wire.ReplicaID) bool {
	return slices.Contains(s.live, id) || slices.Contains(s.gone, id)
}

// electorates lists the memberships under which this replica's forgotten word may count.
func (g *Group) electorates() []wire.Roster {
	s := g.survey
	pending := s.pending
	if compareLogs(g.log.last(), s.log) > 0 {
		pending = g.pendingRosters()
	}
	newest := s.settled.Roster
	if g.roster.Index > newest.Index {
		newest = g.roster
	}
	all := []wire.Roster{newest}
	for _, r := range pending {
		if r.Index > newest.Index {
			all = append(all, r)
		}
	}
	return all
}

// pursueSurvey asks those who have not answered.
func (g *Group) pursueSurvey() {
	g.judgeSurvey()
	s := g.survey
	if s == nil || g.host.now < s.askAt {
		return
	}
	s.askedAt = g.host.now
	s.askAt = g.host.now.Add(min(max(askEvery, g.since(s.began)/8), askAtLeast))
	if lastCall := g.lastCall(); g.host.now < lastCall {
		s.askAt = min(s.askAt, lastCall)
	}
	asked := []wire.ReplicaID{g.id}
	for _, r := range g.electorates() {
		for _, id := range r.Voters {
			if !s.answered(id) && !slices.Contains(asked, id) {
				asked = append(asked, id)
				if id.Node() == g.host.Self {
					s.gone = append(s.gone, id) // an earlier replica in this same slot
					continue
				}
				g.host.Env.Send(id.Node(), &wire.RaftSurvey{Route: g.route(id), Nonce: s.nonce, Roster: g.roster.Index, Jump: s.jump})
			}
		}
	}
}

// lastCall is when the survey stops waiting to hear from everyone.
func (g *Group) lastCall() unit.Mono {
	switch s := g.survey; {
	case g.caveat == nil && g.log.last().Index == foundingIndex:
		return s.began.Add(waitForFounder)
	case g.caveat == nil && !s.led && g.awaitsNobody():
		return s.heardAt
	case g.caveat == nil && !s.led:
		// An election is needed anyway. The wait is only for an answer that is on its way, since a
		// second round would upset the campaign of a member that has heard everyone.
		return s.heardAt.Add(turn)
	default:
		return s.began.Add(waitForLast)
	}
}

// judgeSurvey ends the round if it has heard enough.
func (g *Group) judgeSurvey() {
	s := g.survey
	allLive, allAnswered, enough := true, true, true
	for _, r := range g.electorates() {
		others, live, answered := without(r.Voters, g.id), 0, 0
		for _, id := range others {
			if slices.Contains(s.live, id) {
				live++
			}
			if s.answered(id) {
				answered++
			}
		}
		allLive = allLive && live == len(others)
		allAnswered = allAnswered && answered == len(others)
		// More than a minority shares a member with every majority. And once all have answered,
		// there is nothing more to learn, even if some had lost their data.
		enough = enough && (live > len(r.Voters)-majority(len(r.Voters)) || answered == len(others))
	}
	switch {
	case allLive, enough && s.jump != 0:
		g.endSurvey(&caveat{term: s.term, log: s.bestLog()})
	case !allAnswered && g.host.now < g.lastCall():
	case g.caveat != nil && (s.led || !g.awaitsLostLog()):
		g.endSurvey(g.caveat) // a new one is not worth an election
	case enough:
		// A candidate is at most one term ahead of a majority, so two is past it.
		g.beginSurvey(s.term + 2)
		g.survey.settled = s.settled
	case g.caveat != nil && g.since(s.began) > resurveyEvery:
		g.endSurvey(g.caveat) // the next one starts from fresh answers
	}
}

// awaitsLostLog tells whether the caveat names a log that nobody within reach has.
func (g *Group) awaitsLostLog() bool {
	return compareLogs(g.log.last(), g.caveat.log) < 0 && compareLogs(g.survey.bestLog(), g.caveat.log) < 0
}

func (g *Group) endSurvey(c *caveat) {
	s := g.survey
	g.survey, g.resurveyAt = nil, g.host.now.Add(resurveyEvery)
	if old := g.caveat; old != nil {
		// Nothing has been forgotten since the first survey, so a later one can only ease it.
		if compareLogs(c.log, old.log) < 0 {
			old.log = c.log
		}
		return
	}
	g.caveat = c
	g.reachTerm(c.term)
	g.awaitingDisk = false
	switch order := compareLogs(g.log.last(), s.log); {
	case s.led:
		g.heardLeader(true)
	case len(g.roster.Voters) == 1:
		g.electAt = g.host.now
	default:
		// Nobody leads, and only a holder of the best log can win. The first of them stands at once.
		// That is the last leader if it can be, since its edges are calling on it already.
		line := slices.Concat([]wire.ReplicaID{g.former}, without(g.roster.Voters, g.former))
		var wait time.Duration
		if g.former == 0 && g.log.last().Index > foundingIndex {
			wait = moment // it does not know who that is
		}
		g.awaitTurn(wait, line, func(id wire.ReplicaID) bool { return order <= 0 && slices.Contains(s.holders, id) })
	}
	g.answerEarly()
}
