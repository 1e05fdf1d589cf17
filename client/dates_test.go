package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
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
	case time.Since(b.back) < b.wait:
		return nil, status.Error(codes.Unavailable, "it is starting")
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
	refused bool          // It finds no connection.
	said    error         // Otherwise it is told this.
	wait    time.Duration // The edge then says for so long that it is starting.
}

// passesOutage fails unless a Reserve and an atomic batch that begin in an outage are admitted, or else are not.
func passesOutage(t *testing.T, o outage, admitted bool) {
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
				conn, err := l.DialContext(ctx)
				return fromCaller{conn}, err
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = c.Close() }()
			if r := (&v1.ReserveRequest{Id: "r1"}); atomic {
				_, err = c.Atomic(t.Context(), &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
			} else {
				_, err = c.Reserve(t.Context(), r)
			}
			if (err == nil) != admitted {
				t.Errorf("%+v, atomic = %v: %v", o, atomic, err)
			}
		})
	}
}

var callerAddress, proxyAddress = &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 5000}, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 50001}

type fromCaller struct{ net.Conn }

func (fromCaller) LocalAddr() net.Addr { return callerAddress }

func notPassedOn(from net.Addr) error { return status.Error(codes.Unavailable, api.NotPassedOn(from)) }

func TestACallIsDatedByItsFirstAttemptThatLeft(t *testing.T) {
	passesOutage(t, outage{refused: true}, true)
	passesOutage(t, outage{said: notPassedOn(callerAddress)}, true)
	passesOutage(t, outage{said: errGateway}, false)
}

func TestKnownIssueACallThroughAProxyIsLateAfterALostDisk(t *testing.T) {
	passesOutage(t, outage{said: notPassedOn(proxyAddress)}, false)
}

func TestKnownIssueACallThatWaitsThroughALongStartIsLate(t *testing.T) {
	passesOutage(t, outage{said: notPassedOn(callerAddress), wait: 10 * time.Second}, false)
}

// A machine that is off refuses no connection, so the first attempt waits for one.
func TestACallThatAwaitsAConnectionIsDatedByThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge, l, s := blind{back: time.Now().Add(3 * time.Second)}, bufconn.Listen(1<<16), grpc.NewServer()
		v1.RegisterAdmissionServiceServer(s, edge)
		go func() { _ = s.Serve(l) }()
		defer s.Stop()
		c, err := client.New("localhost:1", client.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			time.Sleep(time.Until(edge.back))
			return l.DialContext(ctx)
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = c.Close() }()
		var calls sync.WaitGroup
		for i := range 20 { // So many share batches.
			calls.Go(func() {
				var err error
				if r := (&v1.ReserveRequest{Id: "r1"}); i == 0 {
					_, err = c.Atomic(t.Context(), &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
				} else {
					_, err = c.Reserve(t.Context(), r)
				}
				if err != nil {
					t.Errorf("call %d: %v", i, err)
				}
			})
		}
		calls.Wait()
	})
}

// The edge may have run on while only this client could not reach it, and another caller may have released the id meanwhile.
func TestKnownIssueACallThatFoundNoConnectionBeforeALostDiskPassesForNew(t *testing.T) {
	passesOutage(t, outage{refused: true}, true)
}
