package edge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"headroom/internal/core/commitlog"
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

// fencing carries an operator's order to the stewards, and sets quota aside meanwhile.
type fencing struct {
	quota    *quota
	records  *recorder
	restored *restoredSums
	recovery *recovery.Machine
	log      *commitlog.Log
}

// order returns the order that stands, or nil.
func (fc *fencing) order() *fenceEnd { return fc.records.state.Ending }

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

// earlierGeneration is the epoch of a forfeiture that was made before its steward was refounded.
const earlierGeneration = ^unit.Epoch(0)

// begin logs the order that an operator's word calls for.
func (fc *fencing) begin(word recovery.FenceEnd) error {
	order, err := fc.draftOrder(word.Fences)
	if err != nil {
		return err
	}
	if word.KeepRestored {
		fc.measureKept(order)
		if err := cmp.Or(fc.checkCopies(order), fc.checkRoom(order)); err != nil {
			return err
		}
	} else {
		order.Drop = true
	}
	if fc.order() == nil {
		fc.noteNothingCredited()
	}
	if len(order.Only) == 0 {
		fc.recovery.EndDoubt()
	} else {
		fc.recovery.TakeWord(fc.wordOf(order))
	}
	fc.setOrder(order)
	return nil
}

// wordOf says which incarnations an order settles that leaves some fences. What belongs to those is still restored.
func (fc *fencing) wordOf(order *fenceEnd) (word lineage.Word) {
	for _, name := range order.Only {
		if name != wire.BeforeRefounding {
			word.Named = append(word.Named, name)
		}
	}
	if order.ends(wire.BeforeRefounding) { // That fence stands for every incarnation before the first that has its own.
		staying := slices.DeleteFunc(fc.quota.describeFences(), func(f view.Fence) bool { return order.ends(f.Name) })
		word.Before = fc.recovery.Head().Incarnation
		for _, f := range staying {
			if lineage.Precedes(f.Name, word.Before) {
				word.Before = f.Name
			}
		}
	}
	return word
}

// draftOrder chooses the fences: those that are named, and those that a standing order ends already.
func (fc *fencing) draftOrder(named []unit.IncarnationID) (*fenceEnd, error) {
	order, fences := &fenceEnd{Plan: fc.quota.plan.Rank()}, fc.quota.describeFences()
	chosen := func(f view.Fence) bool {
		if standing := fc.order(); standing != nil && standing.ends(f.Name) {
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
	if n := fc.restoredUnder(slices.DeleteFunc(fences, chosen)); n > 0 {
		return nil, fmt.Errorf("%d of the restored reservations may belong to a fence that would stay; end that too, or wait until they have been renewed or released", n)
	}
	return order, nil
}

// restoredUnder counts the restored reservations that the incarnations behind some fences may have changed
// last. An order that leaves those fences says nothing of their true terms, so it can neither keep nor drop them.
func (fc *fencing) restoredUnder(fences []view.Fence) (count int) {
	runs := fc.recovery.Record().Lineage.Index()
	for run, entries := range fc.restored.byRun {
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
func (fc *fencing) measureKept(order *fenceEnd) {
	order.Keep, order.Until, order.Plan = nil, 0, fc.quota.plan.Rank()
	if order.Drop {
		return
	}
	order.Until = fc.restored.until
	for _, s := range fc.quota.shares {
		if need := fc.restored.on(s); need > 0 {
			order.Keep = append(order.Keep, wire.Amount{Link: s.link, Kbps: need})
		}
	}
	slices.SortFunc(order.Keep, func(a, b wire.Amount) int { return cmp.Compare(a.Link, b.Link) })
}

// checkCopies refuses to take the restored reservations for all that there are, while the log is known to lack
// records and a backup may yet give them.
func (fc *fencing) checkCopies(order *fenceEnd) error {
	record, unread := fc.recovery.Record(), fc.quota.recoverer.copies.unread()
	settles := func(incarnation unit.IncarnationID) bool {
		return len(order.Only) == 0 || fc.wordOf(order).Settles(incarnation)
	}
	if len(unread) == 0 || !slices.ContainsFunc(record.Lacks(), settles) {
		return nil
	}
	return fmt.Errorf("the restored log is incomplete, and backup %s may hold the rest; start that node, or give it a new folder or retire it if its disk is lost", fc.quota.plan.Nodes[unread[0]].Name)
}

// checkRoom refuses an order that keeps more than its fences hold. That is no rarity, because releases
// can be lost with a disk, so the edge's own slack may make up for it.
func (fc *fencing) checkRoom(order *fenceEnd) error {
	held, refounded := map[unit.LinkID]unit.Kbps{}, map[unit.LinkID]bool{}
	for _, a := range fc.quota.accounts {
		for _, f := range a.fences.covered(order) {
			for _, line := range f.Lines {
				held[line.Link] += line.Kbps
				refounded[line.Link] = refounded[line.Link] || f.Name == wire.BeforeRefounding
			}
		}
	}
	for _, need := range order.Keep {
		s := fc.quota.shares[need.Link]
		if s == nil || s.account == nil {
			return errors.New("some restored reservations are on links that this edge has no account for; release them first")
		}
		excess := need.Kbps - held[s.link] - max(0, s.slack()+s.setAside())
		if over := need.Kbps + s.used - s.capacity; refounded[s.link] && over > 0 { // Such a fence becomes quota only once the link fits.
			return fmt.Errorf("with the restored reservations, this edge exceeds the capacity of %s by %d kbps; release some of them, or end the fence without keeping them", fc.linkName(s.link), over)
		}
		if excess > 0 {
			return fmt.Errorf("the restored reservations exceed the fence on %s by %d kbps; release some of them, or end the fence without keeping them", fc.linkName(s.link), excess)
		}
	}
	return nil
}

// noteNothingCredited spares the edge from setting its slack aside while it waits to hear of its fences
// again. With no order standing, no grant so far has come out of them.
func (fc *fencing) noteNothingCredited() {
	for _, a := range fc.quota.accounts {
		for i := range a.fences.list {
			lines := slices.Clone(a.fences.list[i].Lines)
			for j := range lines {
				if s := fc.quota.shares[lines[j].Link]; s != nil {
					lines[j].Granted = s.granted
				}
			}
			a.fences.list[i].Lines = lines
		}
	}
}

// setOrder logs an order, and passes it on once that is synced.
func (fc *fencing) setOrder(order *fenceEnd) {
	fc.records.state.Ending = order
	fc.records.saveState()
	fc.setNeeds()
	for _, a := range fc.quota.accounts {
		a.gate, a.renewAt, a.wake = fc.log.Latest(), 0, 0
	}
}

// setNeeds brings the shares in line with the logged order.
func (fc *fencing) setNeeds() {
	for _, s := range fc.quota.shares {
		s.fence.need = 0
	}
	if order := fc.order(); order != nil {
		for _, k := range order.Keep {
			if s := fc.quota.shares[k.Link]; s != nil {
				s.fence.need = k.Kbps
			}
		}
		for _, s := range fc.quota.shares {
			if s.fence.need == 0 && order.Plan != fc.quota.plan.Rank() {
				s.fence.need = s.of.fence.need // The limit may be new, and the reservations of any class.
			}
		}
	}
	for _, a := range fc.quota.accounts {
		fc.lowerNeeds(a.shares)
		fc.setCover(a)
	}
}

// lowerNeeds stops setting quota aside for restored reservations that have ended or become ordinary.
func (fc *fencing) lowerNeeds(shares []*share) {
	for _, s := range shares {
		if s.fence.need > 0 {
			s.fence.need = min(s.fence.need, fc.restored.on(s))
			fc.log.NoteFreed() // Until this is synced, neither a fence nor a return may give up the difference.
			fc.quota.touch(s)
		}
	}
}

func (fc *fencing) dropping() bool {
	return fc.order() != nil && fc.order().Drop && fc.restored.count > 0
}

// setCover notes on an account's shares what the fences that are being ended hold. One that may lapse
// before the kept reservations expire is no cover for them, so another's credit must stay set aside.
func (fc *fencing) setCover(a *account) {
	for _, s := range a.shares {
		s.fence = fencePart{need: s.fence.need, granted: math.MaxInt64}
	}
	fc.quota.touchAll()
	if fc.order() == nil {
		return
	}
	for _, f := range a.fences.covered(fc.order()) {
		if f.Until < fc.order().Until {
			continue
		}
		for _, line := range f.Lines {
			if s := fc.quota.shares[line.Link]; s != nil && s.account == a {
				s.fence.held, s.fence.granted = s.fence.held+line.Kbps, min(s.fence.granted, line.Granted)
			}
		}
	}
}

// fenceOrder is what a report must ask of the account's steward, or nil.
func (fc *fencing) fenceOrder(a *account) *wire.FenceEnd {
	order := fc.order()
	if order == nil || a.carriedOut(order) {
		return nil
	}
	a.gate = max(a.gate, fc.log.LastFree())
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

// owesForfeit reports whether an operator freed this edge's quota while it was dead, and its reservations have yet to end.
func (fc *fencing) owesForfeit(a *account) bool {
	_, owed := fc.owedForfeit(a)
	return owed
}

func (fc *fencing) owedForfeit(a *account) (f forfeit, owed bool) {
	done := fc.records.state.Forfeits
	f = forfeit{Group: a.group, Epoch: a.standing.Epoch}
	if a.standing.Forfeited && !slices.Contains(done, f) {
		return f, true
	}
	f.Epoch = earlierGeneration
	return f, a.standing.ForfeitedUpTo != unit.Mark{} && !slices.Contains(done, f)
}

func (fc *fencing) linkName(id unit.LinkID) string {
	if limit := fc.quota.plan.Limit(id); limit != nil {
		id = limit.Link
	}
	return fc.quota.plan.Links[id].Name
}
