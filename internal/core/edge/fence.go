package edge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file ends fences on an operator's word.
//
// Restored reservations that are kept move from the fences to the edge's own quota, one steward at a
// time. Throughout, whatever they need of a link is covered by a fence or set aside from the quota,
// so the steward's credit is never mistaken for slack. They become ordinary only once all is quota.

// fenceEnd is an operator's order that some steward has yet to carry out.
type fenceEnd struct {
	Only  []unit.IncarnationID `cbor:",omitempty"` // Empty means every fence, a later refounding's too.
	Drop  bool                 `cbor:",omitempty"` // The restored reservations end.
	Keep  []wire.Amount        // The restored reservations need this much of each link.
	Until unit.Time            `cbor:",omitempty"` // The last of them expires then.
	Plan  plan.Rank            `cbor:",omitzero"`  // Keep covers the class limits of this plan.
}

func (o *fenceEnd) ends(fence unit.IncarnationID) bool {
	return len(o.Only) == 0 || slices.Contains(o.Only, fence)
}

// fencePart is one share's part in an order.
type fencePart struct {
	need    unit.Kbps // The reservations that are being kept need this much.
	held    unit.Kbps // The fences that are being ended held this much,
	granted unit.Kbps // when the share had been granted this much.
}

// setAside is the quota that stands in for what the fences do not cover. Any grant since they were last
// described may have come out of them.
func (s *share) setAside() unit.Kbps {
	f := &s.fence
	if f.need == 0 {
		return 0
	}
	covered := min(f.need, f.held) - max(0, s.granted-f.granted)
	return f.need - max(0, covered)
}

// forfeit names a forfeiture that the edge has acted on, so that late word of it ends nothing more.
type forfeit struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Epoch unit.Epoch
}

// EndFences gives some fences' quota back, less what the restored reservations need if they are kept.
// The operator attests that those incarnations' machines have been powered off or rebooted since, and
// that nothing which they admitted is in use but what is kept. The doubt ends with the last fence.
func (e *Edge) EndFences(word recovery.FenceEnd) error {
	switch waiting := e.waiting(); {
	case waiting != "":
		return errors.New("the edge is waiting for " + waiting)
	case word.Start != e.recovery.Head().Incarnation:
		return errors.New("the edge has started in doubt again since it was shown; look at it again")
	case e.recoverer.copies.busy(e.clock.Mono()):
		return errors.New("the edge is still restoring a backup's copy")
	case e.dropping():
		return errors.New("the edge is still ending the restored reservations, as it was last told to")
	case e.fencesUnheard():
		return errors.New("the edge has yet to hear from every steward what is fenced")
	}
	order, err := e.draftOrder(word.Fences)
	if err != nil {
		return err
	}
	if word.KeepRestored {
		e.measureKept(order)
		if err := e.checkRoom(order); err != nil {
			return err
		}
	} else {
		order.Drop = true
	}
	if e.state.Ending == nil {
		e.noteNothingCredited()
	}
	e.recovery.StopRestoring()
	if len(order.Only) == 0 {
		e.recovery.EndDoubt()
	}
	e.setOrder(order)
	return nil
}

// draftOrder chooses the fences: those that are named, and those that a standing order ends already.
func (e *Edge) draftOrder(named []unit.IncarnationID) (*fenceEnd, error) {
	order, fences := &fenceEnd{Plan: e.plan.Rank()}, e.describeFences()
	chosen := func(f view.Fence) bool {
		if standing := e.state.Ending; standing != nil && standing.ends(f.Name) {
			return true
		}
		return slices.Contains(named, f.Name) || len(named) == 0 && !f.Earlier
	}
	for _, f := range fences {
		if chosen(f) {
			order.Only = append(order.Only, f.Name)
		}
	}
	switch len(order.Only) {
	case len(fences):
		order.Only = nil
	case 0:
		return nil, errors.New("none of the edge's fences was named, and each is older than its last doubt; look at it again")
	}
	if n := e.restoredUnder(slices.DeleteFunc(fences, chosen)); n > 0 {
		return nil, fmt.Errorf("%d of the restored reservations may belong to a fence that would stay; end that too, or wait until they have been renewed or released", n)
	}
	return order, nil
}

// restoredUnder counts the restored reservations that the incarnations behind some fences may have changed
// last. An order that leaves those fences says nothing of their true terms, so it can neither keep nor drop them.
func (e *Edge) restoredUnder(fences []view.Fence) (count int) {
	runs := e.recovery.Record().Lineage.Index()
	for run, entries := range e.restored.byRun {
		known := runs.Mark(run).Incarnation
		mayHaveChanged := func(f view.Fence) bool {
			return known == 0 || f.Name == wire.BeforeRefounding || !lineage.Precedes(f.Name, known)
		}
		if slices.ContainsFunc(fences, mayHaveChanged) {
			count += entries
		}
	}
	return count
}

// measureKept works out what the restored reservations need, and for how long.
func (e *Edge) measureKept(order *fenceEnd) {
	order.Keep, order.Until, order.Plan = nil, 0, e.plan.Rank()
	if order.Drop {
		return
	}
	order.Until = e.restored.until
	for _, s := range e.shares {
		if need := e.restored.on(s); need > 0 {
			order.Keep = append(order.Keep, wire.Amount{Link: s.link, Kbps: need})
		}
	}
	slices.SortFunc(order.Keep, func(a, b wire.Amount) int { return cmp.Compare(a.Link, b.Link) })
}

// checkRoom refuses an order that keeps more than its fences hold. That is no rarity, because releases
// can be lost with a disk, so the edge's own slack may make up for it.
func (e *Edge) checkRoom(order *fenceEnd) error {
	held := map[unit.LinkID]unit.Kbps{}
	for _, a := range e.accounts {
		for _, f := range a.fences.covered(order) {
			for _, line := range f.Lines {
				held[line.Link] += line.Kbps
			}
		}
	}
	for _, need := range order.Keep {
		s := e.shares[need.Link]
		if s == nil || s.account == nil {
			return errors.New("some restored reservations are on links that this edge has no account for; release them first")
		}
		excess := need.Kbps - held[s.link] - max(0, s.slack()+s.setAside())
		if excess > 0 {
			return fmt.Errorf("the restored reservations exceed the fence on %s by %d kbps; release some of them, or end the fence without keeping them", e.linkName(s.link), excess)
		}
	}
	return nil
}

// noteNothingCredited spares the edge from setting its slack aside while it waits to hear of its fences
// again. With no order standing, no grant so far has come out of them.
func (e *Edge) noteNothingCredited() {
	for _, a := range e.accounts {
		for i := range a.fences.list {
			lines := slices.Clone(a.fences.list[i].Lines)
			for j := range lines {
				if s := e.shares[lines[j].Link]; s != nil {
					lines[j].Granted = s.granted
				}
			}
			a.fences.list[i].Lines = lines
		}
	}
}

// setOrder logs an order, and passes it on once that is synced.
func (e *Edge) setOrder(order *fenceEnd) {
	e.state.Ending = order
	e.saveState()
	e.setNeeds()
	for _, a := range e.accounts {
		a.gate, a.renewAt, a.wake = e.log.Latest(), 0, 0
	}
}

// setNeeds brings the shares in line with the logged order.
func (e *Edge) setNeeds() {
	for _, s := range e.shares {
		s.fence.need = 0
	}
	if order := e.state.Ending; order != nil {
		for _, k := range order.Keep {
			if s := e.shares[k.Link]; s != nil {
				s.fence.need = k.Kbps
			}
		}
		for _, s := range e.shares {
			if s.fence.need == 0 && order.Plan != e.plan.Rank() {
				s.fence.need = s.of.fence.need // The limit may be new, and the reservations of any class.
			}
		}
	}
	for _, a := range e.accounts {
		e.lowerNeeds(a.shares)
		e.setCover(a)
	}
}

// lowerNeeds stops setting quota aside for restored reservations that have ended or become ordinary.
func (e *Edge) lowerNeeds(shares []*share) {
	for _, s := range shares {
		if s.fence.need > 0 {
			s.fence.need = min(s.fence.need, e.restored.on(s))
			e.log.NoteFreed() // Until this is synced, neither a fence nor a return may give up the difference.
			e.touch(s)
		}
	}
}

func (e *Edge) dropping() bool {
	return e.state.Ending != nil && e.state.Ending.Drop && e.restored.count > 0
}

// setCover notes on an account's shares what the fences that are being ended hold. One that may lapse
// before the kept reservations expire is no cover for them, so another's credit must stay set aside.
func (e *Edge) setCover(a *account) {
	for _, s := range a.shares {
		s.fence = fencePart{need: s.fence.need, granted: math.MaxInt64}
	}
	e.touchAll()
	if e.state.Ending == nil {
		return
	}
	for _, f := range a.fences.covered(e.state.Ending) {
		if f.Until < e.state.Ending.Until {
			continue
		}
		for _, line := range f.Lines {
			if s := e.shares[line.Link]; s != nil && s.account == a {
				s.fence.held, s.fence.granted = s.fence.held+line.Kbps, min(s.fence.granted, line.Granted)
			}
		}
	}
}

// fenceOrder is what a report must ask of the account's steward, or nil.
func (e *Edge) fenceOrder(a *account) *wire.FenceEnd {
	order := e.state.Ending
	if order == nil || a.carriedOut(order) {
		return nil
	}
	a.gate = max(a.gate, e.log.LastFree())
	m := &wire.FenceEnd{Keep: *a.keep(func(s *share) unit.Kbps { return s.fence.need })}
	if a.keepsAny() {
		m.Until = order.Until
	}
	for _, f := range a.fences.covered(order) {
		m.Fences = append(m.Fences, f.Name)
	}
	return m
}

func (a *account) keep(amount func(*share) unit.Kbps) *wire.Keep {
	keep := &wire.Keep{}
	for _, s := range a.shares {
		keep.Amounts = append(keep.Amounts, wire.Amount{Link: s.link, Kbps: amount(s)})
	}
	return keep
}

func (a *account) keepsAny() bool {
	return slices.ContainsFunc(a.shares, func(s *share) bool { return s.fence.need > 0 })
}

// carriedOut reports whether the steward has ended an order's fences, and given a horizon that outlasts what is kept.
func (a *account) carriedOut(order *fenceEnd) bool {
	stands := func(f wire.Fence) bool { return order.ends(f.Name) }
	return a.fences.heard && !slices.ContainsFunc(a.fences.list, stands) && (a.horizon >= order.Until || !a.keepsAny())
}

// finishFenceEnd drops the restored reservations at once, or keeps them once every steward has carried
// the order out. The order is complete when both are done.
func (e *Edge) finishFenceEnd() {
	order := e.state.Ending
	if e.dropping() {
		e.passOver(order, e.drop)
	}
	if order == nil || !e.clock.Trusted() || e.dropping() {
		return
	}
	if order.Plan != e.plan.Rank() {
		e.measureKept(order)
		e.setOrder(order)
	}
	short := func(s *share) bool { return s.fence.need > 0 && s.used+s.fence.need > s.quota() }
	pending := func(a *account) bool {
		passFailed := e.orders.lacked && e.orders.ending == nil
		return !a.carriedOut(order) || passFailed && slices.ContainsFunc(a.shares, short)
	}
	if slices.ContainsFunc(e.accounts, pending) {
		return
	}
	if finished := e.passOver(order, e.keepOne); !finished {
		return
	}
	e.state.Ending = nil
	e.saveState()
	e.setNeeds()
}

// owesForfeit reports whether an operator freed this edge's quota while it was dead, and its reservations have yet to end.
func (e *Edge) owesForfeit(a *account) bool {
	return a.standing.Forfeited && !slices.Contains(e.state.Forfeits, forfeit{Group: a.group, Epoch: a.standing.Epoch})
}

func (e *Edge) linkName(id unit.LinkID) string {
	if limit := e.plan.Limit(id); limit != nil {
		id = limit.Link
	}
	return e.plan.Links[id].Name
}
