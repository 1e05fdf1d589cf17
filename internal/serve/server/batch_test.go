package server

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/rpc"
)

// FuzzBatchDecoder checks that reading batches directly gives what the generated code does.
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
			&v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: r.Id, Until: &v1.ExtendRequest_Ttl{Ttl: r.Ttl}}}},
			&v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Until: &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(time.Unix(int64(r.Kbps), 7))}}}},
			&v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: r.Id}}},
			&v1.Operation{})
	}
	seed, err := proto.Marshal(&batch)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(append([]byte{0x78, 1}, seed...))    // an unknown field first
	f.Add(append([]byte{0x8a, 0, 0}, seed...)) // a padded tag
	for _, operation := range [][]byte{
		{releaseTag, 6, idTag, 1, 'a', idTag, 1, 'b'},                                   // a field twice
		{releaseTag, 3, idTag, 1, 'a', reserveTag, 2, timeTag, 0},                       // two calls
		{reserveTag, 7, timeTag, 2, secondsTag, 9, idTag, 1, 'a'},                       // fields out of order
		{reserveTag, 9, idTag, 1, 'a', timeTag, 4, nanosTag, 5, secondsTag, 9},          // the same, in the ttl
		{reserveTag, 12, linkTag, 0, kbpsTag, 255, 255, 255, 255, 31, timeTag, 2, 8, 1}, // a rate of 33 bits
	} {
		f.Add(append(appendHead(nil, operationTag, len(operation)), operation...))
	}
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

// FuzzResultEncoder checks that writing a reservation directly gives the generated code's bytes.
func FuzzResultEncoder(f *testing.F) {
	f.Add("r1", "iptv", "up-001 core-1", uint32(8000), int64(1_800_000_000_123_456_789), false)
	f.Add(strings.Repeat("x", call.MaxIDBytes), "", strings.Repeat("a-long-name ", 2000), uint32(math.MaxUint32), int64(1e18), true)
	f.Add("", "", "", uint32(0), int64(0), false)
	f.Add("a", "b", "c", uint32(1), int64(-1), true)
	f.Fuzz(func(t *testing.T, id, path, links string, kbps uint32, expires int64, unconfirmed bool) {
		r := call.Reservation{ID: id, Path: path, Links: strings.Split(links, " "), Rate: unit.Kbps(kbps), Expires: unit.Time(expires), Unconfirmed: unconfirmed}
		answer, m := &call.Answer{Outcome: call.OK, Reservation: r}, reservation(&r)
		page := pageEncoder{Reservations: []call.Reservation{r, r}}
		for want, got := range map[rpc.Generated][]byte{
			&v1.BatchResponse{Results: []*v1.Result{{Result: &v1.Result_Admitted{Admitted: m}}}}:       appendResult(nil, call.Reserve, answer),
			&v1.BatchResponse{Results: []*v1.Result{{Result: &v1.Result_Reservation{Reservation: m}}}}: appendResult(nil, call.Get, answer),
			&v1.ListResponse{Reservations: []*v1.Reservation{m, m}}:                                    must(page.AppendBinary(nil)),
		} {
			if !bytes.Equal(got, rpc.Append(nil, want)) {
				t.Errorf("%v was written as %x", want, got)
			}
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
