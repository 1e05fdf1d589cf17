package operator

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

// If the copy is old, nobody can truthfully attest it, and only a refounding is left. A dark member may yet make that needless.
func TestStatusSaysWhatToDoIfAWaitingMemberIsAnOldCopy(t *testing.T) {
	for refound, s := range map[bool]*v1.Steward{
		true:  {Id: "core-s1", Voters: []string{"a", "b"}, Waiting: []string{"b"}},
		false: {Id: "core-s1", Voters: []string{"a", "b", "c"}, Waiting: []string{"b"}, Dark: []string{"c"}},
	} {
		remedy := leaderless(s, &v1.GetClusterResponse{Stewards: []*v1.Steward{s}}).Remedy
		if !strings.Contains(remedy, "headroom attest") || strings.Contains(remedy, "headroom refound") != refound {
			t.Errorf("with the members %v, the advice is: %s", s.Voters, remedy)
		}
	}
}
