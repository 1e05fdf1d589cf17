package edge_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// The spare link is never quite full. Callers come and go on it, each request just behind a release, while reservations of several classes are stranded for it.
func TestRequestsNeitherOvertakeTheStrandedNorAreRefusedForThemInVain(t *testing.T) {
	t.Parallel()
	const capacity = 200 * mbps
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c := startCluster(t, network{spare: "200Mbps", classes: "[{id: call}, {id: tv}]", edges: 3}, 0, seed)
			size := func(least, most int) unit.Kbps { return unit.Kbps(least+random.IntN(most-least)) * mbps }
			var stranded, natives []call.Reservation
			for range 3 {
				stranded = append(stranded, c.must(0, c.reserve("tv", size(35, 70), inClass([]string{"call", "tv"}[random.IntN(2)]))))
			}
			for c.share(0, spare).Used < capacity-32*mbps { // They are of the first class, so that nothing gives way.
				natives = append(natives, c.must(0, c.reserve("alt", size(10, 30), inClass("call"))))
			}
			c.setDown(mainLink, true)
			c.Run(3 * time.Second)
			for range 12 {
				i, r := random.IntN(len(natives)), c.reserve("alt", size(2, 60), inClass("call"), waiting)
				wasFull := c.share(0, spare).Used >= capacity*95/100 // All that is freed of a full link is the stranded's.
				answer := c.askAll(0, call.Request{Op: call.Release, ID: natives[i].ID}, r)[1]
				if natives = slices.Delete(natives, i, i+1); answer.Outcome == call.OK {
					natives = append(natives, answer.Reservation)
				}
				c.Run(2 * time.Second)
				stranded = slices.DeleteFunc(stranded, func(s call.Reservation) bool { return !c.get(0, s.ID).Stranded })
				overtaken := slices.ContainsFunc(stranded, func(s call.Reservation) bool { return s.Class == "call" && s.Rate <= r.Rate })
				used := c.share(0, spare).Used
				for _, s := range stranded { // Their traffic crosses the link too.
					if s.Class == "call" {
						used += s.Rate
					}
				}
				switch {
				case answer.Outcome == call.OK && overtaken:
					t.Fatalf("%d kbps have overtaken some of %+v", r.Rate, stranded)
				case answer.Outcome == call.OK && used > capacity:
					t.Fatalf("%d kbps are admitted, and the link carries %d of calls", r.Rate, used)
				case answer.Outcome != call.OK && !wasFull && used+r.Rate <= capacity*95/100:
					t.Fatalf("%d kbps get %+v with %d in use, beside %+v", r.Rate, answer, used, stranded)
				case len(natives) == 0:
					return
				}
			}
		})
	}
}
