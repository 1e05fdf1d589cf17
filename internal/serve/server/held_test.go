package server

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

func TestAReserveThatWaitsLongInItsStreamIsRefused(t *testing.T) {
	const hold, size = 2 * time.Second, 1000
	f := start(t, Config{longestHold: hold})
	f.node.stall()
	stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
	send := func(operations ...*v1.Operation) {
		if err := stream.Send(&v1.BatchRequest{Operations: operations}); err != nil {
			t.Fatal(err)
		}
	}
	const ahead = streamWindow / (size + callLoad)
	for range ahead {
		send(reserves(size)...)
	}
	f.node.await(ahead * size)
	send(reserves(1)[0], &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: "other"}}})
	time.Sleep(2 * hold)
	f.node.resume()
	for range ahead {
		must(stream.Recv())
	}
	if late := must(stream.Recv()).Results; codes.Code(late[0].GetError().GetCode()) != codes.ResourceExhausted || late[1].GetReleased() == nil {
		t.Errorf("the late batch gets %v", late)
	}
	send(reserves(1)...)
	if fresh := must(stream.Recv()).Results; fresh[0].GetAdmitted() == nil {
		t.Errorf("the next batch gets %v", fresh)
	}
}

func TestABatchSaysThatAModifyWasOutdated(t *testing.T) {
	b := new(batch)
	for _, stale := range []bool{true, false} {
		if got := b.result(call.Modify, &call.Answer{Stale: stale}); got.GetOutdated() != stale {
			t.Errorf("got %v, where stale is %v", got, stale)
		}
		b.release()
		b.release()
		b = new(batch)
	}
}
