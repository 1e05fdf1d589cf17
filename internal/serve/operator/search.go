package operator

import (
	"context"
	"slices"
	"time"

	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	waveSize = 8
	// A search asks at most so many nodes beside the steward machines, since each that answers costs a connection.
	mostSought = 512
	// A search turns to no further node after this long.
	searchTime = 2 * time.Second
)

// search finds the leaders of some stewards, and puts a question to each. It asks ever wider circles what they know of
// all those stewards and follows their hints, so a known leader costs one question, and any node but a member at most one.
// See journal/bounded-status.md.
type search struct {
	*canvass
	forLeader question
	words     map[unit.NodeID]heard // What each node that has had its time said of itself.

	leaders map[unit.StewardID]heard
	missing []unit.StewardID
	tried   map[claim]bool
	claims  chan claimed
	claimed int // So many of those are under way.
}

// claim is the belief that a node leads a steward.
type claim struct {
	steward unit.StewardID
	node    unit.NodeID
}

type claimed struct {
	steward unit.StewardID
	heard
}

// newSearch takes a plan that may be newer than this node's.
func (s *Service) newSearch(p *plan.Plan, stewards []unit.StewardID, forLeader question) *search {
	budget := mostSought
	switch {
	case s.leavesToMachines(p): // None has answered it.
		budget = smallFleet / 2
	case p.HasStewardMachines():
		budget += len(p.Hosts())
	}
	return &search{
		canvass: s.newCanvass(p, question{Topic: topicNode, Stewards: stewards}, budget), forLeader: forLeader, words: map[unit.NodeID]heard{},
		leaders: map[unit.StewardID]heard{}, missing: slices.Clone(stewards), tried: map[claim]bool{}, claims: make(chan claimed),
	}
}

// run returns once every leader has answered, or nobody is left to ask. Questions may stay open until ctx ends.
func (f *search) run(ctx context.Context) {
	for _, id := range f.missing {
		if last, ok := f.s.leaders.Load(id); ok {
			f.try(ctx, claim{id, last.(unit.NodeID)})
		}
	}
	waves, ends := f.waves(), time.Now().Add(searchTime)
	impatient := time.NewTicker(waveDelay)
	defer impatient.Stop()
	for lookedAgain := false; len(f.missing) > 0 && ctx.Err() == nil; {
		if time.Now().After(ends) {
			waves, f.queue = nil, nil
		}
		switch outcome := f.step(ctx, impatient.C); {
		case outcome == progressed:
		case len(waves) > 0:
			f.queue, waves = append(f.queue, waves[0]()...), waves[1:]
		case outcome != exhausted:
		case lookedAgain:
			return
		default:
			lookedAgain = true
			f.lookAgain(ctx)
		}
	}
}

// lookAgain tries the members that have answered once more, since the lead may have passed from one to another meanwhile.
func (f *search) lookAgain(ctx context.Context) {
	clear(f.tried)
	for node, h := range f.words {
		for _, seen := range h.Sightings {
			if seen.Replica != nil && slices.Contains(f.missing, seen.Steward) {
				f.try(ctx, claim{seen.Steward, node})
			}
		}
	}
}

// waves lists the circles in which to look for the stewards that are still missing at each one's time.
func (f *search) waves() []func() []unit.NodeID {
	p := f.p
	ofEach := func(nodesOf func(unit.StewardID) []unit.NodeID) (nodes []unit.NodeID) {
		for _, id := range f.missing {
			nodes = append(nodes, nodesOf(id)...)
		}
		return nodes
	}
	return []func() []unit.NodeID{
		func() []unit.NodeID { return []unit.NodeID{f.s.node.Self()} },
		func() []unit.NodeID {
			return ofEach(func(id unit.StewardID) []unit.NodeID { return p.Stewards[id].Likely() })
		},
		// Members move, but the edges that share the steward's links keep up with them.
		func() []unit.NodeID {
			return ofEach(func(id unit.StewardID) []unit.NodeID {
				f.s.Pause()
				sharers := mixed(sharers(p, id))
				return slices.Concat(p.Stewards[id].Founders, sharers[:min(len(sharers), waveSize)])
			})
		},
		func() []unit.NodeID { return mixed(p.Hosts()) },
		func() []unit.NodeID { return mixed(possibleHosts(p)) },
	}
}

// possibleHosts has the edges too, until steward machines are known to have taken every steward over.
func possibleHosts(p *plan.Plan) []unit.NodeID {
	return slices.DeleteFunc(p.Unretired(), func(id unit.NodeID) bool { return p.MachinesOnly && !p.Nodes[id].StewardMachine })
}

type stepOutcome uint8

const (
	progressed stepOutcome = iota
	waited                 // Nothing has happened until the tick, or until the caller left.
	exhausted              // No question is open, and nobody is left to ask.
)

func (f *search) step(ctx context.Context, tick <-chan time.Time) stepOutcome {
	turns := f.turns()
	if turns == nil && f.open+f.claimed == 0 {
		return exhausted
	}
	select {
	case turns <- struct{}{}:
		f.askNext(ctx)
	case h := <-f.replies:
		f.hear(ctx, h)
	case c := <-f.claims:
		f.claimed--
		if c.err == nil && c.Leading && slices.Contains(f.missing, c.steward) {
			f.s.leaders.Store(c.steward, c.from)
			f.leaders[c.steward] = c.heard
			f.missing = slices.DeleteFunc(f.missing, func(id unit.StewardID) bool { return id == c.steward })
		}
	case <-tick:
		return waited
	case <-ctx.Done():
		return waited
	}
	return progressed
}

func (f *search) hear(ctx context.Context, h heard) {
	f.note(h)
	f.words[h.from] = h
	var hints []unit.NodeID
	for _, seen := range h.Sightings {
		switch {
		case !slices.Contains(f.missing, seen.Steward):
		case seen.Leading:
			f.try(ctx, claim{seen.Steward, h.from})
		default:
			hints = append(hints, seen.Hints...)
		}
	}
	if hints = slices.DeleteFunc(hints, func(id unit.NodeID) bool { return !f.mayAsk(id) }); len(hints) > 0 {
		f.queue = append(hints, f.queue...)
	}
}

func (f *search) try(ctx context.Context, c claim) {
	if f.tried[c] {
		return
	}
	f.tried[c] = true
	f.claimed++
	q := f.forLeader
	q.Steward = c.steward
	go func() {
		r, err := f.s.askWithin(ctx, askTimeout, c.node, q)
		deliver(ctx, f.claims, claimed{c.steward, heard{c.node, r, err}})
	}()
}

// hearOut gives some nodes their time to answer, in order, as far as the search can afford.
func (f *search) hearOut(ctx context.Context, nodes []unit.NodeID) {
	f.queue, f.patience = nodes, unheardTimeout
	ends := time.Now().Add(searchTime)
	for _, id := range nodes {
		for ctx.Err() == nil && (f.presence[id] == awaited || f.presence[id] == unasked && f.turns() != nil) {
			f.step(ctx, nil)
			if time.Now().After(ends) {
				f.queue = nil
			}
		}
	}
}

// leader is what a steward's leader answered, or else the failure to find one.
func (f *search) leader(id unit.StewardID) heard {
	if h, ok := f.leaders[id]; ok {
		return h
	}
	return heard{err: f.s.noLeader(f.p, id)}
}

// askLeader puts q to whichever node leads q.Steward of p.
func (s *Service) askLeader(ctx context.Context, p *plan.Plan, q question) (heard, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	f := s.newSearch(p, []unit.StewardID{q.Steward}, q)
	f.run(ctx)
	h := f.leader(q.Steward)
	return h, h.err
}

func (s *Service) noLeader(p *plan.Plan, id unit.StewardID) error {
	return reason.Unavailable.Errorf("steward %q has no leader that %q can reach", p.Stewards[id].Name, nodeName(p, s.node.Self()))
}

func errOutOfTime(unheard, of int) error {
	return reason.Unavailable.Errorf("time ran out before %d of the %d nodes had been heard out, so nothing is known of those", unheard, of)
}

func sharers(p *plan.Plan, steward unit.StewardID) []unit.NodeID {
	var nodes []unit.NodeID
	for i := range p.Links {
		if p.Links[i].Steward == steward {
			nodes = append(nodes, p.Links[i].Sharers...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// survey asks every node which plan it has and whether it leads the Arbiter.
func (s *Service) survey(ctx context.Context) ([]heard, error) {
	return s.askAll(ctx, question{Topic: topicLeader, Steward: plan.Arbiter})
}

func leaderAmong(all []heard) (heard, bool) {
	for _, h := range all {
		if h.err == nil && h.Leading {
			return h, true
		}
	}
	return heard{}, false
}

func (s *Service) searchForAll(p *plan.Plan) *search {
	stewards := make([]unit.StewardID, len(p.Stewards))
	for i := range stewards {
		stewards[i] = unit.StewardID(i)
	}
	return s.newSearch(p, stewards, question{Topic: topicBooks})
}

// books is what each steward's leader answered. Books is nil where none did.
func (f *search) books() []heard {
	all := make([]heard, len(f.p.Stewards))
	for i := range all {
		all[i] = f.leader(unit.StewardID(i))
	}
	return all
}

// gather fetches the books of every steward in p.
func (s *Service) gather(ctx context.Context, p *plan.Plan) []heard {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := s.searchForAll(p)
	f.run(ctx)
	return f.books()
}
