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
		r := newSingle(modifyRequest, &v1.ModifyRequest{Incarnation: new(reused.reservation.GetIncarnation())}).request[0]
		if !r.NamesIncarnation || r.Incarnation != want {
			t.Errorf("%d comes back in %+v", want, r)
		}
	}
	if newSingle(modifyRequest, new(v1.ModifyRequest)).request[0].NamesIncarnation {
		t.Error("a Modify without one names an incarnation")
	}
}

func TestPathLinksReachTheEdge(t *testing.T) {
	links := []string{"a", "b"}
	var reserve, modify call.Request
	reserveRequest(&reserve, &v1.ReserveRequest{PathLinks: links, Ttl: durationpb.New(1)})
	modifyRequest(&modify, &v1.ModifyRequest{PathLinks: links})
	if !slices.Equal(reserve.Clone().PathLinks, links) || !slices.Equal(modify.PathLinks, links) {
		t.Errorf("they give %q and %q", reserve.PathLinks, modify.PathLinks)
	}
	if flaw := modifyRequest(new(call.Request), &v1.ModifyRequest{PathLinks: make([]string, call.MaxLinks+1)}); flaw == "" {
		t.Error("too many pass")
	}
}
