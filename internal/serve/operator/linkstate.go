package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// linkBasis is a link, and the latest word on it that an order has seen.
type linkBasis struct {
	Name       string          `pb:"1"`
	Link       unit.LinkID     `pb:"2"`
	Reuses     uint32          `pb:"3"`
	Generation unit.Generation `pb:"4"`
	DeclaredAt unit.Time       `pb:"5"`
}

// linkOrder is some links of one steward.
type linkOrder struct {
	steward unit.StewardID
	links   []linkBasis
}

func splitBySteward(p *plan.Plan, names []string) (parts []linkOrder, _ error) {
	for _, name := range names {
		id, err := findLink(p, name)
		if err != nil {
			return nil, err
		}
		link := &p.Links[id]
		i := slices.IndexFunc(parts, func(o linkOrder) bool { return o.steward == link.Steward })
		if i < 0 {
			i, parts = len(parts), append(parts, linkOrder{steward: link.Steward})
		}
		parts[i].links = append(parts[i].links, linkBasis{Name: name, Link: id, Reuses: link.Reuses})
	}
	return parts, nil
}

func linkNames(links []linkBasis) (names []string) {
	for _, l := range links {
		names = append(names, l.Name)
	}
	return names
}

func (s *Service) basisToDeclare(ctx context.Context, names []string) (*v1.GetBasisResponse, error) {
	parts, err := splitBySteward(s.node.Plan(), names)
	if err != nil {
		return nil, err
	}
	out := &v1.GetBasisResponse{}
	if len(parts) > 1 {
		for _, part := range parts {
			out.Parts = append(out.Parts, &v1.GetBasisRequest{Links: linkNames(part.links)})
		}
		return out, nil
	}
	b, err := s.lookAtLinks(ctx, parts[0])
	out.Basis = codec.Marshal(&b)
	return out, err
}

func (s *Service) lookAtLinks(ctx context.Context, o linkOrder) (basis, error) {
	h, err := s.orderLeader(ctx, question{Topic: topicLinkBasis, Steward: o.steward, Basis: basis{Links: o.links}})
	return h.Basis, err
}

// SetLinkState implements AdminService. It needs only the links' stewards. Each takes its links in one
// step, and none waits for another, since a cut may have put some out of reach.
func (s *Service) SetLinkState(ctx context.Context, r *v1.SetLinkStateRequest) (*v1.SetLinkStateResponse, error) {
	names := r.Links
	if r.Link != "" || len(names) == 0 {
		names = append([]string{r.Link}, names...)
	}
	parts, err := splitBySteward(s.node.Plan(), names)
	if err != nil {
		return nil, err
	}
	given, err := parseBasis(r.Basis)
	if err != nil || len(r.Basis) > 0 && (len(parts) > 1 || !slices.Equal(linkNames(given.Links), names)) {
		return nil, errWrongBasis
	}
	if err := s.declare(ctx, parts, given, r.Down); err != nil {
		return nil, err
	}
	return s.rerouteDeclared(ctx, names), nil
}

func (s *Service) declare(ctx context.Context, parts []linkOrder, given basis, down bool) error {
	declare := func(o linkOrder, b basis) (err error) {
		if b.Links == nil {
			b, err = s.lookAtLinks(ctx, o)
		}
		if err == nil {
			_, err = s.orderLeader(ctx, question{Topic: topicLinkState, Steward: o.steward, Basis: b, Down: down})
		}
		return err
	}
	errs := make([]error, len(parts))
	var orders sync.WaitGroup
	for i, part := range parts {
		orders.Go(func() { errs[i] = declare(part, given) })
	}
	orders.Wait()
	return cmp.Or(errs...)
}

// present returns a link as a leader has it now. A number means nothing without its plan, so it fails unless
// the leader's plan has the same link under it.
func (l linkBasis) present(c Core, steward unit.StewardID) (now linkBasis, down bool, _ error) {
	p := c.Plan()
	if int(l.Link) >= len(p.Links) || p.Links[l.Link].Name != l.Name || p.Links[l.Link].Reuses != l.Reuses || p.Links[l.Link].Steward != steward {
		return l, false, reason.Unavailable.Errorf("link %q is not the same link in version %d of the topology, which its steward follows", l.Name, p.Version)
	}
	state, err := c.LinkState(l.Link)
	l.Generation, l.DeclaredAt = p.Stewards[steward].Generation, state.At
	return l, state.DownIn(p), err
}

func (s *Service) ownLinkBasis(ctx context.Context, q question) (r reply, err error) {
	err = s.actAsLeader(ctx, q.Steward, func(c Core) error {
		for _, l := range q.Basis.Links {
			now, down, err := l.present(c, q.Steward)
			if err != nil {
				return err
			}
			r.Basis.Links = append(r.Basis.Links, now)
			if down && c.Plan().Allows(plan.GrowthFeatures) {
				r.Down = append(r.Down, l.Name)
			}
		}
		return nil
	})
	return r, err
}

func (s *Service) setLinkState(ctx context.Context, q question, author string) error {
	var due []linkBasis
	err := s.actAsLeader(ctx, q.Steward, func(c Core) (failed error) {
		for _, seen := range q.Basis.Links {
			switch now, down, err := seen.present(c, q.Steward); {
			case err != nil:
				return err
			case now == seen:
				due = append(due, seen)
			case down != q.Down:
				return reason.Conflict.Errorf("link %q has been declared otherwise, or its steward refounded, since this order was made; give it again if it still holds", seen.Name)
			}
		}
		for _, l := range due {
			failed = errors.Join(failed, c.SetLinkDown(l.Link, q.Down))
		}
		return failed
	})
	if err != nil || len(due) == 0 {
		return err
	}
	command := "link-up "
	if q.Down {
		command = "link-down "
	}
	s.logChange(author, command+strings.Join(linkNames(due), " "))
	return nil
}
