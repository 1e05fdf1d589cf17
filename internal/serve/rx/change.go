package rx

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
)

var overtaken = refusal(diameter.UnableToComply, "by its End-to-End Identifier, a later request has changed the session already")

// unwritten is an update that was granted because the reservations cover it, although the edge may not have recorded it.
type unwritten struct {
	From  uint64 // It builds on this revision of the reservation upward.
	Terms terms
}

// change sets the rates and renews the session, in one step. If it is refused, both stay as they were.
func (a *authorization) change(ctx context.Context, e *edge) *result {
	for {
		known := a.table.stateOf(a.session)
		before := e.read(ctx, time.Now().Add(retryTime), a.session.key, known)
		switch {
		case before.ok():
		case !before.isGone() && a.needsNoMore(known):
			return a.carryOn(known)
		default:
			return a.fail(e, before)
		}
		if r := a.changeFrom(ctx, e, known, before); r != nil {
			return r
		}
	}
}

// needsNoMore reports whether a request is covered whatever its edge would say. The rates that this gateway has seen do not show that,
// since another may have lowered them unseen. They only keep a false claim from raising the call.
func (a *authorization) needsNoMore(known state) bool {
	wanted, refused := terms{}.after(a.wish)
	fits := func(d direction) bool { return kbps(wanted[d].Kbps) <= known.legs[d].Kbps }
	claimed := a.wish.covered && refused == nil && fits(up) && fits(down)
	return (claimed || len(a.wish.components) == 0) && time.Until(known.sureUntil()) > grace
}

// carryOn grants a request that the edge has not recorded, for the time that the reservations are known to have left.
func (a *authorization) carryOn(known state) *result {
	return &result{code: diameter.Success, lifetime: max(min(a.until(known.sureUntil()), a.ttl)-grace, time.Second)}
}

// changeFrom returns nil if somebody else has changed the reservations since they were read.
func (a *authorization) changeFrom(ctx context.Context, e *edge, known state, before outcome) *result {
	held := before.terms()
	if u := known.unwritten; u != nil && u.From == before.held[up].GetRevision() {
		held = u.Terms
	}
	last := held.stamp()
	if slices.Index(last.applied, a.wish.digest) > 0 { // This is a copy, and others have followed the original.
		return a.grant(e, before, a.until(before.ends), known.unwritten)
	}
	wanted, refused := held.after(a.wish)
	next, moved := last.after(a.wish), a.hasLeft(e, before.held[up].GetOwner())
	if time.Until(before.ends) > a.ttl+clockError {
		next.ttl = a.ttl
	}
	follows := known.served == a.via && known.request == last.latest && !a.wish.resent // A copy's place on a connection says nothing of its age.
	switch inOrder := follows || !last.hasPassed(a.wish.id); {
	case refused != nil:
		return refused
	case inOrder:
		next.latest = a.wish.id
	case next.ttl > 0 || !wanted.covers(held):
		return overtaken
	}
	if moved && (wanted[up].Kbps > held[up].Kbps || wanted[down].Kbps > held[down].Kbps) {
		return refusal(serviceNotAuthorized, "the subscriber has left edge %s, where the session is reserved", e.id)
	}

	wanted = wanted.stamped(next)
	// The stamp must change if another gateway could otherwise end the call: as an admit that it refused, or by a shortened lifetime.
	mayBeStray := last.tag != "" && len(last.applied) <= 1 && !a.wish.update && !known.granted
	mayKeepStamp := !mayBeStray && before.terms().stamp().ttl == 0
	onlyRenews := mayKeepStamp && wanted.media() == before.terms().media()
	o, renewed := a.write(ctx, e, before, wanted, !moved, onlyRenews)
	// Only one gateway may grant what the edge has not recorded. Its lowering could otherwise undo another's return to the old rate.
	isScribe := known.wrote != "" && known.wrote == before.terms().stamp().tag
	switch { // An edge may refuse a new group, and still renew.
	case next.ttl > 0, o.ok(), o.is(codes.Aborted), o.isGone():
	case onlyRenews:
		o, renewed = a.write(ctx, e, before, before.terms(), !moved, false)
	case mayKeepStamp && before.terms().covers(wanted) && !o.rejection.GetAdvisory():
		kept, renewed := a.write(ctx, e, before, before.terms(), !moved, true) // This moves the revision, so the lowering can no longer land.
		left := a.until(before.ends)
		if renewed {
			left = a.left()
		}
		switch {
		case !kept.ok():
		case isScribe:
			return a.grant(e, kept, left, &unwritten{kept.held[up].GetRevision(), wanted})
		case a.wish.covered:
			return a.grant(e, kept, left, nil)
		default:
			return e.refusalFor(o)
		}
	}
	a.noteWritten(a.session, o, wanted)
	switch {
	case o.ok() && renewed:
		return a.grant(e, o, a.left(), nil)
	case o.ok() && a.advised:
		a.table.locked(func() { a.session.grantedAs(o) })
		return a.letThrough(e, passFrom(o, o.terms()))
	case o.rejection.GetAdvisory() && !moved:
		return a.letThrough(e, passFrom(before, wanted))
	case o.ok():
		return a.grant(e, o, a.until(before.ends), nil)
	case o.is(codes.Aborted):
		return nil
	case o.isGone():
	case onlyRenews && !isScribe && len(a.wish.components) == 0:
		return a.grant(e, before, a.until(before.ends), nil)
	case isScribe && (onlyRenews || (o.unsure || o.rejection != nil) && mayKeepStamp && before.terms().covers(wanted)):
		return a.grant(e, before, a.until(before.ends), &unwritten{before.held[up].GetRevision(), wanted})
	case a.wish.covered && (onlyRenews || !o.unsure) && before.terms().covers(wanted): // Nothing is left to land later.
		return a.grant(e, before, a.until(before.ends), known.unwritten)
	case o.unsure && !wanted.covers(held): // Neither answer would be sure to be covered.
		a.table.locked(func() { a.abort(a.session, unconfirmed) })
	case o.unsure && slices.Contains(known.strays, last.tag):
		a.noteStray(wanted)
	}
	return a.fail(e, o)
}

func (s *Server) noteWritten(call *session, o outcome, wanted terms) {
	if o.terms() == wanted {
		s.table.locked(func() { call.wrote = wanted.stamp().tag })
	}
}

// hasLeft reports whether the topology has given a subscriber to another edge, whose links the reservations do not cover.
func (a *authorization) hasLeft(e *edge, owner string) bool {
	subscriber, err := netip.ParseAddr(owner)
	if err != nil {
		return false
	}
	id, err := a.config.Fleet.EdgeOf(subscriber)
	return err == nil && id != e.id
}

// write changes the terms. A session that may not be renewed goes on to its old expiry.
func (a *authorization) write(ctx context.Context, e *edge, before outcome, wanted terms, renew, once bool) (o outcome, renewed bool) {
	modify, lastTry := a.session.key.modify(before, wanted), time.Now().Add(retryTime)
	if once {
		lastTry = time.Time{}
	}
	if renew {
		renewal := func() []*v1.Operation { return slices.Concat(modify, both(a.extend)) }
		if o = a.applyWithTTL(ctx, e, lastTry, renewal); o.culprit >= len(modify) {
			o = a.settleForLess(ctx, e, o, time.Until(before.ends), renewal)
		}
		if o.ok() || o.culprit < len(modify) || o.unsure {
			return o, true
		}
		if a.advised = o.rejection.GetAdvisory(); o.culprit == len(modify) && o.rejection != nil {
			// The batch stopped at the first direction. The other's links must count this call too, or a second would give way there.
			e.applyUntil(ctx, time.Time{}, []*v1.Operation{a.extend(down), a.extend(up)})
		}
	}
	return e.applyUntil(ctx, lastTry, modify), false
}

func (k key) modify(before outcome, wanted terms) []*v1.Operation {
	return both(func(d direction) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Modify{Modify: &v1.ModifyRequest{
			Id: k.id(d), Kbps: &wanted[d].Kbps, Group: &wanted[d].Group, Wait: durationpb.New(quotaWait),
			Revision: before.held[d].GetRevision(), Incarnation: new(before.held[d].GetIncarnation()),
		}}}
	})
}

func (a *authorization) extend(d direction) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{
		Id: a.session.key.id(d), Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(a.ttl)},
	}}}
}
