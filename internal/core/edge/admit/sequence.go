package admit

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// This file orders the requests that have a sequence. An id's highest is in its live entry, or else in its tombstone's bar.

var (
	needsUpgrade  = call.Answer{Outcome: call.Unsupported, Cause: "Ensure, and a Release with a sequence, need feature version 8; run `headroom finish-upgrade` once every node has release 0.9.0"}
	madeByReserve = call.Answer{Outcome: call.Exists, Cause: "this id was made by Reserve, so it has no sequence"}
	otherWish     = call.Answer{Outcome: call.Exists, Cause: "this sequence has been used with other terms; raise it whenever they change"}
)

func malformedSequenced(r *call.Request) *call.Answer {
	switch {
	case r.Sequence == 0:
		return call.Invalidf("sequence must be above zero; a time in milliseconds will do")
	case r.Revision != 0:
		return call.Invalidf("give a revision or a sequence, not both")
	case r.Op != call.Ensure:
		return nil
	}
	// An Ensure states all of its terms, so it takes none from the reservation that it finds.
	options := r.Options
	if len(options) == 0 {
		options = make([]call.Option, 1)
	}
	for _, o := range options {
		if lacks := (routeField | rateField) &^ givenBy(r, o); lacks != 0 {
			return call.Invalidf("give kbps, and a path or links, in the request or in each of its options")
		}
	}
	return nil
}

// unsequenced refuses a request with a sequence while some node may be unable to read that in a log.
func (d *Desk) unsequenced() *call.Answer {
	switch {
	case d.Router.Plan.Allows(plan.GrowthFeatures):
		return nil
	case !d.Mode().PlanCurrent:
		return &planBehind
	}
	return &needsUpgrade
}

// wishOf identifies what an Ensure asks for. It is never the fingerprint of a Reserve with the same terms.
func wishOf(r *call.Request) book.Wish { return book.Wish(cmp.Or(^fingerprint(r)&^book.Unmet, 2)) }

// highest returns what is known of an id's highest sequence.
func (d *Desk) highest(k book.Key, entry *book.Entry) book.Bar {
	if entry.Rate != 0 {
		return entry.Bar()
	}
	return d.BarOf(k)
}

// bars reports whether a request comes too late to change anything. A Release may be repeated.
func bars(known book.Bar, r *call.Request) bool {
	return r.Sequence < known.Sequence || r.Sequence == known.Sequence && known.Released() && r.Op == call.Ensure
}

// overtaken is bars for any request.
func (d *Desk) overtaken(r *call.Request) bool {
	if r.Sequence == 0 {
		return false
	}
	k := keyOf(r)
	entry, _ := d.Find(k)
	return bars(d.highest(k, &entry), r)
}

// release ends a reservation, and leaves its id dead to all but the sequences above its own.
func (d *Desk) release(r *call.Request, k book.Key) *call.Answer {
	entry, state := d.Find(k)
	known := d.highest(k, &entry)
	if r.Sequence == 0 && known.Sequence == 0 {
		return d.end(r, k, &entry, state)
	}
	if r.Sequence != 0 {
		if refusal := d.unsequenced(); refusal != nil {
			return refusal
		} else if bars(known, r) {
			return &done
		}
	}
	closedUntil, dead := d.Book.DeadUntil(k)
	closed := dead && known.Sequence == 0 // What has ended with no sequence is dead to all.
	a := d.end(r, k, &entry, state)
	switch {
	case a.Outcome != call.OK, state == book.Live && !means(r, &entry):
	case r.Sequence == 0, closed && !d.Router.Plan.Allows(plan.MendedFeatures): // An earlier release would go by the bar alone.
		d.Bar(k, r.Tenant, book.Bar{})
	default:
		if closed { // A box that tries again must not prolong that.
			d.KeepClosed(k, r.Tenant, closedUntil)
		}
		d.Bar(k, r.Tenant, book.Bar{Sequence: r.Sequence, Last: known.Last})
	}
	return a
}
