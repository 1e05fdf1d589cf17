package traffic

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// caller makes and records the calls on one id.
type caller struct {
	*Load
	conn    *conn
	send    transport
	id      string
	timeout time.Duration
}

func (c caller) call(op history.Op) history.Op {
	if !op.Stray {
		c = c.failedOver()
	}
	op.Half, op.Gateway, op.Intrudes = c.conn.half, c.conn.gateway, history.TenantOf(c.id) != c.conn.tenant
	op.Edge, op.ID, op.Original, op.Sent = c.conn.edge, c.id, c.conn.original, c.Now()
	if c.conn.up() {
		ctx, cancel := context.WithTimeout(c.ctx, c.timeout)
		result, err := c.send(c.conn, ctx, c.request(op))
		if told := result.GetRejected().GetEdgeTime(); told != nil { // The edge has just lost its tail, and wants the call's date.
			dated := c.request(op)
			dated.GetReserve().MadeAt = timestamppb.New(told.AsTime().Add(op.Sent - c.Now()))
			result, err = c.send(c.conn, ctx, dated)
		}
		cancel()
		op.Done = c.Now()
		c.read(&op, result, err)
	} else {
		op.Done, op.Outcome = op.Sent, history.Unsent
	}
	c.noteOp(op)
	return op
}

// release repeats until it is acknowledged, as the API asks of a caller who is unsure.
func (c caller) release() {
	for c.ctx.Err() == nil {
		if c.failedOver().conn.up() && c.call(history.Op{Call: history.Release}).Outcome == history.Released {
			return
		}
		c.sleep(250 * time.Millisecond)
	}
}

func (c caller) request(op history.Op) *pb.Operation {
	id, group, kbps := history.Bare(op.ID), history.Bare(op.Asked.Group), uint32(op.Asked.Kbps)
	var victim string
	if op.Intrudes {
		victim = string(history.Only(history.TenantOf(op.ID)))
	}
	var options []*pb.Option
	if op.Fallback != 0 {
		options = []*pb.Option{{Kbps: kbps}, {Kbps: uint32(op.Fallback)}}
	}
	var wait *durationpb.Duration
	if op.Wait != c.network.Wait { // which overrides it with zero too
		wait = durationpb.New(op.Wait)
	}
	switch op.Call {
	case history.Reserve:
		path, links := op.Asked.Path, []string(nil)
		if route := c.network.Route(op.Edge, path); op.LastHop {
			path, links = "", route[len(route)-1:]
		}
		return &pb.Operation{Call: &pb.Operation_Reserve{Reserve: &pb.ReserveRequest{
			Id: id, Path: path, Links: links, Kbps: kbps, Ttl: durationpb.New(op.TTL),
			Group: group, Options: options, Wait: wait, Class: op.Tags.Class, Owner: op.Tags.Owner, Revision: op.Revision,
		}}}
	case history.Modify:
		modify := &pb.ModifyRequest{Id: id, Path: op.Asked.Path, Kbps: &kbps, Options: options, Wait: wait, Revision: op.Revision}
		if c.network.UpTo != 0 {
			modify.Group = &group
		}
		return &pb.Operation{Call: &pb.Operation_Modify{Modify: modify}}
	case history.Extend:
		extend := &pb.ExtendRequest{Id: id, Revision: op.Revision, Until: &pb.ExtendRequest_Ttl{Ttl: durationpb.New(op.TTL)}}
		if op.Until != 0 {
			extend.Until = &pb.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(c.start.Add(op.Until))}
		}
		return &pb.Operation{Call: &pb.Operation_Extend{Extend: extend}}
	case history.Hint:
		return &pb.Operation{Call: &pb.Operation_Hint{Hint: &pb.HintRequest{Id: id, Path: op.Asked.Path, Kbps: kbps, Group: group, Class: op.Tags.Class, Owner: op.Tags.Owner}}}
	case history.Release:
		return &pb.Operation{Call: &pb.Operation_Release{Release: &pb.ReleaseRequest{Id: id, Tenant: victim}}}
	default:
		return &pb.Operation{Call: &pb.Operation_Get{Get: &pb.GetRequest{Id: id, Tenant: victim}}}
	}
}

var definite = map[codes.Code]history.Outcome{
	codes.NotFound: history.NotFound, codes.AlreadyExists: history.Exists, codes.FailedPrecondition: history.Ended,
	codes.DataLoss: history.DataLoss, codes.InvalidArgument: history.Invalid, codes.ResourceExhausted: history.Shed,
	codes.Aborted: history.Aborted, codes.PermissionDenied: history.Denied, codes.Unauthenticated: history.Stranger,
}

func (c caller) read(op *history.Op, result *pb.Result, err error) {
	if failure := result.GetError(); failure != nil {
		err = status.Error(codes.Code(failure.GetCode()), failure.GetMessage())
	}
	switch {
	case err != nil:
		op.Outcome, op.Reason = history.Uncertain, status.Convert(err).Message()
		if outcome, ok := definite[status.Code(err)]; ok {
			op.Outcome = outcome
		} else if status.Code(err) == codes.Unavailable && strings.HasPrefix(op.Reason, "not the leader:") {
			op.Outcome = history.NotLeader
		} else {
			op.Garbled = status.Code(err) == codes.Internal
			c.conn.failed.Store(int64(op.Done))
		}
	case result.GetRejected() != nil:
		op.Outcome, op.Reason, op.Link = history.Rejected, result.GetRejected().GetReason().String(), c.firstName(result.GetRejected().GetLink())
		op.MayBeLive, op.Advisory = result.GetRejected().GetEarlierMayBeLive(), result.GetRejected().GetAdvisory()
		if op.Reason == history.OverLimit {
			op.Limit = result.GetRejected().GetLimit().String()
		}
	case result.GetHinted() != nil:
		op.Outcome = history.Hinted
	case result.GetReleased() != nil:
		op.Outcome = history.Released
	default:
		shown := cmp.Or(result.GetAdmitted(), result.GetReservation())
		op.Outcome, op.Got, op.Incarnation = history.Live, c.reservation(op.Edge, shown), shown.GetIncarnation()
	}
}

func (l *Load) reservation(edge string, r *pb.Reservation) history.Reservation {
	links := slices.Clone(r.GetLinks())
	for i, link := range links {
		links[i] = l.firstName(link)
	}
	got := history.Reservation{
		ID:    history.Qualified(r.GetTenant(), r.GetId()),
		Terms: history.Terms{Path: r.GetPath(), Kbps: history.Kbps(r.GetKbps()), Group: history.Qualified(r.GetTenant(), r.GetGroup())},
		Tags:  history.Tags{Class: r.GetClass(), Owner: r.GetOwner()}, Stranded: r.GetStranded(),
		Expires: l.offset(r.GetExpiresAt()), Revision: r.GetRevision(), Unconfirmed: r.GetUnconfirmed(),
		Astray:  !slices.Equal(links, l.network.Route(edge, r.GetPath())),
		Renamed: slices.ContainsFunc(r.GetLinks(), func(link string) bool { return strings.HasSuffix(link, history.NewName) }),
	}
	if got.Astray {
		got.Links = strings.Join(links, ",")
	}
	return got
}

func (l *Load) offset(t *timestamppb.Timestamp) time.Duration { return t.AsTime().Sub(l.start) }

// firstName is what the record calls a link. The other direction of a circuit keeps its own name, which no path has.
func (l *Load) firstName(link string) string {
	if circuit, _, _ := strings.Cut(link, "/"); l.network.FullName(circuit) == link {
		link = circuit
	}
	return strings.TrimSuffix(link, history.NewName)
}
