package bench

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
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

func (b *Bench) reserveOp(i uint32) *v1.Operation {
	r := &b.rec.Requests[i]
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
		Id: b.ids.id(i), Path: b.rec.Network.Paths[r.Path].Name, Kbps: uint32(r.Rate), Ttl: durationpb.New(r.TTL),
	}}}
}

func (b *Bench) releaseOp(i uint32) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: b.ids.id(i)}}}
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

// reply reads the result of a Reserve.
func (b *Bench) reply(r *record.Request, result *v1.Result) record.Reply {
	reply := record.Reply{Outcome: outcomeOf(result), Link: record.NoLink}
	switch reply.Outcome {
	case call.OK:
		reply.Expires = unit.TimeOf(result.GetAdmitted().GetExpiresAt().AsTime()).Sub(b.rec.Start)
	case call.Rejected:
		reply.Link = b.rec.Network.LinkOnPath(r.Path, result.GetRejected().Link)
		if reason := result.GetRejected().Reason; reason > 0 && reason < v1.Reason(call.Reasons) {
			reply.Reason = call.Reason(reason)
		}
	}
	return reply
}

func retryAfter(result *v1.Result) time.Duration {
	return result.GetRejected().GetRetryAfter().AsDuration()
}
