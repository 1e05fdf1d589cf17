package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestALinksKeyComesBackAsTheLinksThatItStoodFor(t *testing.T) {
	ids, names := []call.LinkRef{{ID: 0}, {ID: 2, Reuses: 17}}, []string{"a", "b"}
	p := &plan.Plan{Links: []plan.Link{{Name: "a"}, {}, {Name: "renamed", Was: "b", Reuses: 17}}}
	key := reservation(&call.Reservation{Links: names, LinkIDs: []unit.LinkID{0, 2}}, p).GetLinksKey()
	var reserve, modify call.Request
	reserveRequest(&reserve, &v1.ReserveRequest{Links: names, LinksKey: key, Ttl: durationpb.New(1)})
	modifyRequest(&modify, &v1.ModifyRequest{Links: names, LinksKey: key})
	if !slices.Equal(reserve.LinksKey, ids) || !slices.Equal(modify.LinksKey, ids) {
		t.Errorf("the key %q gives %v and %v", key, reserve.LinksKey, modify.LinksKey)
	}
	for _, bad := range []string{"1r0", "1r0.", "1r0.2r0.3r0", "1r0.-2r0", "a.b", "1r0.4294967295r0", "1r0.2", "1r0.2r4294967296"} {
		if flaw := modifyRequest(new(call.Request), &v1.ModifyRequest{Links: names, LinksKey: bad}); flaw == "" {
			t.Errorf("the key %q passes", bad)
		}
	}
}

func TestAnOldEventHasNoKeyToTheLinkThatTookItsNumber(t *testing.T) {
	for _, links := range [][]plan.Link{nil, {{Reuses: 1}}, {{Name: "c", Reuses: 1}}} {
		if got := reservation(&call.Reservation{Links: []string{"a"}, LinkIDs: []unit.LinkID{0}}, &plan.Plan{Links: links}); got.LinksKey != nil {
			t.Errorf("with the links %+v it has the key %q", links, got.GetLinksKey())
		}
	}
}
