package outages

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
)

// This file judges the night from what callers were told. It shares no code with the routing, whose results the story spells out.

// clockError is how far the edges' times may be from this process's, and from each other's.
const clockError = 100 * time.Millisecond

type span struct{ from, until time.Time }

func (s span) widened(by time.Duration) span { return span{s.from.Add(-by), s.until.Add(by)} }
func (s span) overlaps(o span) bool          { return !s.from.After(o.until) && !o.from.After(s.until) }

// routes has each edge's links.
type routes map[string][]string

func routesBy(east, west []string) routes {
	return routes{"e1": append(slices.Clip(east), "A1/e1"), "e2": append(slices.Clip(east), "A2/e2"), "w1": west}
}

// era is the time during which some edge may have gone by some routes.
type era struct {
	span
	routes routes
}

// stay is a reservation between two of its events.
type stay struct {
	span
	*v1.Reservation
	edge string
	kind v1.Kind
}

type record struct {
	widened time.Time

	eras     []era
	admitted []*v1.Reservation // As callers were told.
	stays    []*stay
	live     map[string]*stay
	cursors  map[string]string
}

func newRecord(first routes) record {
	return record{eras: []era{{routes: first}}, live: map[string]*stay{}, cursors: map[string]string{}}
}

func (r *record) hear(edge string, e *v1.Event) {
	id, at := e.Reservation.Id, e.At.AsTime()
	if last := r.live[id]; last != nil && at.Before(last.until) {
		last.until = at
	}
	delete(r.live, id)
	if e.Kind != v1.Kind_KIND_RELEASED && e.Kind != v1.Kind_KIND_EXPIRED {
		r.live[id] = &stay{span{at, e.Reservation.ExpiresAt.AsTime()}, e.Reservation, edge, e.Kind}
		r.stays = append(r.stays, r.live[id])
	}
}

// misplaced finds a live reservation that is neither on its route nor stranded, or that is both. It leaves out a dead edge's.
func (r *record) misplaced(now routes, dead string) error {
	for _, s := range r.live {
		if s.edge != dead && slices.Equal(s.Links, now[s.edge]) == (s.kind == v1.Kind_KIND_STRANDED) {
			return fmt.Errorf("the route is %v, and the last event is %v of %v", now[s.edge], s.kind, s.Reservation)
		}
	}
	return nil
}

func (r *record) capacity(link string, at time.Time) uint32 {
	if link == "LAST/east" && at.After(r.widened) {
		return 500_000
	}
	return cmp.Or(map[string]uint32{"EAST/east": 4_000_000, "WEST/west": 1_000_000, "CROSS/east": 2_000_000, "LAST/east": 300_000}[link], 10_000_000)
}

func (r *record) judge(t *testing.T) {
	kinds := map[v1.Kind]int{}
	for _, s := range r.stays {
		kinds[s.kind]++
		r.checkPlace(t, s)
	}
	r.checkCapacities(t)
	for _, told := range r.admitted {
		if !slices.ContainsFunc(r.stays, func(s *stay) bool { return s.Id == told.Id && slices.Equal(s.Links, told.Links) }) {
			t.Errorf("no event has what a caller was told: %v", told)
		}
	}
	t.Logf("%d admits, with the events %v", len(r.admitted), kinds)
	if kinds[v1.Kind_KIND_MOVED] == 0 || kinds[v1.Kind_KIND_STRANDED] == 0 {
		t.Error("the night has not shown all that it should")
	}
}

func (r *record) checkPlace(t *testing.T, s *stay) {
	then := span{s.from, s.from}.widened(clockError)
	right := func(e era) bool { return e.overlaps(then) && slices.Equal(e.routes[s.edge], s.Links) }
	if s.kind != v1.Kind_KIND_STRANDED && !slices.ContainsFunc(r.eras, right) {
		t.Errorf("at %v there was a %v onto the wrong links: %v", s.from, s.kind, s.Reservation)
	}
}

func (r *record) checkCapacities(t *testing.T) {
	type change struct {
		at   time.Time
		kbps int64
	}
	changes := map[string][]change{}
	for _, s := range r.stays {
		for _, link := range s.Links {
			if sure := s.widened(-clockError / 2); sure.from.Before(sure.until) {
				changes[link] = append(changes[link], change{sure.from, int64(s.Kbps)}, change{sure.until, -int64(s.Kbps)})
			}
		}
	}
	for link, list := range changes {
		slices.SortFunc(list, func(a, b change) int { return a.at.Compare(b.at) })
		var live int64
		for _, c := range list {
			if live += c.kbps; live > int64(r.capacity(link, c.at)) {
				t.Fatalf("at %v, %s is overbooked with %d kbps", c.at, link, live)
			}
		}
	}
}
