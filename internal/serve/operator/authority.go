package operator

import (
	"context"
	"slices"
	"time"

	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file says whose word counts. Once steward machines hold every steward, no edge is sent an operator's token, and
// none is believed about a steward or the plan. See journal/an-edges-key.md.

// WrongRole refuses a call whose token is valid, but not for that call.
func WrongRole(token plan.Token, need plan.Role) error {
	roles := need.String()
	if need != plan.RoleAdmin {
		roles += " or admin"
	}
	return reason.WrongRole.Errorf("token %q has the role %s, and this call needs the role %s", token.Name, token.Role, roles)
}

// author checks the token of an order, and returns the name under which the change is logged.
func (s *Service) author(q question) (string, error) {
	if q.Author != "" {
		return q.Author, nil
	}
	token := s.tokens(q.Token)
	switch {
	case q.Token == "" || !token.Role.Allows(plan.RoleOperate):
		return "", ErrNotAdmin
	case q.Topic != topicLinkState && q.Topic != topicDeclared && token.Role != plan.RoleAdmin: // Every other order can end reservations or overbook a link.
		return "", WrongRole(token, plan.RoleAdmin)
	}
	return token.Name, nil
}

// withholdToken returns a question as a node may see it. An edge gets a steward machine's word that the token was good.
func (s *Service) withholdToken(to unit.NodeID, q question) (_ question, err error) {
	p := s.node.Plan()
	switch {
	case q.Token == "" || p.HasAuthority(to):
		return q, nil
	case !p.HasAuthority(s.node.Self()):
		return q, s.errNoMachine(p)
	}
	q.Author, err = s.author(q)
	q.Token = ""
	return q, err
}

// heedQuestion drops an author that the sender has no right to vouch for, and a generation that it has no right to ask for.
func heedQuestion(p *plan.Plan, from unit.NodeID, q *question) {
	if !isMachine(p, from) {
		q.Author = ""
	}
	if q.Topic == topicLeader && !p.HasAuthority(from) {
		q.Rank = plan.Rank{}
	}
}

func isMachine(p *plan.Plan, id unit.NodeID) bool {
	return int(id) < len(p.Nodes) && p.Nodes[id].StewardMachine
}

// heedReply drops what only a steward's member can know, if the sender can be none.
func heedReply(p *plan.Plan, from unit.NodeID, r *reply) {
	if p.HasAuthority(from) {
		return
	}
	r.Leading, r.Replica, r.Books, r.Plan, r.Forfeits, r.Runs = false, nil, nil, nil, nil, nil
	for i, seen := range r.Sightings {
		r.Sightings[i] = sighting{Steward: seen.Steward, Hints: slices.DeleteFunc(seen.Hints, func(id unit.NodeID) bool { return !p.HasAuthority(id) })}
	}
}

// permitFenceEnd tells the members of an edge's stewards which fences the operator ends. One that misses this
// ignores the edge's order, until the command is given again.
func (s *Service) permitFenceEnd(ctx context.Context, edge string, fences []unit.IncarnationID) error {
	p := s.node.Plan()
	id, err := findNode(p, edge)
	if err != nil || !p.MachinesOnly || !p.HasAuthority(s.node.Self()) {
		return err
	}
	e, err := s.askEdge(ctx, id)
	if err != nil {
		return err
	}
	q := question{Topic: topicPermit, Edge: p.EdgeOf(id), Fences: fencesMeant(e, fences), Token: tokenOf(ctx)}
	var members []unit.NodeID
	for _, a := range e.Accounts {
		if int(a.Steward) < len(p.Stewards) {
			q.Stewards, members = append(q.Stewards, a.Steward), append(append(members, a.Leader), p.Stewards[a.Steward].Likely()...)
		}
	}
	slices.Sort(members)
	_, err = s.askEach(ctx, p, slices.DeleteFunc(slices.Compact(members), func(id unit.NodeID) bool { return !p.HasAuthority(id) }), q)
	return err
}

func (s *Service) takePermit(q question) {
	s.node.Do(func(c Core) {
		for _, id := range q.Stewards {
			if int(id) < len(c.Plan().Stewards) {
				c.PermitFenceEnd(id, q.Edge, q.Fences)
			}
		}
	})
}

const handOverPoll = 5 * time.Second

// WatchHandOver runs until ctx ends. In a network that began without steward machines, it takes the edges' authority
// away once the last steward has left them.
func (s *Service) WatchHandOver(ctx context.Context) {
	for each := time.Tick(handOverPoll); ; {
		select {
		case <-each:
		case <-ctx.Done():
			return
		}
		if p := s.node.Plan(); s.isHandedOver(ctx, p) {
			next := placement.Amend(p, func(next *plan.Plan) { next.MachinesOnly = true })
			if err := s.commit(ctx, question{Plan: next}, handOverAuthor); err == nil {
				s.logChange(handOverAuthor, "only steward machines speak for the cluster from now on")
			}
		}
	}
}

// handOverAuthor is no name that a token can have.
const handOverAuthor = "(the steward machines)"

// isHandedOver is true only on the machine that orders changes.
func (s *Service) isHandedOver(ctx context.Context, p *plan.Plan) bool {
	if p.MachinesOnly || !p.Nodes[s.node.Self()].StewardMachine || !p.HasStewardMachines() || !s.sightOwn(plan.Arbiter).Leading {
		return false
	}
	isEdge := func(id unit.NodeID) bool { return !isMachine(p, id) }
	return !slices.ContainsFunc(s.gather(ctx, p), func(h heard) bool {
		return h.err != nil || h.Books.Plan < p.Version || slices.ContainsFunc(slices.Concat(h.Books.Voters, h.Books.Learners), isEdge)
	})
}
