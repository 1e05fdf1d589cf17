package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestLinkSaysThatAClassDrainsWhileItsHoldersAreSilent(t *testing.T) {
	var out strings.Builder
	err := printLink(&out, &v1.GetLinkResponse{
		Link:   &v1.Link{Id: "a", CapacityKbps: 1000, FrozenKbps: 800, DrainingClasses: []string{"tv"}},
		Limits: []*v1.ClassLimit{{Class: "web", LimitKbps: 900}, {Class: "tv", LimitKbps: 300}},
	}, false)
	if err != nil || strings.Count(out.String(), "still draining") != 1 {
		t.Errorf("%v, and it prints:\n%s", err, &out)
	}
}
