package operator

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
)

// Every order keeps to three rules. See journal/orders-name-their-basis.md.
//  1. It names the state that it was made against, and the node that acts refuses it if that has moved.
//  2. Taking it moves that state, even if it asks for what is so already. So it takes effect at most once,
//     and an order that was given up cannot land after it.
//  3. A leader reports success, or the state for a basis, only after a commit in its present term.

const (
	changeTimeout = 10 * time.Second
	pollInterval  = 20 * time.Millisecond
)

// basis is the state that an order is made against. Only the part for its kind of order is set.
type basis struct {
	Plan     *planBasis     `pb:"1"`
	Links    []linkBasis    `pb:"2"`
	Accounts []accountBasis `pb:"3"`
	Disk     *diskBasis     `pb:"4"`

	NewestRun unit.RunNumber `pb:"210" since:"8"` // With Disk, for a half of a pair. Giving the other up is void after a later run.
}

var errWrongBasis = reason.InvalidRequest.New("the basis is not one for this order")

// parseBasis returns the zero basis if a call gives none.
func parseBasis(encoded []byte) (b basis, _ error) {
	if len(encoded) > 0 && codec.Unmarshal(encoded, &b) != nil {
		return b, errWrongBasis
	}
	return b, nil
}

// GetBasis implements AdminService.
func (s *Service) GetBasis(ctx context.Context, r *v1.GetBasisRequest) (*v1.GetBasisResponse, error) {
	switch {
	case r.Forfeit != "":
		return s.basisToForfeit(ctx, r.Forfeit)
	case r.Attest != "":
		return s.basisToAttest(ctx, r.Attest)
	case len(r.Links) > 0:
		return s.basisToDeclare(ctx, r.Links)
	}
	return nil, reason.InvalidRequest.New("say which order the basis is for")
}

// order has one edge act on an admin's word.
func (s *Service) order(ctx context.Context, edge string, q question) error {
	id, err := findNode(s.node.Plan(), edge)
	if err == nil {
		_, err = s.askPatiently(ctx, id, q)
	}
	return err
}

// orderLeader puts a question to a steward's leader whose answer waits for a commit.
func (s *Service) orderLeader(ctx context.Context, q question) (heard, error) {
	h, err := s.askLeader(ctx, s.node.Plan(), question{Topic: topicLeader, Steward: q.Steward})
	if err == nil {
		h.reply, err = s.askPatiently(ctx, h.from, q)
	}
	return h, err
}

func (s *Service) askPatiently(ctx context.Context, to unit.NodeID, q question) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*changeTimeout)
	defer cancel()
	q.Token = tokenOf(ctx)
	return s.ask(ctx, to, q)
}

// actAsLeader runs act on a steward that this node leads, and waits for a commit that follows all that act has proposed.
func (s *Service) actAsLeader(ctx context.Context, id unit.StewardID, act func(Core) error) error {
	var (
		confirmation steward.Confirmation
		err          error
	)
	s.node.Do(func(c Core) {
		if err = act(c); err == nil {
			confirmation, err = c.Confirm(id)
		}
	})
	if _, coded := status.FromError(err); !coded {
		return reason.Unavailable.New(err.Error())
	}
	if err != nil {
		return err
	}
	var committed, deposed bool
	await(ctx, func() bool {
		s.node.Do(func(Core) { committed, deposed = confirmation() })
		return committed || deposed
	})
	if !committed {
		return reason.Unavailable.Errorf("steward %q has not committed it yet, but may still", s.node.Plan().Stewards[id].Name)
	}
	return nil
}

// confirmLead fails unless this node leads a steward, and its books have all that was committed before the call.
func (s *Service) confirmLead(ctx context.Context, id unit.StewardID) error {
	return s.actAsLeader(ctx, id, func(Core) error { return nil })
}

// await polls until done, for at most changeTimeout.
func await(ctx context.Context, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for pause := time.Millisecond; !done(); pause = min(2*pause, pollInterval) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return false
		}
	}
	return true
}
