package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAnIncarnationComesBackAsItWasShown(t *testing.T) {
	var reused shown
	for _, want := range []unit.IncarnationID{7, 0} {
		got := reused.show(&call.Reservation{Incarnation: want}, nil).reservation.Incarnation
		if (got == nil) != (want == 0) {
			t.Errorf("%d is shown as %v", want, got)
		}
		r, _ := modifyRequest(&v1.ModifyRequest{Incarnation: new(reused.reservation.GetIncarnation())})
		if !r.NamesIncarnation || r.Incarnation != want {
			t.Errorf("%d comes back in %+v", want, r)
		}
	}
	if r, _ := modifyRequest(new(v1.ModifyRequest)); r.NamesIncarnation {
		t.Error("a Modify without one names an incarnation")
	}
}

func TestPathLinksReachTheEdge(t *testing.T) {
	links := []string{"a", "b"}
	reserve, _ := reserveRequest(&v1.ReserveRequest{PathLinks: links, Ttl: durationpb.New(1)})
	modify, _ := modifyRequest(&v1.ModifyRequest{PathLinks: links})
	if !slices.Equal(reserve.Clone().PathLinks, links) || !slices.Equal(modify.PathLinks, links) {
		t.Errorf("they give %q and %q", reserve.PathLinks, modify.PathLinks)
	}
	if _, flaw := modifyRequest(&v1.ModifyRequest{PathLinks: make([]string, call.MaxLinks+1)}); flaw == "" {
		t.Error("too many pass")
	}
}
