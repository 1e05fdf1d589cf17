package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// blind answers nothing until it is back on an empty disk, and then admits only what was made since.
type blind struct {
	v1.UnimplementedAdmissionServiceServer
	outage
	back time.Time
}

func (b blind) Reserve(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	switch {
	case time.Now().Before(b.back):
		return nil, b.said
	case r.MadeAt.AsTime().Before(b.back):
		late := rejection(v1.Reason_REASON_CATCHING_UP, time.Minute)
		late.EdgeTime = timestamppb.Now()
		return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: late}}, nil
	}
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: &v1.Reservation{Id: r.Id}}}, nil
}

func (b blind) Batch(ctx context.Context, batch *v1.BatchRequest) (*v1.BatchResponse, error) {
	response := new(v1.BatchResponse)
	for _, op := range batch.Operations {
		r, err := b.Reserve(ctx, op.GetReserve())
		if err != nil {
			return nil, err
		}
		result := &v1.Result{Result: &v1.Result_Admitted{Admitted: r.GetAdmitted()}}
		if r.GetRejected() != nil {
			result.Result = &v1.Result_Rejected{Rejected: r.GetRejected()}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// outage is what a call meets for its first three seconds.
type outage struct {
	refused, unanswered bool  // It finds no connection.
	said                error // Otherwise it is told this.
}

// expectBarred fails if a Reserve or an atomic batch that begins in an outage is admitted after it, or a new one is not.
func expectBarred(t *testing.T, o outage) {
	for _, atomic := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			edge, l, s := blind{outage: o, back: time.Now().Add(3 * time.Second)}, bufconn.Listen(1<<16), grpc.NewServer()
			v1.RegisterAdmissionServiceServer(s, edge)
			go func() { _ = s.Serve(l) }()
			defer s.Stop()
			c, err := client.New("localhost:1", client.Options{Patience: 30 * time.Second, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				if o.refused && time.Now().Before(edge.back) {
					return nil, errors.New("connection refused")
				}
				if o.unanswered {
					time.Sleep(time.Until(edge.back))
				}
				return l.DialContext(ctx)
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = c.Close() }()
			for _, isNew := range []bool{false, true} {
				if r := (&v1.ReserveRequest{Id: "r1"}); atomic {
					_, err = c.Atomic(t.Context(), &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
				} else {
					_, err = c.Reserve(t.Context(), r)
				}
				if (err == nil) != isNew {
					t.Errorf("%+v, atomic = %v, new = %v: %v", o, atomic, isNew, err)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// The edge may have run on while only this client could not reach it, and another caller may have released the id meanwhile.
func TestACallThatFoundNoConnectionBeforeALostDiskIsNotNew(t *testing.T) {
	expectBarred(t, outage{refused: true})
	expectBarred(t, outage{unanswered: true})
}

func TestKnownIssueACallThatBeganInAnOutageIsLateAfterALostDisk(t *testing.T) {
	expectBarred(t, outage{said: errGateway})
}
