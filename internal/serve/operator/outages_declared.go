package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// With an inventory, each link that is declared down at its steward gives its circuit an outage. The steward's word is the
// truth, and the Arbiter's leader copies it. So link-down still needs only the link's steward, and a copy that is late,
// lost or repeated does no harm. A steward that has lost its word takes it back from the copy.

const (
	// reroutePatience leaves a command the time to hear that its links are declared.
	reroutePatience = 2 * time.Second
	reroutePause    = 200 * time.Millisecond
	// declaredPoll is how soon the leader finds a declaration of which nobody could tell it.
	declaredPoll = 5 * time.Second
	// declaredAuthor is no name that a token can have.
	declaredAuthor = "(link-down)"
)

// rerouteDeclared has the Arbiter's leader look at some links that have just been declared.
func (s *Service) rerouteDeclared(ctx context.Context, names []string) *v1.SetLinkStateResponse {
	p := s.node.Plan()
	if !p.SettlesDetours() {
		return &v1.SetLinkStateResponse{}
	}
	ctx, cancel := context.WithTimeout(ctx, reroutePatience)
	defer cancel()
	err := s.tellDeclared(ctx, names)
	if !p.HasInventory() { // The paths have followed by themselves.
		return &v1.SetLinkStateResponse{}
	}
	for code := status.Code(err); (code == codes.Unavailable || code == codes.Aborted) && ctx.Err() == nil; {
		select { // An election or another change may be under way.
		case <-time.After(reroutePause):
			if again := s.tellDeclared(ctx, names); again == nil || ctx.Err() == nil {
				err, code = again, status.Code(again)
			}
		case <-ctx.Done():
		}
	}
	if err != nil {
		return &v1.SetLinkStateResponse{NotRerouted: status.Convert(err).Message()}
	}
	return &v1.SetLinkStateResponse{Rerouted: true}
}

func (s *Service) tellDeclared(ctx context.Context, names []string) error {
	leader, err := s.arbiter(ctx)
	if err == nil {
		_, err = s.askPatiently(ctx, leader.from, question{Topic: topicDeclared, Links: names})
	}
	return err
}

// followDeclared makes the outages of some links agree with their stewards.
func (s *Service) followDeclared(ctx context.Context, names []string, author string) error {
	if p := s.node.Plan(); p.KeepsDetours {
		return s.followProtections(context.WithoutCancel(ctx), p, linksNamed(p, names))
	}
	s.rerouting.Lock()
	defer s.rerouting.Unlock()
	p, seen, err := s.planInForce(ctx)
	if err != nil || !p.HasInventory() {
		return err
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		id, known := placement.LinkNamed(p, name)
		return !known || p.Links[id].Capacity == 0
	})
	orders, unread := s.readDeclarations(ctx, p, names)
	now, err := s.routingTime()
	if err != nil {
		return err
	}
	next, refused, err := placement.OrderOutages(p, orders, author, now)
	if err != nil {
		return reason.Refused.New(err.Error())
	}
	if next != p {
		err = s.commitRoutes(context.WithoutCancel(ctx), p, next, seen, author)
	}
	return cmp.Or(err, unread, errors.Join(refused...))
}

// readDeclarations asks the stewards' leaders, each of which shows by a commit that it still leads. It returns the orders for those that answer.
func (s *Service) readDeclarations(ctx context.Context, p *plan.Plan, names []string) (orders []placement.OutageOrder, failed error) {
	ctx, cancel := context.WithTimeout(ctx, reroutePatience) // Other outages wait meanwhile.
	defer cancel()
	parts, failed := splitBySteward(p, names)
	for _, part := range parts {
		h, err := s.orderLeader(ctx, question{Topic: topicLinkBasis, Steward: part.steward, Basis: basis{Links: part.links}})
		if failed = cmp.Or(failed, err); err != nil {
			continue
		}
		for _, l := range h.Basis.Links {
			orders = append(orders, placement.OutageOrder{Link: l.Name, End: !slices.Contains(h.Down, l.Name), Declared: l.DeclaredAt})
		}
	}
	return orders, failed
}

func declaredIn(p *plan.Plan) (links []string) {
	for _, o := range p.Outages {
		if o.Link != "" {
			links = append(links, o.Link)
		}
	}
	return links
}

// liftDeclarations declares up the links whose outages an operator ends, or the outages would come back.
func (s *Service) liftDeclarations(ctx context.Context, current, next *plan.Plan) error {
	left := declaredIn(next)
	parts, err := splitBySteward(current, slices.DeleteFunc(declaredIn(current), func(link string) bool { return slices.Contains(left, link) }))
	if err != nil {
		return err
	}
	return s.declare(ctx, parts, basis{}, false)
}

// WatchDeclarations runs until ctx ends. While this node leads the Arbiter, it looks for links whose stewards disagree with the outages,
// and for detours that are over.
func (s *Service) WatchDeclarations(ctx context.Context) {
	failures := retriedWork{s: s, what: "cannot reroute after a link-down or link-up"}
	settling := retriedWork{s: s, what: "cannot free the room that was kept for edges' detours"}
	var reread <-chan time.Time
	for each := time.Tick(declaredPoll); ; {
		select {
		case <-each:
		case <-s.rerouting.copied:
			if reread == nil {
				reread = time.After(hearingTime)
			}
			continue
		case <-reread:
			reread = nil
			settling.note(s.rereadCharges(ctx))
			continue
		case <-ctx.Done():
			return
		}
		p := s.node.Plan()
		if !p.SettlesDetours() || !s.sightOwn(plan.Arbiter).Leading {
			continue
		}
		if stewards := s.gather(ctx, p); p.KeepsDetours {
			failures.note(s.followProtections(ctx, p, unheardLinks(stewards)))
		} else if links := disagreeing(p, stewards); len(links) > 0 {
			failures.note(s.followDeclared(ctx, links, declaredAuthor))
		}
		if len(p.Detours) > 0 {
			settling.note(s.settleDetours(ctx, p))
		}
	}
}

func disagreeing(p *plan.Plan, stewards []heard) (links []string) {
	copied := declaredIn(p)
	for _, h := range stewards {
		if h.Books == nil {
			continue
		}
		for _, l := range h.Books.Links {
			if l.Link < unit.LinkID(len(p.Links)) && p.Links[l.Link].Capacity > 0 && l.Down != slices.Contains(copied, p.Links[l.Link].Name) {
				links = append(links, p.Links[l.Link].Name)
			}
		}
	}
	return links
}
