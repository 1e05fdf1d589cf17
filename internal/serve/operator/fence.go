package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// startName is how operators see the incarnation whose fences they end. Every refounding's fence has the same name, so it also says when that one ends.
func startName(e *view.Edge) string {
	name := strconv.FormatUint(uint64(e.Saved.Incarnation), 16)
	if i := slices.IndexFunc(e.Fences, func(f view.Fence) bool { return f.Name == wire.BeforeRefounding }); i >= 0 {
		name += fmt.Sprintf(".%016x", int64(e.Fences[i].Until))
	}
	if e.FencesUnheard {
		return name + fencesUnheard
	}
	return name
}

// fencedSince reports whether a break or a refounding has fenced an edge between two of its startNames.
func fencedSince(shown, present string) bool {
	was, wasUntil, _ := strings.Cut(strings.TrimSuffix(shown, fencesUnheard), ".")
	is, until, _ := strings.Cut(strings.TrimSuffix(present, fencesUnheard), ".")
	return is != was || until > wasUntil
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
	case strings.HasSuffix(start, fencesUnheard):
		return errors.New("it had yet to hear of all its fences when it was shown; run the command again")
	case fencedSince(start, startName(e)):
		return errors.New("it has been fenced again since it was shown; run the command again")
	}
	return nil
}

// RefoundingFence is the name of the fence for all that an edge admitted before a steward was refounded.
const RefoundingFence = "refounding"

func fenceName(name unit.IncarnationID) string {
	if name == wire.BeforeRefounding {
		return RefoundingFence
	}
	return strconv.FormatUint(uint64(name), 16)
}

func parseFenceName(name string) (unit.IncarnationID, error) {
	if name == RefoundingFence {
		return wire.BeforeRefounding, nil
	}
	n, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return 0, reason.InvalidRequest.Errorf("%.64q is not the name of a fence; GetEdge lists them", name)
	}
	return unit.IncarnationID(n), nil
}

func describeFences(out *v1.GetEdgeResponse, fences []view.Fence, now unit.Time) {
	var lastHeard, until unit.Time
	for _, f := range fences {
		lastHeard, until = max(lastHeard, f.LastHeard), max(until, f.Until)
		out.Fences = append(out.Fences, &v1.Fence{Name: fenceName(f.Name), LastHeard: timestamp(f.LastHeard), Until: timestamp(f.Until), ShrinksAt: timestamp(f.Soon), Earlier: f.Earlier, RestoredTo: timestamp(f.RestoredTo)})
		if f.Leased > 0 {
			out.Fences[len(out.Fences)-1].LeasedUntil = timestamp(now.Add(f.Leased))
		}
	}
	out.LastHeard, out.FencedUntil = timestamp(lastHeard), timestamp(until)
}

// FenceChoice is what an operator asks of 'fence end'.
type FenceChoice struct {
	KeepRestored bool     // Dead edges and earlier fences are left alone.
	Every        bool     // Earlier fences end too.
	Named        []string // Only these end, unless it is empty.
	NeverAgain   bool     // The disks that held the quota will never start again.
}

// Order returns the request for an edge, which names every fence that the operator is to be asked about.
// It is nil if the edge has fences, and none of them is chosen.
func (c FenceChoice) Order(edge *v1.GetEdgeResponse) *v1.EndFencesRequest {
	r := &v1.EndFencesRequest{Edge: edge.Id, Start: edge.Start, NoWait: true, KeepRestored: true, NeverAgain: c.NeverAgain}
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
	case c.Every, !c.KeepRestored:
		return true
	}
	return !f.Earlier
}

// EndFences implements AdminService.
func (s *Service) EndFences(ctx context.Context, r *v1.EndFencesRequest) (*v1.EndFencesResponse, error) {
	q := question{Topic: topicEndFences, Start: r.Start, NoWait: r.NoWait, Fate: s.fate(r.NeverAgain)}
	for _, name := range r.Fences {
		fence, err := parseFenceName(name)
		if err != nil {
			return nil, err
		}
		q.Fences = append(q.Fences, fence)
	}
	p := s.node.Plan()
	id, err := s.findLeadingHalf(ctx, p, r.Edge)
	if err != nil {
		return nil, err
	}
	if err := s.permitFenceEnd(ctx, p.Nodes[id].Name, q.Fences); err != nil {
		return nil, err
	}
	return &v1.EndFencesResponse{}, s.order(ctx, p.Nodes[id].Name, q)
}

func (s *Service) endOwnFences(ctx context.Context, q question, author string) error {
	var (
		e   view.Edge
		err error
	)
	s.node.Do(func(c Core) {
		e = c.Edge()
		if err = checkShown(q.Start, &e); err != nil {
			return
		}
		err = c.EndFences(e.Saved.Incarnation, q.Fences, q.Fate)
	})
	if err != nil {
		return reason.Refused.New(err.Error())
	}
	s.logChange(author, "end this edge's fence")
	if q.NoWait {
		return nil
	}
	ordered, names := startName(&e), fencesMeant(&e, q.Fences)
	stands := func(f view.Fence) bool { return slices.Contains(names, f.Name) }
	ended := await(ctx, func() bool {
		e = s.edge()
		return !e.FencesUnheard && (!e.EndingFences || !slices.ContainsFunc(e.Fences, stands)) // An earlier order may have lost its permit.
	})
	switch {
	case fencedSince(ordered, startName(&e)):
		return errOrderVoid
	case !ended:
		return reason.Unavailable.New("some stewards have not ended their fences yet; the edge keeps asking them")
	}
	return nil
}

// fencesMeant returns the fences that an order ends. One that names none means all but the earlier ones.
func fencesMeant(e *view.Edge, named []unit.IncarnationID) []unit.IncarnationID {
	meant := named
	for _, f := range e.Fences {
		if len(named) == 0 && !f.Earlier {
			meant = append(meant, f.Name)
		}
	}
	return meant
}

var errOrderVoid = reason.Refused.New("it has been fenced again, which voids the order; run the command again")

// CheckEnded returns nil if an edge shows that it has carried out an order, and codes.Unavailable if it may yet.
func CheckEnded(order *v1.EndFencesRequest, edge *v1.GetEdgeResponse) error {
	ordered := func(f *v1.Fence) bool { return slices.Contains(order.Fences, f.Name) }
	switch {
	case fencedSince(order.Start, edge.Start):
		return errOrderVoid
	case strings.HasSuffix(edge.Start, fencesUnheard):
		return reason.Unavailable.New("it has yet to hear from every steward whether the fences have ended")
	case slices.ContainsFunc(edge.Fences, ordered):
		return reason.Unavailable.New("the order stands, but a steward has not carried it out yet. It needs a leader. After a refounding it also needs " +
			"an order for every edge that it awaits, which 'headroom status' names, and all that they keep must fit")
	}
	return nil
}
