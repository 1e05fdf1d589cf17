package edge

import (
	"errors"
	"fmt"
	"slices"

	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends a doubt on an operator's word.
//
// Restored reservations that are kept move from the fence to the edge's own quota, one steward at a
// time. Throughout, whatever they need of a link is covered by the fence or set aside from the quota,
// so the steward's credit is never mistaken for slack. They become ordinary only when all is quota.

// fenceEnd is an operator's order that some steward has yet to carry out.
type fenceEnd struct {
	Keep []wire.Amount // The restored reservations need this much of each link.
}

// fencePart is one share's part in that.
type fencePart struct {
	held unit.Kbps // The steward last said that it has this much fenced for this edge.
	need unit.Kbps // The reservations that are being kept need this much.
}

// setAside is the quota that stands in for what the fence does not cover.
func (f fencePart) setAside() unit.Kbps { return max(0, f.need-f.held) }

// forfeit names a forfeiture that the edge has acted on, so that late word of it ends nothing more.
type forfeit struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Epoch unit.Epoch
}

// EndFences gives the fenced quota back, less what the restored reservations need if they are kept.
// The operator attests that every earlier machine of this edge has been powered off or rebooted
// since, and that nothing is in use but what is kept.
func (e *Edge) EndFences(order recovery.FenceEnd) error {
	switch waiting := e.waiting(); {
	case waiting != "":
		return errors.New("the edge is waiting for " + waiting)
	case order.Start != e.recovery.Head().Incarnation:
		return errors.New("the edge has started in doubt again since it was shown; look at it again")
	case e.restorer.busy(e.clock.Mono()):
		return errors.New("the edge is still restoring a backup's copy")
	}
	ending := &fenceEnd{}
	if order.KeepRestored {
		var err error
		if ending.Keep, err = e.needToKeep(); err != nil {
			return err
		}
	} else {
		e.endRestored()
	}
	e.state.Ending = ending
	e.recovery.EndDoubt()
	e.setNeeds()
	for _, a := range e.accounts {
		a.gate, a.renewAt, a.wake = e.log.Latest(), 0, 0
	}
	return nil
}

// needToKeep lists what the restored reservations need. They may exceed the fence, because
// releases can be lost with a disk, and then only the edge's own slack can make up for that.
func (e *Edge) needToKeep() (keep []wire.Amount, err error) {
	use := e.restoredUse()
	for _, a := range e.accounts {
		for _, s := range a.shares {
			need := use[s]
			delete(use, s)
			if excess := need - s.fence.held - max(0, s.slack()+s.fence.setAside()); excess > 0 {
				return nil, fmt.Errorf("the restored reservations exceed the fence on %s by %d kbps; release some of them, or end the fence without keeping them", e.linkName(s.link), excess)
			}
			if need > 0 {
				keep = append(keep, wire.Amount{Link: s.link, Kbps: need})
			}
		}
	}
	if len(use) > 0 {
		return nil, errors.New("some restored reservations are on links that this edge has no account for; release them first")
	}
	return keep, nil
}

// setNeeds brings the shares in line with the logged order.
func (e *Edge) setNeeds() {
	for _, s := range e.shares {
		s.fence.need = 0
	}
	if ending := e.state.Ending; ending != nil {
		for _, k := range ending.Keep {
			e.share(k.Link).fence.need = k.Kbps
		}
	}
	for _, a := range e.accounts {
		for _, s := range a.shares {
			e.touch(s)
		}
	}
}

// fenceOrder is what a report must ask of the account's steward, or nil.
func (e *Edge) fenceOrder(a *account) *wire.Keep {
	if e.state.Ending == nil || a.fenceUntil == 0 {
		return nil
	}
	return a.keep(func(s *share) unit.Kbps { return s.fence.need })
}

func (a *account) keep(amount func(*share) unit.Kbps) *wire.Keep {
	keep := &wire.Keep{}
	for _, s := range a.shares {
		keep.Amounts = append(keep.Amounts, wire.Amount{Link: s.link, Kbps: amount(s)})
	}
	return keep
}

// hearFence takes a statement's word on the fence. Within an epoch a fence can only end, so word
// that it has ended holds however late it comes.
func (e *Edge) hearFence(a *account, m *wire.Statement) {
	if a.fenceKnown && a.fenceUntil == 0 || m.FenceUntil != 0 && !m.Header.Full {
		return
	}
	a.fenceKnown, a.fenceUntil = true, m.FenceUntil
	e.recovery.DoubtUntil(m.FenceUntil)
	for _, s := range a.shares {
		s.fence.held = wire.AmountOf(m.Fenced, s.link)
		e.touch(s)
	}
}

// finishFenceEnd completes the order once no fence is left and the quota covers what is kept.
func (e *Edge) finishFenceEnd() {
	short := func(s *share) bool { return s.fence.need > 0 && s.used+s.fence.need > s.granted-s.returned }
	pending := func(a *account) bool {
		return !a.fenceKnown || a.fenceUntil != 0 || e.restored > 0 && slices.ContainsFunc(a.shares, short)
	}
	if e.state.Ending == nil || slices.ContainsFunc(e.accounts, pending) {
		return
	}
	e.state.Ending = nil
	e.saveState()
	e.keepRestored()
	e.setNeeds()
}

// acceptForfeit ends the reservations whose quota an operator freed while this edge was dead.
func (e *Edge) acceptForfeit(a *account, m *wire.Standing) {
	f := forfeit{Group: a.group, Epoch: m.Epoch}
	if !m.Forfeited || slices.Contains(e.state.Forfeits, f) {
		return
	}
	e.env.Note("an operator freed this edge's quota while it was dead, so its reservations on that steward's links end", "steward", e.plan.Stewards[a.group.Steward].Name)
	e.endOn(a)
	e.state.Forfeits = append(e.state.Forfeits, f)
	e.saveState()
}

func (e *Edge) linkName(id unit.LinkID) string {
	if limit := e.plan.Limit(id); limit != nil {
		id = limit.Link
	}
	return e.plan.Links[id].Name
}
