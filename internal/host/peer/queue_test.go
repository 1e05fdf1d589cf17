package peer

import (
	"slices"
	"testing"
)

// callsFor returns the order in which those who joined, with these ranks, are called.
func callsFor(ranks []rank) (order []int) {
	var q handshakeQueue
	<-q.join(rankDial)
	var called []<-chan struct{}
	for _, r := range ranks {
		called = append(called, q.join(r))
	}
	for range ranks {
		q.callNext()
		for i, c := range called {
			select {
			case <-c:
				order, called[i] = append(order, i), nil
			default:
			}
		}
	}
	return order
}

func TestHandshakesAreCalledByRankAndThenInOrder(t *testing.T) {
	got := callsFor([]rank{rankDial, rankCaller, rankGreeting, rankCaller, rankNeighbour})
	if want := []int{4, 1, 3, 2, 0}; !slices.Equal(got, want) {
		t.Errorf("called %v; want %v", got, want)
	}
}

func TestCallersCannotStopAllDialling(t *testing.T) {
	ranks := append(slices.Repeat([]rank{rankNeighbour}, 100), rankDial)
	if place := slices.Index(callsFor(ranks), 100); place >= lastEvery {
		t.Errorf("the dial was called in place %d", place)
	}
}
