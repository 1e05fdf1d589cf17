package cli

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

func reservationNumber(i int) *v1.Reservation {
	return &v1.Reservation{
		Id: fmt.Sprint("viewer-", i), Path: fmt.Sprint("p", i%10), Links: []string{"up-001", "metro-3", fmt.Sprint("core-", i%10)},
		Kbps: uint32(2000 + i%23000), ExpiresAt: timestamppb.New(time.Unix(2e9-int64(i), 7)), Revision: 1<<62 + uint64(i),
	}
}

func TestAListingInJSONIsOneListResponseSoonestFirst(t *testing.T) {
	odd := reservationNumber(1)
	odd.Id, odd.Path, odd.Class, odd.Group, odd.Owner, odd.Stranded, odd.Unconfirmed = "a\"\n", "", "tv", "g", "o", true, true
	odd.LinksKey, odd.Tenant, odd.Edge = new("1r0.2r0.3r0"), "isp-b", new("e1")
	for _, all := range [][]*v1.Reservation{nil, {reservationNumber(2), odd, reservationNumber(0)}} {
		l := listing{unanswered: []string{"e2"}}
		for i := range all {
			l.add(all[(i+1)%len(all)])
		}
		l.sort()
		var text bytes.Buffer
		var got v1.ListResponse
		if err := l.printJSON(&text, true, "c1"); err != nil {
			t.Fatal(err)
		}
		if err := protojson.Unmarshal(text.Bytes(), &got); err != nil || !proto.Equal(&got, &v1.ListResponse{Reservations: all, Incomplete: true, EventCursor: "c1", UnansweredEdges: l.unanswered}) {
			t.Errorf("%v in %s", err, &text)
		}
	}
}

// BenchmarkListing is what `headroom list` does with an edge's 1.5 million reservations.
func BenchmarkListing(b *testing.B) {
	for b.Loop() {
		var l listing
		for i := range 1_500_000 {
			l.add(reservationNumber(i))
		}
		l.sort()
		if err := l.print(io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}
