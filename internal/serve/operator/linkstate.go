package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// SetLinkState implements AdminService. It needs only the links' stewards. Each takes its links in one
// step, and none waits for another, since a cut may have put some out of reach.
func (s *Service) SetLinkState(ctx context.Context, r *v1.SetLinkStateRequest) (*v1.SetLinkStateResponse, error) {
	names := r.Links
	if r.Link != "" || len(names) == 0 {
		names = append([]string{r.Link}, names...)
	}
	p, bySteward := s.node.Plan(), map[unit.StewardID][]unit.LinkID{}
	for _, name := range names {
		id, err := findLink(p, name)
		if err != nil {
			return nil, err
		}
		bySteward[p.Links[id].Steward] = append(bySteward[p.Links[id].Steward], id)
	}
	errs := make([]error, len(p.Stewards))
	var orders sync.WaitGroup
	for steward, links := range bySteward {
		orders.Go(func() {
			errs[steward] = s.orderLeader(ctx, question{Topic: topicLinkState, Steward: steward, Links: links, Down: r.Down})
		})
	}
	orders.Wait()
	return &v1.SetLinkStateResponse{}, cmp.Or(errs...)
}

func (s *Service) setLinkState(ctx context.Context, q question, author string) error {
	propose := func(c Core) (err error) {
		for _, link := range q.Links {
			err = errors.Join(err, c.SetLinkDown(link, q.Down))
		}
		return err
	}
	err := s.actAsLeader(ctx, q.Steward, propose, func(books *view.Steward) bool {
		return !slices.ContainsFunc(q.Links, func(link unit.LinkID) bool {
			return !slices.ContainsFunc(books.Links, func(l view.Link) bool { return l.Link == link && l.Down == q.Down })
		})
	})
	if err != nil {
		return err
	}
	command := []string{"link-up"}
	if q.Down {
		command[0] = "link-down"
	}
	for _, link := range q.Links {
		command = append(command, s.node.Plan().Links[link].Name)
	}
	s.logChange(author, strings.Join(command, " "))
	return nil
}
