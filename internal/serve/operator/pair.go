package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file is about edges with a standby. In a question about an edge's reservations, its id means whichever half leads.

func (s *Service) askHalf(ctx context.Context, half unit.NodeID) heard {
	r, err := s.askWithin(ctx, askTimeout, half, question{Topic: topicEdge})
	return heard{half, r, err}
}

// askLeadingHalf asks how an edge is. Unless its standby says that it leads, the word is its own node's. Any other node speaks for itself.
func (s *Service) askLeadingHalf(ctx context.Context, p *plan.Plan, id unit.NodeID) heard {
	ask := func(half unit.NodeID) heard { return s.askHalf(ctx, half) }
	if p.Nodes[id].Standby == nil {
		return ask(id)
	}
	halves := p.Halves(id)
	words := make(chan heard, len(halves))
	for _, half := range halves {
		go func() { words <- ask(half) }()
	}
	var own heard
	for range halves {
		switch word := <-words; {
		case word.leadsPair():
			return word
		case word.from == id:
			own = word
		}
	}
	return own
}

func (h *heard) leadsPair() bool { return h.err == nil && h.Edge.Pair != nil && h.Edge.Pair.Leads }

// takesOver reports whether a half follows nobody, and waits for no other machine's log.
func (h *heard) takesOver() bool {
	return h.err == nil && h.Edge.Pair != nil && !h.Edge.StandsBy() && len(h.Edge.Awaited) == 0
}

// findLeadingHalf is findNode for an order that only the leader of a pair can carry out.
func (s *Service) findLeadingHalf(ctx context.Context, p *plan.Plan, name string) (unit.NodeID, error) {
	id, err := findNode(p, name)
	if err != nil || p.Nodes[id].Standby == nil {
		return id, err
	}
	return s.askLeadingHalf(ctx, p, id).from, nil
}

// leadersWords has the half that leads or takes over speak for its edge, and one that stands by speak only as a standby.
func leadersWords(p *plan.Plan, all map[unit.NodeID]heard, edges []standing) map[unit.NodeID]heard {
	words := maps.Clone(all)
	maps.DeleteFunc(words, func(id unit.NodeID, h heard) bool {
		return p.Nodes[id].Standby != nil && h.err == nil && !h.leadsPair() && (h.Edge.StandsBy() || !edges[id].isUnclear())
	})
	for id, h := range all {
		own, spoke := words[p.EdgeOf(id)]
		leads := h.leadsPair() && (!spoke || !own.leadsPair() || h.Edge.Run > own.Edge.Run)
		if leads || own.err != nil && h.takesOver() {
			words[p.EdgeOf(id)] = h
		}
	}
	return words
}

// doubtLeaders overrules the stewards, which take seconds to notice that a leader has gone.
func doubtLeaders(p *plan.Plan, words map[unit.NodeID]heard, edges []standing) {
	for id, h := range words {
		_, isHalf := p.Partner(id)
		if e := &edges[p.EdgeOf(id)]; isHalf && e.OnStandby == p.Nodes[id].IsStandby() {
			e.unled = !h.leadsPair()
		}
	}
}

// vouchForStandbys spares a look the question to each standby whose edge has told its stewards that the two are paired.
func vouchForStandbys(p *plan.Plan, edges []standing) {
	for i := range p.Nodes {
		if id := unit.NodeID(i); p.Nodes[id].IsStandby() {
			e := &edges[p.EdgeOf(id)]
			edges[id].standby = true
			edges[id].vouchedFor = p.WantsPair(id) && e.saysPaired(p) && !e.isUnclear() && !e.isFenced() && len(p.Nodes) > smallFleet
		}
	}
}

// saysPaired is false for an edge whose last word may be from before it was given its standby.
func (s *standing) saysPaired(p *plan.Plan) bool {
	return !s.silent && !s.unled && s.closed == 0 && !s.Unpaired && !p.Rank().After(s.Plan)
}

// namePair returns nil for a node without a partner.
func namePair(p *plan.Plan, id unit.NodeID) *v1.Pair {
	if _, has := p.Partner(id); !has {
		return nil
	}
	halves := p.Halves(id)
	return &v1.Pair{Edge: p.Nodes[halves[0]].Name, Standby: p.Nodes[halves[1]].Name}
}

// describePair takes either half's own view.
func describePair(p *plan.Plan, e *view.Edge) *v1.Pair {
	out := namePair(p, e.Node)
	if out == nil || e.Pair == nil {
		return out
	}
	out.Paired, out.WhyUnpaired = e.Pair.Paired, e.Pair.Why
	switch other, _ := p.Partner(e.Node); {
	case e.Pair.Leads:
		out.Leader = p.Nodes[e.Node].Name
	case e.StandsBy():
		out.Leader = p.Nodes[other].Name
	}
	return out
}

// describePair prefers the leader's own word to what the stewards last heard.
func (s *standing) describePair(p *plan.Plan, id unit.NodeID) *v1.Pair {
	if p.Nodes[id].Standby == nil {
		return nil
	}
	if s.leader != nil {
		return describePair(p, s.leader)
	}
	out := namePair(p, id)
	switch out.Paired = s.saysPaired(p); {
	case s.silent || s.unled || s.closed == s.accounts:
	case s.OnStandby:
		out.Leader = out.Standby
	default:
		out.Leader = out.Edge
	}
	return out
}

var lostPair = edgeProblem{
	has:  is(v1.Health_HEALTH_UNPAIRED),
	text: "These edges are not paired with their standbys", cost: "Each runs on one machine, and would stop with it.", page: lostStandbyPage,
	remedy: func(names []string) string {
		return fmt.Sprintf("Power up or reconnect the half that does not lead, and the two pair by themselves. 'headroom status %s' says what is lacking.", target(names, "EDGE"))
	},
}

// giveUpHalf carries out the part of an order that names the node's other half, and returns the backups that are left.
func giveUpHalf(c Core, self unit.NodeID, q question) (backups []unit.NodeID, given bool, _ error) {
	other, has := c.Plan().Partner(self)
	if !has || !slices.Contains(q.Backups, other) {
		return q.Backups, false, nil
	}
	shown := q.Basis.NewestRun
	if q.Basis.Disk == nil {
		shown = newestRun(c)
	}
	if err := c.GiveUpHalf(shown); err != nil {
		return nil, false, reason.Refused.New(err.Error())
	}
	return slices.DeleteFunc(slices.Clone(q.Backups), func(id unit.NodeID) bool { return id == other }), true, nil
}

// newestRun is zero for a node without a partner.
func newestRun(c Core) unit.RunNumber {
	if pair := c.Edge().Pair; pair != nil {
		return pair.Newest
	}
	return 0
}
