package operator

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// startName is how operators see the incarnation whose fence they end.
func startName(e *view.Edge) string {
	name := strconv.FormatUint(uint64(e.Saved.Incarnation), 16)
	if e.FencesUnheard {
		return name + fencesUnheard
	}
	return name
}

// fencesUnheard marks a start that was shown without all its fences. An order that rests on that
// would end fences which the operator was never asked about.
const fencesUnheard = "-partial"

// checkShown refuses an order whose author was shown something other than what it would end.
func checkShown(start string, e *view.Edge) error {
	switch {
	case start == "":
		return nil
	case e.FencesUnheard:
		return errors.New("it has yet to hear from every steward what is fenced")
	case start == startName(e)+fencesUnheard:
		return errors.New("it had yet to hear of all its fences when it was shown; run the command again")
	case start != startName(e):
		return errors.New("it has started in doubt again since it was shown; run the command again")
	}
	return nil
}

// refoundingFence is the name of the fence for all that an edge admitted before a steward was refounded.
const refoundingFence = "refounding"

func fenceName(name unit.IncarnationID) string {
	if name == wire.BeforeRefounding {
		return refoundingFence
	}
	return strconv.FormatUint(uint64(name), 16)
}

func parseFenceName(name string) (unit.IncarnationID, error) {
	if name == refoundingFence {
		return wire.BeforeRefounding, nil
	}
	n, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return 0, status.Errorf(codes.InvalidArgument, "%.64q is not the name of a fence; GetEdge lists them", name)
	}
	return unit.IncarnationID(n), nil
}

func describeFences(out *v1.GetEdgeResponse, fences []view.Fence) {
	var lastHeard, until unit.Time
	for _, f := range fences {
		lastHeard, until = max(lastHeard, f.LastHeard), max(until, f.Until)
		out.Fences = append(out.Fences, &v1.Fence{Name: fenceName(f.Name), LastHeard: timestamp(f.LastHeard), Until: timestamp(f.Until), Earlier: f.Earlier})
	}
	out.LastHeard, out.FencedUntil = timestamp(lastHeard), timestamp(until)
}

// FenceChoice is what an operator asks of 'fence end'.
type FenceChoice struct {
	KeepRestored bool
	Every        bool     // Earlier fences end too.
	Named        []string // Only these end, unless it is empty.
}

// Order returns the request for an edge, which names every fence that the operator is to be asked about.
// It is nil if the edge has fences, and none of them is chosen.
func (c FenceChoice) Order(edge *v1.GetEdgeResponse) *v1.EndFencesRequest {
	r := &v1.EndFencesRequest{Edge: edge.Id, KeepRestored: c.KeepRestored, Start: edge.Start, NoWait: true}
	for _, f := range edge.Fences {
		if c.chooses(f) {
			r.Fences = append(r.Fences, f.Name)
		}
	}
	if len(r.Fences) == 0 && len(edge.Fences)+len(c.Named) > 0 {
		return nil
	}
	return r
}

func (c FenceChoice) chooses(f *v1.Fence) bool {
	switch {
	case len(c.Named) > 0:
		return slices.Contains(c.Named, f.Name)
	case c.Every, !c.KeepRestored: // Whoever drops the reservations attests that none of any start is in use.
		return true
	}
	return !f.Earlier
}

// EndFences implements AdminService.
func (s *Service) EndFences(ctx context.Context, r *v1.EndFencesRequest) (*v1.EndFencesResponse, error) {
	q := question{Topic: topicEndFences, Start: r.Start, KeepRestored: r.KeepRestored, NoWait: r.NoWait}
	for _, name := range r.Fences {
		fence, err := parseFenceName(name)
		if err != nil {
			return nil, err
		}
		q.Fences = append(q.Fences, fence)
	}
	return &v1.EndFencesResponse{}, s.order(ctx, r.Edge, q)
}

// order has one edge act on an admin's word.
func (s *Service) order(ctx context.Context, edge string, q question) error {
	id, err := findNode(s.node.Plan(), edge)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*changeTimeout)
	defer cancel()
	q.Token = tokenOf(ctx)
	_, err = s.ask(ctx, id, q)
	return err
}

func (s *Service) endOwnFences(ctx context.Context, q question, author string) error {
	var err error
	s.node.Do(func(c Core) {
		e := c.Edge()
		if err = checkShown(q.Start, &e); err != nil {
			return
		}
		err = c.EndDoubt(recovery.FenceEnd{Start: e.Saved.Incarnation, KeepRestored: q.KeepRestored, Fences: q.Fences})
	})
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if q.KeepRestored {
		s.logChange(author, "end this edge's fence, and keep its restored reservations")
	} else {
		s.logChange(author, "end this edge's fence, and drop its restored reservations")
	}
	ended := q.NoWait || await(ctx, func() bool { return !s.edge().EndingFences })
	if !ended {
		return status.Error(codes.Unavailable, "some stewards have not ended their fences yet; the edge keeps asking them")
	}
	return nil
}

// Forfeit implements AdminService. It frees nothing unless every steward that may hold something for
// the edge has a leader that does not hear from it.
func (s *Service) Forfeit(ctx context.Context, r *v1.ForfeitRequest) (*v1.ForfeitResponse, error) {
	p, err := s.wholePlan(ctx)
	if err != nil {
		return nil, err
	}
	id, err := findNode(p, r.Edge)
	if err != nil {
		return nil, err
	}
	probe, cancel := context.WithTimeout(ctx, unheardTimeout)
	defer cancel()
	if _, err := s.ask(probe, id, question{Topic: topicEdge}); err == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "edge %q is running", r.Edge)
	}
	var stewards []unit.StewardID
	for _, l := range p.Links {
		if slices.Contains(l.Holders(), id) && !slices.Contains(stewards, l.Steward) {
			stewards = append(stewards, l.Steward)
		}
	}
	var orders []question
	for _, steward := range stewards {
		h, err := s.askLeader(ctx, question{Topic: topicBooks, Steward: steward})
		if err != nil {
			return nil, err
		}
		e := view.Standing{Silent: true} // A refounded steward may await an edge that has no account.
		if i := slices.IndexFunc(h.Books.Edges, func(e view.Standing) bool { return e.Node == id }); i >= 0 {
			e = h.Books.Edges[i]
		}
		switch name := p.Stewards[steward].Name; {
		case r.SilentSince != nil && e.SilentFor > 0 && time.Since(r.SilentSince.AsTime()) > e.SilentFor:
			return nil, status.Errorf(codes.FailedPrecondition, "steward %q has just heard from edge %q, so it is running", name, r.Edge)
		case !h.Books.HoldsFor(id):
			continue
		case !e.Silent:
			return nil, status.Errorf(codes.Unavailable, "steward %q does not count edge %q as silent yet", name, r.Edge)
		}
		orders = append(orders, question{Topic: topicForfeit, Steward: steward, Node: id, Epoch: e.Epoch})
	}
	var group errgroup.Group
	for _, q := range orders {
		group.Go(func() error { return s.orderLeader(ctx, q) })
	}
	return &v1.ForfeitResponse{}, group.Wait()
}

// orderLeader has a steward's leader act on an admin's word.
func (s *Service) orderLeader(ctx context.Context, q question) error {
	h, err := s.askLeader(ctx, question{Topic: topicLeader, Steward: q.Steward})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*changeTimeout)
	defer cancel()
	q.Token = tokenOf(ctx)
	_, err = s.ask(ctx, h.from, q)
	return err
}

// actAsLeader proposes something to a steward that this node leads, and waits for its books to show it.
func (s *Service) actAsLeader(ctx context.Context, id unit.StewardID, propose func(Core) error, done func(*view.Steward) bool) error {
	var err error
	s.node.Do(func(c Core) { err = propose(c) })
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	committed := await(ctx, func() (ok bool) {
		s.node.Do(func(c Core) {
			books, hosted := c.Steward(id, false)
			ok = hosted && done(&books)
		})
		return ok
	})
	if !committed {
		return status.Error(codes.Unavailable, "the steward has not committed it yet, but may still")
	}
	return nil
}

func (s *Service) forfeit(ctx context.Context, q question, author string) error {
	err := s.actAsLeader(ctx, q.Steward, func(c Core) error { return c.Forfeit(q.Steward, q.Node, q.Epoch) }, func(books *view.Steward) bool {
		return !books.HoldsFor(q.Node)
	})
	if err == nil {
		s.logChange(author, "free the quota of dead edge "+nodeName(s.node.Plan(), q.Node))
	}
	return err
}

// Attest implements AdminService.
func (s *Service) Attest(ctx context.Context, r *v1.AttestRequest) (*v1.AttestResponse, error) {
	topic, ok := map[v1.Disk]topic{v1.Disk_DISK_INTACT: topicIntact, v1.Disk_DISK_PUT_BACK: topicPutBack}[r.Disk]
	if !ok {
		return nil, status.Error(codes.InvalidArgument, "say what is attested of the disk")
	}
	return &v1.AttestResponse{}, s.order(ctx, r.Edge, question{Topic: topic})
}
