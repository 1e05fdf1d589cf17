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

// voidAfter seats each set of voters in turn, and returns how many of the declarations void the ledger, or zero if they all do not.
func voidAfter(seatings [][]unit.NodeID, declared ...unit.NodeID) int {
	l, last := New(), Seating{Lasts: time.Hour}
	for _, last.Voters = range seatings {
		l.Apply(Op{Seat: new(last)})
	}
	for i, node := range declared {
		if l.Apply(Op{Disown: &Disowning{Node: node, Seating: last}}); l.Void {
			return i + 1
		}
	}
	return 0
}

func TestItTakesMoreThanHalfOfARecentSetOfVotersToVoidALedger(t *testing.T) {
	toOneMachine := [][]unit.NodeID{{0, 1, 2}, {0, 1, 2, 9}, {0, 1, 9}, {1, 9}, {9}}
	for _, c := range []struct {
		name     string
		seatings [][]unit.NodeID
		declared []unit.NodeID
		want     int
	}{
		{"the last to leave", toOneMachine, []unit.NodeID{1}, 0},
		{"most of those that left", toOneMachine, []unit.NodeID{2, 0}, 2},
		{"half of four", [][]unit.NodeID{{0, 1, 2, 3}}, []unit.NodeID{0, 1, 2}, 3},
		{"a lone member that was joined", [][]unit.NodeID{{0}, {0, 1}, {0, 1, 2}}, []unit.NodeID{0}, 1},
		{"one that joined it", [][]unit.NodeID{{0}, {0, 1}, {0, 1, 2}}, []unit.NodeID{1}, 0},
		{"most of three that grew to five", [][]unit.NodeID{{0, 1, 2}, {0, 1, 2, 3}, {0, 1, 2, 3, 4}}, []unit.NodeID{0, 1}, 2},
	} {
		if got := voidAfter(c.seatings, c.declared...); got != c.want {
			t.Errorf("%s: it is void after %d declarations, want %d", c.name, got, c.want)
		}
	}
}
