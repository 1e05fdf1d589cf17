package operator

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
)

// It is expected to fail. If the copy is old, nobody can truthfully attest it, and only a refounding is left.
func TestKnownIssueStatusNamesOnlyAttestForACopiedMemberOfAPair(t *testing.T) {
	pair := &v1.Steward{Id: "core-s1", Voters: []string{"a", "b"}, Waiting: []string{"b"}}
	remedy := leaderless(pair, &v1.GetClusterResponse{Stewards: []*v1.Steward{pair}}).Remedy
	if !strings.Contains(remedy, "headroom attest") || strings.Contains(remedy, "refound") {
		t.Fatalf("this is no longer a known issue: %s", remedy)
	}
}
