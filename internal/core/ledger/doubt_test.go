package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAnEarlierDeclarationHidesNoneOfLaterVoters(t *testing.T) {
	l := New()
	declare := func(node unit.NodeID, voters ...unit.NodeID) {
		l.Apply(Op{Disown: &Disowning{Node: node, Seating: Seating{Voters: voters, Lasts: time.Hour}}})
	}
	declare(4, 0, 1, 2, 3, 4)
	for i, node := range []unit.NodeID{5, 6, 7} {
		if declare(node, 5, 6, 7, 8, 9); l.Void != (i == 2) {
			t.Errorf("after %d of the later five, it is %v that the ledger is void", i+1, l.Void)
		}
	}
}
