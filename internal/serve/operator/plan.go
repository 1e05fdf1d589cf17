package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// planBasis names the Arbiter's leader, and how often it had confirmed the plan in force. A change moves the plan's
// version, and this moves when a command finds nothing to do, so that no abandoned proposal lands after either.
type planBasis struct {
	Generation unit.Generation `pb:"1"`
	Term       unit.Term       `pb:"2"`
	Settled    uint64          `pb:"3"`
}

// GetPlan implements AdminService.
func (s *Service) GetPlan(ctx context.Context, r *v1.GetPlanRequest) (*v1.GetPlanResponse, error) {
	var all []heard
	var source heard
	var err error
	if r.Survey {
		if all, err = s.survey(ctx); err != nil {
			return nil, err
		}
		source.from = s.newest(all)
	} else if source, err = s.sureArbiter(ctx); err != nil {
		return nil, err
	}
	p, err := s.planOf(ctx, source.from, source.Ordered)
	if err != nil {
		return nil, err
	}
	out := &v1.GetPlanResponse{Plan: codec.Marshal(p)}
	if !r.Survey {
		out.Basis = codec.Marshal(&source.Basis)
	}
	for _, h := range all {
		if h.err != nil {
			out.Unreachable = append(out.Unreachable, nodeName(p, h.from))
			continue
		}
		if h.Rank.After(p.Rank()) {
			out.Ahead, out.AheadVersion = append(out.Ahead, nodeName(p, h.from)), max(out.AheadVersion, uint32(h.Rank.Version))
		}
		if p.Rank().After(h.Rank) {
			out.Behind = append(out.Behind, nodeName(p, h.from))
		}
		if out.SupportedFeatures == 0 || uint32(h.Features) < out.SupportedFeatures {
			out.SupportedFeatures = uint32(h.Features)
		}
	}
	if r.Survey { // This node's own plan may lack some nodes.
		asked := func(id unit.NodeID) bool { return slices.ContainsFunc(all, func(h heard) bool { return h.from == id }) }
		out.Unreachable = append(out.Unreachable, nodeNames(p, slices.DeleteFunc(p.Unretired(), asked))...)
	}
	if r.Drained {
		s.describeBooks(ctx, p, out)
	}
	if out.Holders, err = s.encodedHolders(ctx, p, r.HoldersOf); err != nil {
		return nil, err
	}
	return out, nil
}

// SuggestAddresses implements AdminService.
func (s *Service) SuggestAddresses(_ context.Context, r *v1.SuggestAddressesRequest) (*v1.SuggestAddressesResponse, error) {
	p, peers, out := s.node.Plan(), map[unit.NodeID]string{}, &v1.SuggestAddressesResponse{}
	for _, id := range p.Unretired() {
		if address := r.Peers[p.Nodes[id].Name]; address != "" && address != p.Nodes[id].PeerAddr {
			peers[id] = address
			out.Moved++
		}
	}
	if out.Moved > 0 {
		s.node.SuggestAddresses(peers)
	}
	return out, nil
}

// arbiter finds the leader that orders plans. Its steward may have no links, and so no sharers
// to ask, once its founders are gone.
func (s *Service) arbiter(ctx context.Context) (heard, error) {
	h, err := s.askLeader(ctx, s.node.Plan(), question{Topic: topicLeader, Steward: plan.Arbiter})
	if err == nil {
		return h, nil
	}
	all, unsurveyed := s.survey(ctx)
	if unsurveyed != nil {
		return heard{}, unsurveyed
	}
	if leader, ok := leaderAmong(all); ok {
		s.leaders.Store(plan.Arbiter, leader.from)
		return leader, nil
	}
	return heard{}, reason.Unavailable.Errorf("%s, and every change to the cluster needs it", status.Convert(err).Message())
}

// sureArbiter is arbiter for a caller that must not take the word of a deposed leader.
func (s *Service) sureArbiter(ctx context.Context) (heard, error) {
	h, err := s.arbiter(ctx)
	if err == nil {
		h.reply, err = s.askPatiently(ctx, h.from, question{Topic: topicSure, Steward: plan.Arbiter})
	}
	return h, err
}

// newest picks the first node that has the newest plan. Operators who race to refound the
// Arbiter therefore meet at one node, which takes only one of their plans.
func (s *Service) newest(all []heard) unit.NodeID {
	p, best, rank := s.node.Plan(), s.node.Self(), plan.Rank{}
	for _, h := range all {
		if h.err == nil && p.HasAuthority(h.from) && h.Rank.After(rank) {
			best, rank = h.from, h.Rank
		}
	}
	return best
}

// planOf waits until a node's plan has at least a rank. A new leader has committed every change that
// its predecessor acknowledged, but adopts the last one only when it has saved it.
func (s *Service) planOf(ctx context.Context, node unit.NodeID, least plan.Rank) (*plan.Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	r, err := s.ask(ctx, node, question{Topic: topicPlan, Rank: least})
	return r.Plan, err
}

// awaitPlan waits for this node to adopt a plan. It gives up if the disk stalls, since another node then leads.
func (s *Service) awaitPlan(ctx context.Context, wanted func(*plan.Plan) bool) bool {
	await(ctx, func() (stalled bool) {
		s.node.Do(func(c Core) { stalled = c.Stalled() })
		return stalled || wanted(s.node.Plan())
	})
	return wanted(s.node.Plan())
}

var errOlderCommand = reason.InvalidRequest.Errorf("this headroom command is older than the cluster; use %s, which the edges run", view.Release)

// ProposePlan implements AdminService.
func (s *Service) ProposePlan(ctx context.Context, r *v1.ProposePlanRequest) (*v1.ProposePlanResponse, error) {
	own := s.node.Plan()
	change, err := s.readChange(r.Change, own)
	if err != nil {
		return nil, err
	}
	b, err := parseBasis(r.Basis)
	if err != nil {
		return nil, err
	}
	var to heard
	if change.To.Arbiter > own.Rank().Arbiter {
		all, err := s.survey(ctx)
		if err != nil {
			return nil, err
		}
		to.from = s.newest(all)
	} else if to, err = s.arbiter(ctx); err != nil {
		return nil, err
	}
	current, err := s.planOf(ctx, to.from, change.From)
	if err != nil {
		return nil, err
	}
	next, err := applyChange(current, change)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 4*changeTimeout)
	defer cancel()
	order := question{Topic: topicPropose, Plan: next, DiskLost: r.DiskLost, Basis: b, Token: tokenOf(ctx), AbandonedExports: r.AbandonedExports}
	if _, err := s.ask(ctx, to.from, order); err != nil {
		return nil, err
	}
	return &v1.ProposePlanResponse{}, nil
}

func (s *Service) readChange(encoded []byte, own *plan.Plan) (*wire.PlanChange, error) {
	change := new(wire.PlanChange)
	switch err := codec.Unmarshal(encoded, change); {
	case len(encoded) == 0:
		return nil, errOlderCommand // It has sent a whole plan.
	case err != nil:
		return nil, reason.InvalidRequest.Errorf("the change cannot be read: %v", err)
	case change.Head.Cluster != own.Cluster:
		return nil, reason.InvalidRequest.New("the plan is not one of this cluster's")
	}
	if err := plan.SupportedFeatures.Check(change.Head.Features); err != nil {
		return nil, reason.Refused.Errorf("edge %q cannot take this plan: %v", nodeName(own, s.node.Self()), err)
	}
	return change, nil
}

// applyChange returns the plan that a command wants, which is the current one if that is so already. The change names by their
// digests the plan that the command read and the one that it made. So a command that has missed some field changes nothing.
func applyChange(current *plan.Plan, c *wire.PlanChange) (*plan.Plan, error) {
	digest := func(p *plan.Plan) wire.Digest { return (&wire.NewPlan{Plan: p}).Digest() }
	if current.Rank() != c.From {
		made := *current
		made.CompleteFrom(&c.Head)
		if digest(&made) != c.After {
			return nil, cameFirst(current)
		}
		return &made, nil
	}
	if digest(current) != c.Before {
		return nil, reason.Conflict.New("the change was made from another plan than the one in force, or from only a part of it")
	}
	next, err := current.Apply(&c.Change, 0)
	switch {
	case err != nil:
		return nil, reason.InvalidRequest.New(err.Error())
	case digest(next) != c.After:
		return nil, reason.InvalidRequest.New("the change does not give the plan that it names")
	}
	return next, nil
}

func cameFirst(p *plan.Plan) error {
	return reason.Conflict.Errorf("another change to the cluster came first: version %d, by token %q", p.Version, p.Author)
}

// commit runs on the node that can adopt the plan. The node's ProposePlan is the compare-and-swap; this adds the checks
// that need other nodes' word, and waits for the outcome. Only codes.Unavailable leaves that open.
func (s *Service) commit(ctx context.Context, q question, author string) error {
	next := q.Plan
	if next == nil {
		return reason.InvalidRequest.New("no plan was given")
	}
	// One at a time, or the next change could replace this one before it is seen to have won.
	s.committing.Lock()
	defer s.committing.Unlock()
	current := s.node.Plan()
	if !current.HasAuthority(s.node.Self()) {
		return s.errNoMachine(current)
	}
	if next.Version <= current.Version {
		return s.settle(ctx, next)
	}
	next.Author, next.Arrears = author, s.unexpired(next.Arrears)
	next.History = s.historyOf(current, next)
	if err := s.vet(ctx, current, next, q); err != nil {
		return err
	}
	if err := s.prepareRefoundings(WithToken(ctx, q.Token), current, next); err != nil {
		return err
	}
	term, err := s.propose(current, next, q.Basis.Plan)
	if err != nil {
		return err
	}
	dropped := s.watchProposal(current, next, term)
	s.awaitPlan(ctx, func(p *plan.Plan) bool { return p.Version >= next.Version || dropped() })
	if s.node.Plan().Version < next.Version {
		return reason.Unavailable.New("the change is not committed yet, but may still be")
	}
	if err := s.checkInForce(ctx, next); err != nil {
		if s.node.Plan().Version > next.Version {
			return reason.Unavailable.New("a later change hides whether this one was made")
		}
		return err
	}
	s.logPlan(current, next)
	wake(s.rerouting.copied)
	return nil
}

func (s *Service) propose(current, next *plan.Plan, seen *planBasis) (term unit.Term, _ error) {
	proposal, err := planlog.Propose(current, next)
	if err != nil {
		return 0, reason.InvalidRequest.New(err.Error())
	}
	s.node.Do(func(c Core) {
		books, _ := c.Steward(plan.Arbiter, false)
		if term = books.Term; seen != nil && *seen != (planBasis{books.Generation, books.Term, s.settled.Load()}) {
			err = reason.Conflict.New("another command, or a change of leader, came first")
		} else if err = c.Propose(proposal); errors.Is(err, node.ErrNotSigned) {
			err = reason.Refused.Errorf("the change was not taken: %v", err)
		} else if err != nil {
			err = reason.Unavailable.Errorf("the change was not taken: %v", err)
		}
	})
	return term, err
}

// settle succeeds if a plan is in force, and no proposal that was made before can still replace it.
func (s *Service) settle(ctx context.Context, p *plan.Plan) error {
	if err := s.checkInForce(ctx, p); err != nil {
		return err
	}
	s.settled.Add(1)
	r, err := s.aboutStewardSurely(ctx, question{Topic: topicSure, Steward: plan.Arbiter})
	if err == nil && r.Ordered.After(p.Rank()) {
		return reason.Conflict.Errorf("another change to the cluster came first: version %d", r.Ordered.Version)
	}
	return err
}

// checkInForce fails unless this node has the plan, whoever made it.
func (s *Service) checkInForce(ctx context.Context, p *plan.Plan) error {
	now, err := s.wholePlan(ctx)
	if err != nil {
		return err
	}
	wanted := *p
	wanted.CompleteFrom(now)
	if !bytes.Equal(codec.Marshal(now), codec.Marshal(&wanted)) {
		return cameFirst(now)
	}
	return nil
}

// logPlan logs the steps of a change, or the first of them if they are very many.
func (s *Service) logPlan(old, next *plan.Plan) {
	const logged = 100
	diff := placement.Compare(old, next)
	for _, step := range diff[:min(len(diff), logged)] {
		s.logChange(next.Author, fmt.Sprintf("version %d: %s", next.Version, strings.Join(strings.Fields(step.String()), " ")))
	}
	if len(diff) > logged {
		s.logChange(next.Author, fmt.Sprintf("version %d: %d more steps", next.Version, len(diff)-logged))
	}
}
