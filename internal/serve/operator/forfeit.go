package operator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// accountBasis is an edge's account as one steward has committed it. When the edge was last heard is only in a
// leader's memory, but it cannot come back and admit without moving one of these.
type accountBasis struct {
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
	Node       unit.NodeID     `pb:"3"`
	Epoch      unit.Epoch      `pb:"4"`
	Run        unit.RunID      `pb:"5"`
	Horizon    unit.Time       `pb:"6"`
}

// account is what a leader says of one edge.
type account struct {
	accountBasis
	standing view.Standing
	held     bool
	forfeits []plan.Forfeit // The edge has yet to hear of these.
}

// ForfeitRecord is the record in a ForfeitResponse.
type ForfeitRecord struct {
	Edge     unit.NodeID    `pb:"1"`
	Forfeits []plan.Forfeit `pb:"2"`
}

func forfeitsOf(accounts []account) (list []plan.Forfeit) {
	for _, a := range accounts {
		list = append(list, a.forfeits...)
	}
	return list
}

func holdsAny(accounts []account) bool {
	return slices.ContainsFunc(accounts, func(a account) bool { return a.held })
}

func accountIn(books *view.Steward, id unit.NodeID) account {
	e := view.Standing{Silent: true} // A refounded steward may await an edge that has no account.
	if i := slices.IndexFunc(books.Edges, func(e view.Standing) bool { return e.Node == id }); i >= 0 {
		e = books.Edges[i]
	}
	return account{
		accountBasis{books.Steward, books.Generation, id, e.Epoch, e.Heard.Run, e.Horizon}, e, books.HoldsFor(id),
		lineage.ForPlan(books.Forfeits, books.Steward, id),
	}
}

// checkAgainst fails if the edge may have run since an operator saw its account. A steward itself only lowers
// a horizon, and ends an epoch only by emptying the account.
func (a account) checkAgainst(p *plan.Plan, seen accountBasis) error {
	if a.Run != seen.Run || a.held && (a.Generation != seen.Generation || a.Epoch != seen.Epoch || a.Horizon > seen.Horizon) {
		return reason.Refused.Errorf("the account of edge %q with steward %q has changed since it was shown, so it may be running",
			nodeName(p, a.Node), p.Stewards[a.Steward].Name)
	}
	return nil
}

// accountsOf returns an edge's account with each steward that may hold something for it, its home first.
func (s *Service) accountsOf(ctx context.Context, p *plan.Plan, id unit.NodeID) ([]account, error) {
	var stewards []unit.StewardID
	if home, has := p.Home(id); has {
		stewards = append(stewards, home)
	}
	for _, l := range p.Links {
		if slices.Contains(l.Holders(), id) && !slices.Contains(stewards, l.Steward) {
			stewards = append(stewards, l.Steward)
		}
	}
	accounts, errs := make([]account, len(stewards)), make([]error, len(stewards))
	var group sync.WaitGroup
	for i, steward := range stewards {
		group.Go(func() {
			var h heard
			if h, errs[i] = s.orderLeader(ctx, question{Topic: topicSureBooks, Steward: steward}); errs[i] == nil {
				accounts[i] = accountIn(h.Books, id)
			}
		})
	}
	group.Wait()
	return accounts, cmp.Or(errs...)
}

func (s *Service) findHolder(ctx context.Context, edge string) (*plan.Plan, unit.NodeID, error) {
	p, err := s.wholePlan(ctx)
	if err != nil {
		return nil, 0, err
	}
	id, err := findNode(p, edge)
	return p, p.EdgeOf(id), err
}

func (s *Service) basisToForfeit(ctx context.Context, edge string) (*v1.GetBasisResponse, error) {
	p, id, err := s.findHolder(ctx, edge)
	if err != nil {
		return nil, err
	}
	accounts, err := s.accountsOf(ctx, p, id)
	if err != nil {
		return nil, err
	}
	var b basis
	for _, a := range accounts {
		b.Accounts = append(b.Accounts, a.accountBasis)
	}
	_, unrecorded := p.WithForfeits(id, forfeitsOf(accounts))
	return &v1.GetBasisResponse{Basis: codec.Marshal(&b), Held: holdsAny(accounts) || unrecorded}, nil
}

// Forfeit implements AdminService. It frees nothing unless every steward that may hold something for
// the edge has a leader that does not hear from it.
func (s *Service) Forfeit(ctx context.Context, r *v1.ForfeitRequest) (*v1.ForfeitResponse, error) {
	p, id, err := s.findHolder(ctx, r.Edge)
	if err != nil {
		return nil, err
	}
	for _, half := range p.Halves(id) {
		if _, err := s.askWithin(ctx, unheardTimeout, half, question{Topic: topicEdge}); err == nil {
			return nil, reason.Refused.Errorf("edge %q is running", p.Nodes[half].Name)
		}
	}
	accounts, err := s.accountsOf(ctx, p, id)
	if err != nil {
		return nil, err
	}
	now, confirmed := s.now()
	if !confirmed && r.SilentSince != nil && len(r.Basis) == 0 {
		return nil, reason.Unavailable.Errorf("no peer confirms this node's clock, so it cannot tell whether edge %q has been silent since that time", r.Edge)
	}
	for _, a := range accounts {
		if err := a.checkSilent(p, r, now); err != nil {
			return nil, err
		}
		if err := disk.Fate(r.NeverAgain).Allows(a.standing.Leased); err != nil {
			return nil, reason.Refused.New(err.Error())
		}
	}
	if err := s.orderForfeits(ctx, p, accounts, s.fate(r.NeverAgain)); err != nil {
		return nil, err
	}
	if accounts, err = s.accountsOf(ctx, p, id); err != nil {
		return nil, err
	}
	return &v1.ForfeitResponse{Record: codec.Marshal(&ForfeitRecord{id, forfeitsOf(accounts)})}, nil
}

// orderForfeits tells the edge's home first, even if that holds nothing, since it is the one steward that a start must hear.
func (s *Service) orderForfeits(ctx context.Context, p *plan.Plan, accounts []account, old disk.Fate) error {
	if !holdsAny(accounts) {
		return nil
	}
	order := func(a account) error {
		_, err := s.orderLeader(ctx, question{Topic: topicForfeit, Steward: a.Steward, Basis: basis{Accounts: []accountBasis{a.accountBasis}}, Fate: old})
		return err
	}
	if accounts[0].isAtHome(p) {
		if err := order(accounts[0]); err != nil {
			return err
		}
		accounts = accounts[1:]
	}
	var group errgroup.Group
	for _, a := range accounts {
		if a.held {
			group.Go(func() error { return order(a) })
		}
	}
	return group.Wait()
}

func (a account) isAtHome(p *plan.Plan) bool {
	if int(a.Node) >= len(p.Nodes) {
		return false
	}
	home, has := p.Home(a.Node)
	return has && home == a.Steward
}

func (a account) checkSilent(p *plan.Plan, r *v1.ForfeitRequest, now time.Time) error {
	shown, err := parseBasis(r.Basis)
	if err != nil {
		return err
	}
	name, e := p.Stewards[a.Steward].Name, a.standing
	heard := r.SilentSince != nil && e.SilentFor > 0 && now.Sub(r.SilentSince.AsTime()) > e.SilentFor
	if len(r.Basis) > 0 {
		var seen accountBasis
		if i := slices.IndexFunc(shown.Accounts, func(b accountBasis) bool { return b.Steward == a.Steward && b.Node == a.Node }); i >= 0 {
			seen = shown.Accounts[i]
		}
		err = a.checkAgainst(p, seen)
	} else if r.SilentSince != nil && e.SilentFor == 0 { // A new leader has only the horizon to go by.
		heard = e.Horizon.Add(-max(p.Reach, p.MaxTTL+p.Lease)) > unit.TimeOf(r.SilentSince.AsTime())
	}
	switch {
	case heard:
		return reason.Refused.Errorf("steward %q has just heard from edge %q, so it is running", name, r.Edge)
	case err == nil && a.held && !e.Silent:
		return reason.Unavailable.Errorf("steward %q does not count edge %q as silent yet", name, r.Edge)
	}
	return err
}

func (s *Service) forfeit(ctx context.Context, q question, author string) error {
	if len(q.Basis.Accounts) != 1 {
		return errWrongBasis
	}
	seen, due := q.Basis.Accounts[0], false
	err := s.actAsLeader(ctx, q.Steward, func(c Core) error {
		books, _ := c.Steward(q.Steward, false)
		if !books.Leading {
			return s.noLeader(s.node.Plan(), q.Steward)
		}
		a := accountIn(&books, seen.Node)
		if err := a.checkAgainst(c.Plan(), seen); err != nil || !a.held && !a.isAtHome(c.Plan()) {
			return err
		}
		due = true
		err := c.Forfeit(q.Steward, seen.Node, a.Epoch, q.Fate)
		if errors.As(err, new(disk.LeaseError)) { // Any other refusal passes, and is tried again.
			return reason.Refused.New(err.Error())
		}
		return err
	})
	if err == nil && due {
		s.logChange(author, "free the quota of dead edge "+nodeName(s.node.Plan(), seen.Node))
	}
	return err
}

// fate is an operator's word as a question carries it. No disk has a lease while nodes may be too old to know of that word.
func (s *Service) fate(neverAgain bool) disk.Fate {
	return disk.Fate(neverAgain && s.node.Plan().Allows(plan.GrowthFeatures))
}
