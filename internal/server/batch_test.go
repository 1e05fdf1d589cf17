package server

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/metrics"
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
		a := &admission{calls: new(metrics.Calls)}
		got, want := a.board(false), a.board(false)
		err := got.decode(data)
		var fresh v1.BatchRequest
		if proto.Unmarshal(data, new(v1.BatchRequest)) != nil || fresh.UnmarshalVT(data) != nil {
			return
		}
		if wantErr := want.copy(&fresh); !errors.Is(err, wantErr) {
			t.Fatalf("got the error %v, want %v", err, wantErr)
		} else if err != nil {
			return
		}
		if g, w := got.convoy, want.convoy; len(got.requests) != len(want.requests) ||
			len(want.requests) > 0 && !reflect.DeepEqual(got.requests, want.requests) ||
			!slices.Equal(g.ops, w.ops) || !slices.Equal(g.results, w.results) {
			t.Fatalf("decoded %v with %q; want %v with %q", got.requests, g.results, want.requests, w.results)
		}
	})
}

func TestAnExcessIsShedButItsReleasesAreServed(t *testing.T) {
	_, node := newServer(t, Config{})
	a := &admission{backend: node, calls: metrics.New(node, node.Traffic, time.Now).Calls}
	get := &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: "c"}}}
	b := a.board(true)
	for _, ops := range [][]*v1.Operation{{reserveOp("a"), releaseOp("b")}, {}, {get, releaseOp("d")}} {
		if err := b.decode(must(proto.Marshal(&v1.BatchRequest{Operations: ops}))); err != nil {
			t.Fatal(err)
		}
	}
	// A batch that fails must leave nothing on board, though those before it go.
	if b.decode(append(must(proto.Marshal(&v1.BatchRequest{Operations: []*v1.Operation{releaseOp("e")}})), 0xff)) == nil {
		t.Error("a torn batch was taken")
	}
	c := b.convoy
	b.launch()
	if err := c.wait(t.Context()); err != nil || len(c.batches) != 3 {
		t.Fatalf("%d batches: %v", len(c.batches), err)
	}
	for i, want := range [][]*v1.Result{{shedResult, released}, {}, {shedResult, released}} {
		if got := must(c.batches[i].message()); !proto.Equal(got, &v1.BatchResponse{Results: want}) {
			t.Errorf("batch %d got %v", i, got)
		}
	}
	if want := []call.Request{{Op: call.Release, ID: "b"}, {Op: call.Release, ID: "d"}}; !reflect.DeepEqual(node.seen, want) {
		t.Errorf("the edge was given %+v", node.seen)
	}
}
