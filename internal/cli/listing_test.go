package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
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
		var text bytes.Buffer
		var got v1.ListResponse
		cmd := new(cobra.Command)
		cmd.SetOut(&text)
		cmd.SetErr(io.Discard)
		err := printListing(t.Context(), cmd, &target{json: true}, func(yield func(*v1.Reservation, error) bool) {
			for i := range all {
				yield(all[(i+1)%len(all)], nil)
			}
			yield(nil, &client.UnansweredError{Edges: []string{"e2"}})
		}, "c1")
		if err != nil {
			t.Fatal(err)
		}
		if err := protojson.Unmarshal(text.Bytes(), &got); err != nil || !proto.Equal(&got, &v1.ListResponse{Reservations: all, Incomplete: true, EventCursor: "c1", UnansweredEdges: []string{"e2"}}) {
			t.Errorf("%v in %s", err, &text)
		}
	}
}

func addNumbered(tb testing.TB, l *listing, count int) {
	tb.Helper()
	for i := range count {
		if err := l.add(reservationNumber(i)); err != nil {
			tb.Fatal(err)
		}
	}
}

func TestALongListingIsPrintedAsItArrivesAndANewColumnGetsItsHeading(t *testing.T) {
	var text bytes.Buffer
	l := newListing(&text, false)
	addNumbered(t, l, listingPart)
	if lines := strings.Count(text.String(), "\n"); lines != 1+listingPart {
		t.Fatalf("%d lines are printed before the end", lines)
	}
	text.Reset()
	owned := reservationNumber(2)
	owned.Owner = "home-17"
	if err := cmp.Or(l.add(reservationNumber(1)), l.printPart(), l.add(owned), l.end(nil)); err != nil {
		t.Fatal(err)
	}
	if lines := strings.Split(text.String(), "\n"); len(lines) != 4 || !strings.HasPrefix(lines[0], "viewer-1 ") || !strings.Contains(lines[1], "OWNER") || strings.Index(lines[1], "OWNER") != strings.Index(lines[2], "home-17") {
		t.Errorf("the later parts are\n%s", &text)
	}
}

// 'list | head' ends the command at its first write, so the note must come before that.
func TestAListingThatIsNotInOneOrderSaysSoFirst(t *testing.T) {
	var text bytes.Buffer
	cmd := new(cobra.Command)
	cmd.SetOut(&text)
	cmd.SetErr(&text)
	err := printListing(t.Context(), cmd, new(target), func(yield func(*v1.Reservation, error) bool) {
		for i := range listingPart + 1 {
			yield(reservationNumber(i), nil)
		}
	}, "")
	if first, _ := text.ReadString('\n'); err != nil || !strings.Contains(first, "sorted by itself") {
		t.Errorf("it begins with %q, and gives %v", first, err)
	}
}

func TestThePartsOfAListingMakeOneJSONText(t *testing.T) {
	var text bytes.Buffer
	var got v1.ListResponse
	l := newListing(&text, true)
	err := cmp.Or(l.add(reservationNumber(1)), l.printPart(), l.add(reservationNumber(2)), l.printPart(), l.end(nil))
	if err := cmp.Or(err, protojson.Unmarshal(text.Bytes(), &got)); err != nil || len(got.Reservations) != 2 {
		t.Errorf("%v in %s", err, &text)
	}
}

// BenchmarkListing is what `headroom list` does with an edge's 1.5 million reservations.
func BenchmarkListing(b *testing.B) {
	for b.Loop() {
		l := newListing(io.Discard, false)
		addNumbered(b, l, 1_500_000)
		if err := l.end(nil); err != nil {
			b.Fatal(err)
		}
	}
}
