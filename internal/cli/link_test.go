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

func TestAHoldersWordLeavesNoNegativeSlackOnALinkThatIsFrozen(t *testing.T) {
	l := &v1.GetLinkResponse{Link: &v1.Link{CapacityKbps: 1000, FrozenKbps: 900, SlackKbps: 100}}
	recountLink(l, []*v1.Holder{{QuotaKbps: 400}}, []*v1.Share{{ReservedKbps: 300}})
	if k := l.Link; k.ReservedKbps != 300 || k.SlackKbps != 0 || k.FrozenKbps != 700 {
		t.Errorf("got %v", k)
	}
}
