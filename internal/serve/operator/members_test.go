package operator

import (
	"slices"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// adviceFor is the remedy for a steward without a leader, all of whose nodes answer. Those without a replica are nil.
func adviceFor(replicas ...*replica) string {
	p := &plan.Plan{Stewards: []plan.Steward{{Name: "s1"}}, Nodes: make([]plan.Node, len(replicas))}
	words := map[unit.NodeID]heard{}
	for id, r := range replicas {
		words[unit.NodeID(id)] = heard{from: unit.NodeID(id), reply: reply{Sightings: []sighting{{Replica: r}}}}
	}
	return leaderless(describeSteward(p, 0, heard{}, words, nil), &v1.GetClusterResponse{}, nil).Remedy
}

func TestStatusGoesByTheLatestMembers(t *testing.T) {
	older, newer := &replica{Roster: 22, Voters: []unit.NodeID{0, 1, 2}}, &replica{Roster: 23, Voters: []unit.NodeID{0, 1, 2, 3}}
	if advice := adviceFor(older, newer, nil, nil); !strings.HasPrefix(advice, "Too few replicas are left") {
		t.Errorf("with two of four members lost, the advice is %q", advice)
	}
}

func TestStatusNamesRefoundOnlyIfNoReplicaHoldsWhatWasCommitted(t *testing.T) {
	voters := []unit.NodeID{0, 1, 2}
	behind, whole := &replica{Voters: voters, Needs: 9, Holds: 5}, &replica{Voters: voters, Needs: 7, Holds: 9}
	for _, replicas := range [][]*replica{{behind, behind, behind}, {behind, behind, whole}} {
		advice := adviceFor(replicas...)
		if lost := !slices.Contains(replicas, whole); strings.Contains(advice, "headroom refound") != lost {
			t.Errorf("the entries are lost: %v, but the advice is %q", lost, advice)
		}
	}
}
