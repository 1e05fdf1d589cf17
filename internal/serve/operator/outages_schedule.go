package operator

import (
	"context"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

const (
	// outagePoll is how soon a node that has just been elected finds what is due.
	outagePoll = 250 * time.Millisecond
	// A node that has nothing to do with any outage looks less often.
	idleOutagePoll = 2 * time.Second
	// scheduleAuthor is no name that a token can have.
	scheduleAuthor = "(the schedule)"
)

// WatchOutages runs until ctx ends. While this node leads the Arbiter, it begins and ends the outages whose time has come.
func (s *Service) WatchOutages(ctx context.Context) {
	failures := retriedWork{s: s, what: "cannot follow the schedule of outages"}
	for {
		wait, err := s.followSchedule(ctx)
		failures.note(err)
		select {
		case <-time.After(wait):
		case <-s.rerouting.ordered:
		case <-ctx.Done():
			return
		}
	}
}

// followSchedule does what is due, and returns how long to wait.
func (s *Service) followSchedule(ctx context.Context) (time.Duration, error) {
	p := s.node.Plan()
	due, ever := placement.NextAdvance(p)
	if !ever || !s.hostsArbiter() {
		return idleOutagePoll, nil
	}
	switch now, confirmed := s.now(); {
	case !confirmed:
	case now.Before(due.Std()):
		return min(due.Std().Sub(now), idleOutagePoll), nil
	case s.sightOwn(plan.Arbiter).Leading:
		return outagePoll, s.replace(ctx, p, s.advance)
	}
	return outagePoll, nil
}

func (s *Service) hostsArbiter() (hosts bool) {
	s.node.Do(func(c Core) { hosts = slices.Contains(c.Hosted(), plan.Arbiter) })
	return hosts
}

// advance returns the plan that follows one at the present time.
func (s *Service) advance(p *plan.Plan) (*plan.Plan, error) {
	now, err := s.routingTime()
	if err != nil {
		return nil, err
	}
	return placement.Advance(p, now)
}

// replace commits a change that nobody has ordered, unless another has come first.
func (s *Service) replace(ctx context.Context, from *plan.Plan, change func(*plan.Plan) (*plan.Plan, error)) error {
	s.rerouting.Lock()
	defer s.rerouting.Unlock()
	p, seen, err := s.planInForce(ctx)
	if err != nil || p.Rank() != from.Rank() {
		return err
	}
	next, err := change(p)
	if err != nil {
		return err
	}
	return s.commitRoutes(ctx, p, next, seen, scheduleAuthor)
}

// retriedWork logs a failure once for as long as it lasts.
type retriedWork struct {
	s      *Service
	what   string
	logged string
}

func (w *retriedWork) note(err error) {
	switch {
	case err == nil:
		w.logged = ""
	case err.Error() != w.logged:
		w.logged = err.Error()
		w.s.Log.Warn(w.what+", and will keep trying", "error", err)
	}
}
