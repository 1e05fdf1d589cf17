package policy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

const crowdClasses = 3

// renewer is a reservation on a crowded link.
type renewer struct {
	edge, rank int
	size       unit.Kbps
	refused    bool
}

// crowdedLink has reservations of some sizes, and a capacity below their sum. Its edges list their lots or leave all loose.
func crowdedLink(rng *rand.Rand, sizes []unit.Kbps, listed bool) (*Crowding, []renewer) {
	c := &Crowding{Classes: crowdClasses}
	var all []renewer
	for edge := range 1 + rng.IntN(30) {
		census := &Census{Classes: make([]ClassUse, crowdClasses)}
		for rank := range census.Classes {
			for _, size := range sizes {
				u, count := &census.Classes[rank], rng.IntN(1+1<<rng.IntN(4))
				all = append(all, slices.Repeat([]renewer{{edge: edge, rank: rank, size: size}}, count)...)
				u.Used, u.Grain, u.Renews, c.Capacity = u.Used+unit.Kbps(count)*size, size, true, c.Capacity+unit.Kbps(count)*size
				if listed {
					u.Lots = append(u.Lots, Lot{Size: size, Stays: unit.Kbps(count) * size, Renews: true})
				}
			}
		}
		c.Edges = append(c.Edges, Holding{Census: census})
	}
	c.Capacity = unit.Kbps(rng.Int64N(int64(c.Capacity) + 1))
	return c, all
}

// renewOnce has each reservation come up for renewal, in any order. The steward hears of it at any time.
func renewOnce(rng *rand.Rand, c *Crowding, all []renewer) {
	Relieve([]*Crowding{c})
	for _, i := range rng.Perm(len(all)) {
		r, e := &all[i], c.Edges[all[i].edge]
		if u := &e.Census.Classes[r.rank]; e.Relief.Cut.Refuses(r.rank, r.size, *u) {
			r.refused, u.Refused = true, u.Refused+r.size
			if lot := slices.IndexFunc(u.Lots, func(l Lot) bool { return l.Size == r.size }); lot >= 0 {
				u.Lots[lot].Stays -= r.size
			}
		}
		if rng.IntN(8) == 0 {
			Relieve([]*Crowding{c})
		}
	}
}

func TestOneRoundOfRenewalsRefusesEnoughAndNoneThatFitsBesideItsClassAndThoseBeforeIt(t *testing.T) {
	for seed := range uint64(600) {
		rng, listed := rand.New(rand.NewPCG(seed, 0)), seed%3 > 0
		sizes := []unit.Kbps{64}
		for listed && len(sizes) < 4 {
			sizes = append(sizes, sizes[len(sizes)-1]+1+unit.Kbps(rng.IntN(1<<rng.IntN(20))))
		}
		c, all := crowdedLink(rng, sizes, listed)
		renewOnce(rng, c, all)
		room := c.Capacity
		for rank := range crowdClasses {
			kept, smallestRefused := unit.Kbps(0), most
			for _, r := range all {
				switch {
				case r.rank != rank:
				case r.refused:
					smallestRefused = min(smallestRefused, r.size)
				default:
					kept += r.size
				}
			}
			switch room -= kept; {
			case rank == 0 && smallestRefused != most:
				t.Errorf("seed %d: the first class has given way", seed)
			case rank > 0 && kept > 0 && room < 0:
				t.Errorf("seed %d: class %d keeps %d kbps too much", seed, rank, -room)
			case smallestRefused <= room:
				t.Errorf("seed %d: %d kbps of class %d were refused, and %d are free", seed, smallestRefused, rank, room)
			}
		}
	}
}

// A stream that serves several classes counts as several pieces, so the grain can be far below its size.
func TestTheOnlyLooseStreamIsNotPassedOverForASmallerOne(t *testing.T) {
	use := ClassUse{Used: 1600, Grain: 533}
	for keep, want := range map[unit.Kbps]bool{1441: true, 1600: false} {
		if cut := (&Cut{Keep: keep}); cut.Refuses(0, use.Used, use) != want {
			t.Errorf("when %d kbps may stay, it is refused: %v", keep, !want)
		}
	}
}
