package dating_test

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/dating"
)

func TestOnlyACallFromAfterTheBreakIsDatedSo(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			before := time.Now()
			time.Sleep(time.Millisecond)
			broke, attempts := time.Now().Add(ahead), 0
			edge := func(r *v1.ReserveRequest) (*v1.ReserveResponse, error) { //nolint:unparam // It stands for a call.
				now := time.Now().Add(ahead)
				time.Sleep(time.Second) // The answer is slow.
				if attempts++; r.MadeAt.AsTime().After(broke) && !r.MadeAt.AsTime().After(now) {
					return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: new(v1.Reservation)}}, nil
				}
				rejection := &v1.Rejection{EdgeTime: timestamppb.New(now), RetryAfter: durationpb.New(time.Minute)}
				return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: rejection}}, nil
			}
			var clock dating.Clock
			request := &v1.ReserveRequest{Id: "tv"}
			expect := func(made time.Time, admitted bool, tries int) {
				t.Helper()
				attempts = 0
				if answer, _ := clock.Reserve(request, made, edge); (answer.GetAdmitted() != nil) != admitted || attempts != tries || request.MadeAt != nil {
					t.Errorf("an edge that is %v ahead answers %v to %v, after %d attempts", ahead, answer, request, attempts)
				}
			}
			time.Sleep(2 * time.Second) // A call within a round trip of the break cannot be told from an earlier one.
			expect(time.Now(), true, 2)
			expect(time.Now(), true, 1)
			expect(before, false, 2)
		})
	}
}

func TestANewCallsDateKeepsUpWithTheEdgesClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock dating.Clock
		clock.Hear(&v1.Rejection{EdgeTime: timestamppb.Now(), RetryAfter: durationpb.New(time.Minute)})
		time.Sleep(59 * time.Second)
		op := clock.DateNew(&v1.Operation{Call: &v1.Operation_Reserve{Reserve: new(v1.ReserveRequest)}})
		if age := time.Since(op.GetReserve().MadeAt.AsTime()); age < 59*time.Second/10 || age > 10*time.Second {
			t.Errorf("it is dated %v ago", age)
		}
	})
}
