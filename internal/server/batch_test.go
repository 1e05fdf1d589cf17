package server

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// FuzzBatchDecoder checks that reusing messages changes nothing: no field leaks from one operation to the next.
func FuzzBatchDecoder(f *testing.F) {
	var batch v1.BatchRequest
	for _, r := range []*v1.ReserveRequest{
		{Id: "a", Links: []string{"x", "y"}, Kbps: 5, Ttl: durationpb.New(1500 * time.Millisecond)},
		{Id: "b", Path: "p", Ttl: durationpb.New(time.Hour)},
		{Id: "c", Links: []string{"z"}},
		{Ttl: durationpb.New(0)},
	} {
		batch.Operations = append(batch.Operations,
			&v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}},
			&v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: r.Id}}},
			&v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: r.Id}}},
			&v1.Operation{})
	}
	seed, err := proto.Marshal(&batch)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(append([]byte{0x78, 1}, seed...)) // an unknown field first
	f.Fuzz(func(t *testing.T, data []byte) {
		a := new(admission)
		d := batchDecoder{to: a, excess: func() bool { return false }}
		err := d.UnmarshalVT(data)
		var fresh v1.BatchRequest
		if proto.Unmarshal(data, new(v1.BatchRequest)) != nil || fresh.UnmarshalVT(data) != nil {
			return
		}
		if err != nil || d.operations != len(fresh.Operations) {
			t.Fatalf("decoded %d of %d operations: %v", d.operations, len(fresh.Operations), err)
		}
		want, err := a.boardBatch(&fresh, false)
		if err != nil {
			return
		}
		if got := d.flight; len(got.requests) != len(want.requests) ||
			len(want.requests) > 0 && !reflect.DeepEqual(got.requests, want.requests) ||
			len(want.answers) > 0 && !reflect.DeepEqual(got.answers, want.answers) {
			t.Fatalf("decoded %v with %v; want %v with %v", got.requests, got.answers, want.requests, want.answers)
		}
	})
}
