package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestALinksKeyComesBackAsTheLinksThatItStoodFor(t *testing.T) {
	ids, names := []unit.LinkID{0, 17}, []string{"a", "b"}
	key := reservation(&call.Reservation{Links: names, LinkIDs: ids}).GetLinksKey()
	reserve, _ := reserveRequest(&v1.ReserveRequest{Links: names, LinksKey: key, Ttl: durationpb.New(1)})
	modify, _ := modifyRequest(&v1.ModifyRequest{Links: names, LinksKey: key})
	if !slices.Equal(reserve.LinkIDs, ids) || !slices.Equal(modify.LinkIDs, ids) {
		t.Errorf("the key %q gives %v and %v", key, reserve.LinkIDs, modify.LinkIDs)
	}
	for _, bad := range []string{"1", "1.", "1.2.3", "1.-2", "a.b", "1.4294967295"} {
		if _, flaw := modifyRequest(&v1.ModifyRequest{Links: names, LinksKey: bad}); flaw == "" {
			t.Errorf("the key %q passes", bad)
		}
	}
}
