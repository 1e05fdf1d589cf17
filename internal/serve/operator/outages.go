package operator

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file changes the outages. The node that leads the Arbiter works out each such plan itself, so a token that
// may not propose a plan can order one, and a planned outage needs nobody. See journal/outages.md.

// rerouting is that node's work on outages.
type rerouting struct {
	sync.Mutex               // It is held from reading a plan until the next is committed.
	ordered    chan struct{} // WatchOutages may be due sooner.
	copied     chan struct{} // WatchDeclarations has charges to read again.
}

func wake(watcher chan<- struct{}) {
	select {
	case watcher <- struct{}{}:
	default:
	}
}

// outageBasis is the state against which outages are ordered.
type outageBasis struct {
	Leader planBasis `pb:"1" since:"8"`
	Plan   plan.Rank `pb:"2" since:"8"`
}

// GetOutages implements AdminService.
func (s *Service) GetOutages(ctx context.Context, r *v1.GetOutagesRequest) (*v1.GetOutagesResponse, error) {
	out := &v1.GetOutagesResponse{}
	switch leader, err := s.arbiter(ctx); {
	case err != nil:
		return nil, err
	case leader.from != s.node.Self():
		return out, s.relay(ctx, leader.from, v1.AdminService_GetOutages_FullMethodName, r, out)
	}
	p, seen, err := s.planInForce(ctx)
	if err != nil {
		return nil, err
	}
	return &v1.GetOutagesResponse{Outages: DescribeOutages(p), PlanVersion: uint32(p.Version), Basis: codec.Marshal(&seen)}, nil
}

// planInForce fails unless this node leads the Arbiter.
func (s *Service) planInForce(ctx context.Context) (*plan.Plan, outageBasis, error) {
	sure, err := s.aboutStewardSurely(ctx, question{Topic: topicSure, Steward: plan.Arbiter})
	if err != nil {
		return nil, outageBasis{}, err
	}
	p, err := s.planOf(ctx, s.node.Self(), sure.Ordered)
	if err != nil {
		return nil, outageBasis{}, err
	}
	return p, outageBasis{*sure.Basis.Plan, p.Rank()}, nil
}

// ChangeOutages implements AdminService.
func (s *Service) ChangeOutages(ctx context.Context, r *v1.ChangeOutagesRequest) (*v1.ChangeOutagesResponse, error) {
	orders, err := ReadOutageOrders(r.Orders)
	if err != nil {
		return nil, err
	}
	out := &v1.ChangeOutagesResponse{}
	switch leader, err := s.arbiter(ctx); {
	case err != nil:
		return nil, err
	case leader.from != s.node.Self():
		return out, s.relay(ctx, leader.from, v1.AdminService_ChangeOutages_FullMethodName, r, out)
	}
	token := s.tokens(tokenOf(ctx))
	if !token.Role.Allows(plan.RoleOperate) {
		return nil, ErrNotAdmin
	}
	return s.obeyOutages(ctx, orders, r.Basis, token.Name)
}

func (s *Service) routingTime() (unit.Time, error) {
	now, confirmed := s.now()
	if !confirmed {
		return 0, reason.Unavailable.New("no peer confirms the clock of the node that orders changes, so it cannot tell which outages are in force")
	}
	return unit.TimeOf(now), nil
}

func (s *Service) obeyOutages(ctx context.Context, orders []placement.OutageOrder, given []byte, author string) (*v1.ChangeOutagesResponse, error) {
	s.rerouting.Lock()
	defer s.rerouting.Unlock()
	p, seen, err := s.planInForce(ctx)
	if err != nil {
		return nil, err
	}
	if len(given) > 0 && !slices.Equal(given, codec.Marshal(&seen)) {
		return nil, reason.Conflict.New("another command, or a change of leader, came first")
	}
	now, err := s.routingTime()
	if err != nil {
		return nil, err
	}
	next, refused, err := placement.OrderOutages(p, orders, author, now)
	switch {
	case err != nil:
		return nil, reason.Refused.New(err.Error())
	case len(refused) == len(orders):
		return nil, reason.InvalidRequest.New(errors.Join(refused...).Error())
	}
	if err := s.liftDeclarations(ctx, p, next); err != nil {
		return nil, err
	}
	if err := s.commitRoutes(ctx, p, next, seen, author); err != nil {
		return nil, err
	}
	out := &v1.ChangeOutagesResponse{Outages: DescribeOutages(next), PlanVersion: uint32(next.Version), Changed: next != p, Isolated: placement.Isolated(next)}
	for _, step := range placement.Compare(p, next) {
		if step.Kind == "path" {
			out.ReroutedPaths++
		}
	}
	for _, err := range refused {
		out.Refused = append(out.Refused, err.Error())
	}
	return out, nil
}

func (s *Service) commitRoutes(ctx context.Context, current, next *plan.Plan, seen outageBasis, author string) error {
	s.copyCharges(ctx, current, next)
	if err := placement.CheckSize(next); err != nil {
		return reason.Refused.New(err.Error())
	}
	if err := s.commit(ctx, question{Plan: next, Basis: basis{Plan: &seen.Leader}}, author); err != nil {
		return err
	}
	wake(s.rerouting.ordered)
	return nil
}

// ReadOutageOrders checks the orders of a call.
func ReadOutageOrders(given []*v1.OutageOrder) (orders []placement.OutageOrder, _ error) {
	if len(given) == 0 || len(given) > placement.MaxOutages {
		return nil, reason.InvalidRequest.Errorf("give from 1 to %d orders", placement.MaxOutages)
	}
	for _, o := range given {
		from, fromFits := readTime(o.From)
		until, untilFits := readTime(o.Until)
		switch hold := o.Hold.AsDuration(); {
		case !fromFits || !untilFits:
			return nil, reason.InvalidRequest.Errorf("an outage's times must be in the years %d to %d", firstYear, lastYear)
		case hold < 0 || hold > placement.MaxHold:
			return nil, reason.InvalidRequest.Errorf("hold must be from 0s to %v", placement.MaxHold)
		case hold > 0 && (!o.End || o.Alarm == ""):
			return nil, reason.InvalidRequest.New("hold is only for the end of an alarm")
		case o.End && until != 0:
			return nil, reason.InvalidRequest.New("until is not for an order that ends an outage")
		default:
			orders = append(orders, placement.OutageOrder{Name: o.Name, End: o.End, From: from, Until: until, Alarm: o.Alarm, Hold: hold})
		}
	}
	return orders, nil
}

// A unit.Time holds these years, and a little more.
const firstYear, lastYear = 1971, 2200

func readTime(t *timestamppb.Timestamp) (_ unit.Time, fits bool) {
	if t == nil {
		return 0, true
	}
	at := t.AsTime()
	return unit.TimeOf(at), at.Year() >= firstYear && at.Year() <= lastYear
}
