package bench

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// idMaker names requests. Ids are as long as a UUID, so that edges use as much memory and disk
// as with real callers, and differ between runs.
type idMaker [36]byte

func newIDMaker() (m idMaker) {
	copy(m[:], "bench-"+rand.Text()+"0000")
	return m
}

func (m idMaker) id(request uint32) string {
	var n [4]byte
	binary.BigEndian.PutUint32(n[:], request)
	hex.Encode(m[len(m)-2*len(n):], n[:])
	return string(m[:])
}

// request is the inverse of id. It reports false for an id of another run.
func (m idMaker) request(id string) (uint32, bool) {
	const digits = 8
	suffix, ours := strings.CutPrefix(id, string(m[:len(m)-digits]))
	n, err := strconv.ParseUint(suffix, 16, 32)
	return uint32(n), ours && err == nil
}

func (b *Bench) reserveOp(i uint32) *v1.Operation { return b.opFor(b.rec.Reserve(i, b.ids.id(i))) }

func (b *Bench) hintOp(i uint32) *v1.Operation {
	c := b.rec.HintFor(&b.rec.Requests[i], b.ids.id(i))
	return &v1.Operation{Call: &v1.Operation_Hint{Hint: &v1.HintRequest{Id: c.ID, Path: c.Path, Kbps: uint32(c.Rate), Class: c.Class, Group: c.Group}}}
}

// opFor takes a Reserve or an Ensure.
func (b *Bench) opFor(c call.Request) *v1.Operation {
	r := &v1.ReserveRequest{Id: c.ID, Path: c.Path, Kbps: uint32(c.Rate), Ttl: durationpb.New(c.TTL), Class: c.Class, Group: c.Group, Owner: c.Owner}
	for _, o := range c.Options {
		r.Options = append(r.Options, &v1.Option{Path: o.Path, Kbps: uint32(o.Rate)})
	}
	if !c.Selective {
		r.Wait = durationpb.New(c.Wait) // Even zero is given, or the topology's wait would hide the first decision.
	}
	if b.cfg.Ensure || c.Op == call.Ensure {
		return ensureOp(r, admitSequence)
	}
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}}
}

// A renewal asks only for the option that was admitted, since a record has one rate for each request. That is another wish.
const admitSequence, renewalSequence = 1, 2

func ensureOp(r *v1.ReserveRequest, sequence uint64) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Ensure{Ensure: &v1.EnsureRequest{
		Id: r.Id, Sequence: sequence, Path: r.Path, Kbps: r.Kbps, Ttl: r.Ttl, Class: r.Class, Group: r.Group, Owner: r.Owner, Options: r.Options, Wait: r.Wait,
	}}}
}

func (b *Bench) extendOp(i uint32) *v1.Operation {
	if b.cfg.Ensure {
		op := b.reserveOp(i)
		wish := op.GetEnsure()
		if wish.Sequence, wish.Wait = renewalSequence, durationpb.New(0); len(wish.Options) > 0 {
			wish.Options = wish.Options[b.rec.Requests[i].Option:][:1]
		}
		return op
	}
	until := &v1.ExtendRequest_Ttl{Ttl: durationpb.New(b.rec.Requests[i].TTL)}
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: b.ids.id(i), Until: until}}}
}

func (b *Bench) releaseOp(i uint32) *v1.Operation {
	r := &v1.ReleaseRequest{Id: b.ids.id(i)}
	if b.cfg.Ensure {
		r.Sequence = renewalSequence
	}
	return &v1.Operation{Call: &v1.Operation_Release{Release: r}}
}

func (b *Bench) getOp(i uint32) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: b.ids.id(i)}}}
}

func opsFor(requests []uint32, op func(uint32) *v1.Operation) []*v1.Operation {
	ops := make([]*v1.Operation, len(requests))
	for n, i := range requests {
		ops[n] = op(i)
	}
	return ops
}

// reply reads the result of a Reserve or an Extend.
func (b *Bench) reply(r *record.Request, result *v1.Result) record.Reply {
	return b.rec.Reply(r, new(answerOf(result)))
}

// answerOf puts a result in the form that the simulator gives.
func answerOf(result *v1.Result) call.Answer {
	a := call.Answer{Outcome: outcomeOf(result), Link: result.GetRejected().GetLink()}
	if reason := result.GetRejected().GetReason(); reason > 0 && reason < v1.Reason(call.Reasons) {
		a.Reason = call.Reason(reason)
	}
	if shown := cmp.Or(result.GetAdmitted(), result.GetReservation()); shown != nil {
		a.Reservation = reservationOf(shown)
	}
	return a
}

func reservationOf(r *v1.Reservation) call.Reservation {
	return call.Reservation{
		Path: r.Path, Links: r.Links, Rate: unit.Kbps(r.Kbps), Expires: unit.TimeOf(r.ExpiresAt.AsTime()),
		Class: r.Class, Group: r.Group, Owner: r.Owner, Unconfirmed: r.Unconfirmed,
	}
}

func retryAfter(result *v1.Result) time.Duration {
	return result.GetRejected().GetRetryAfter().AsDuration()
}
