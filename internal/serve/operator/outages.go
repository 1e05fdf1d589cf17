package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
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
}

// outageBasis is the state against which outages are ordered.
type outageBasis struct {
	Leader planBasis `pb:"1" since:"6"`
	Plan   plan.Rank `pb:"2" since:"6"`
}

// DescribeOutages lists those that are in force or planned, the earliest first.
func DescribeOutages(p *plan.Plan) (list []*v1.Outage) {
	for _, o := range placement.Outages(p) {
		kind, name := o.Subject()
		list = append(list, &v1.Outage{
			Name: name, Kind: kind, InForce: o.InForce(p.RoutedAt), From: timestamp(o.From), Until: timestamp(o.Until),
			Author: o.Author, MadeAt: timestamp(o.MadeAt), Alarm: o.Alarm, Flaps: uint32(o.Flaps),
		})
	}
	return list
}

func isolationProblems(p *plan.Plan) []*v1.Problem {
	edges := placement.Isolated(p)
	if len(edges) == 0 {
		return nil
	}
	return []*v1.Problem{{
		Text:     "The outages leave no circuits for some paths of " + placement.SomeOf(edges) + ". Those admit and extend nothing, and their reservations are stranded.",
		Remedy:   "Once something is mended, run 'headroom outage end NAME'.",
		Critical: true,
	}}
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

var errNoTime = status.Error(codes.Unavailable, "no peer confirms the clock of the node that orders changes, so it cannot tell which outages are in force")

func (s *Service) obeyOutages(ctx context.Context, orders []placement.OutageOrder, given []byte, author string) (*v1.ChangeOutagesResponse, error) {
	s.rerouting.Lock()
	defer s.rerouting.Unlock()
	p, seen, err := s.planInForce(ctx)
	if err != nil {
		return nil, err
	}
	if len(given) > 0 && !slices.Equal(given, codec.Marshal(&seen)) {
		return nil, status.Error(codes.Aborted, "another command, or a change of leader, came first")
	}
	now, confirmed := s.now()
	if !confirmed {
		return nil, errNoTime
	}
	next, refused, err := placement.OrderOutages(p, orders, author, unit.TimeOf(now))
	switch {
	case err != nil:
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	case len(refused) == len(orders):
		return nil, status.Error(codes.InvalidArgument, errors.Join(refused...).Error())
	}
	if err := s.commitRoutes(ctx, next, seen, author); err != nil {
		return nil, err
	}
	select {
	case s.rerouting.ordered <- struct{}{}:
	default:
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

func (s *Service) commitRoutes(ctx context.Context, next *plan.Plan, seen outageBasis, author string) error {
	if err := placement.CheckSize(next); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return s.commit(ctx, question{Plan: next, Basis: basis{Plan: &seen.Leader}}, author)
}

// ReadOutageOrders checks the orders of a call.
func ReadOutageOrders(given []*v1.OutageOrder) (orders []placement.OutageOrder, _ error) {
	if len(given) == 0 || len(given) > placement.MaxOutages {
		return nil, status.Errorf(codes.InvalidArgument, "give from 1 to %d orders", placement.MaxOutages)
	}
	for _, o := range given {
		from, fromFits := readTime(o.From)
		until, untilFits := readTime(o.Until)
		switch hold := o.Hold.AsDuration(); {
		case !fromFits || !untilFits:
			return nil, status.Errorf(codes.InvalidArgument, "an outage's times must be in the years %d to %d", firstYear, lastYear)
		case hold < 0 || hold > placement.MaxHold:
			return nil, status.Errorf(codes.InvalidArgument, "hold must be from 0s to %v", placement.MaxHold)
		case hold > 0 && (!o.End || o.Alarm == ""):
			return nil, status.Error(codes.InvalidArgument, "hold is only for the end of an alarm")
		case o.End && until != 0:
			return nil, status.Error(codes.InvalidArgument, "until is not for an order that ends an outage")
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

const (
	// outagePoll is how soon a node that has just been elected finds what is due.
	outagePoll = 250 * time.Millisecond
	// A node that has nothing to do with any outage looks less often.
	idleOutagePoll = 2 * time.Second
	// tidyPeriod is how often the stewards are asked whether forecasts that have had their time have drained.
	tidyPeriod = time.Minute
	// scheduleAuthor is no name that a token can have.
	scheduleAuthor = "(the schedule)"
)

// WatchOutages runs until ctx ends. While this node leads the Arbiter, it begins and ends the outages whose time has come.
func (s *Service) WatchOutages(ctx context.Context) {
	w := outageWatch{Service: s, tidiedAt: time.Now()}
	for {
		select {
		case <-time.After(w.look(ctx)):
		case <-s.rerouting.ordered:
		case <-ctx.Done():
			return
		}
	}
}

type outageWatch struct {
	*Service
	tidiedAt time.Time
	logged   string // This failure need not be logged again.
}

func isSpentForecast(l plan.Link) bool { return l.Forecast != nil && removed(l) }

// look does what is due, and returns how long to wait.
func (w *outageWatch) look(ctx context.Context) time.Duration {
	p := w.node.Plan()
	if p.RoutedAt == 0 || !w.hostsArbiter() {
		return idleOutagePoll
	}
	if time.Since(w.tidiedAt) >= tidyPeriod {
		w.tidiedAt = time.Now()
		w.tidy(ctx, p)
	}
	due, ever := placement.NextAdvance(p)
	if !ever {
		return idleOutagePoll
	}
	switch now, confirmed := w.now(); {
	case !confirmed:
	case now.Before(due.Std()):
		return min(due.Std().Sub(now), idleOutagePoll)
	case w.sightOwn(plan.Arbiter).Leading:
		w.report(w.advance(ctx, p))
	}
	return outagePoll
}

func (s *Service) hostsArbiter() (hosts bool) {
	s.node.Do(func(c Core) { hosts = slices.Contains(c.Hosted(), plan.Arbiter) })
	return hosts
}

// tidy frees the numbers of the forecasts that have drained. It waits for stewards, so it keeps clear of an outage's time.
func (w *outageWatch) tidy(ctx context.Context, p *plan.Plan) {
	now, _ := w.now()
	due, ever := placement.NextAdvance(p)
	if imminent := ever && due.Std().Sub(now) < changeTimeout; imminent || !slices.ContainsFunc(p.Links, isSpentForecast) || !w.sightOwn(plan.Arbiter).Leading {
		return
	}
	var books v1.GetPlanResponse
	w.describeBooks(ctx, p, &books)
	var drained []unit.LinkID
	for _, id := range books.DrainedLinks {
		if isSpentForecast(p.Links[id]) {
			drained = append(drained, unit.LinkID(id))
		}
	}
	if len(drained) > 0 {
		w.report(w.advance(ctx, p, drained...))
	}
}

// advance commits the plan that follows one at the present time, unless that has been replaced.
func (s *Service) advance(ctx context.Context, from *plan.Plan, drained ...unit.LinkID) error {
	s.rerouting.Lock()
	defer s.rerouting.Unlock()
	p, seen, err := s.planInForce(ctx)
	if err != nil || p.Rank() != from.Rank() {
		return err
	}
	now, confirmed := s.now()
	if !confirmed {
		return errNoTime
	}
	next, err := placement.Advance(p, unit.TimeOf(now), drained...)
	if err != nil {
		return err
	}
	return s.commitRoutes(ctx, next, seen, scheduleAuthor)
}

func (w *outageWatch) report(err error) {
	switch {
	case err == nil:
		w.logged = ""
	case err.Error() != w.logged:
		w.logged = err.Error()
		w.Log.Warn("cannot follow the schedule of outages, and will keep trying", "error", err)
	}
}
