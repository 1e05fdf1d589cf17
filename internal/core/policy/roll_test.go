package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// elect gives the link a new leader, which only the first edge finds.
func (l *link) elect() {
	l.allocator = Allocator{}
	for _, e := range l.edges {
		l.allocator.Await(l.now, e.node, e.ledger)
	}
	l.edges[0].owes = true
}

func TestALinkIsCalledFullOnlyOnceAnUnheardEdgeHasHadItsTime(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 2)
	e, r := l.edges[0], Request{ID: 1, Rate: l.capacity - unit.Mbps}
	l.run(time.Second)
	l.elect()
	for ends := l.now.Add(reportWait); l.now < ends; l.run(e.RetryAfter()) {
		if v := l.reserve(e, r); v != Short {
			t.Fatalf("verdict %d while the other edge may yet report", v)
		}
	}
	if v := l.reserveTwice(e, r.Rate); v != NoRoom {
		t.Errorf("verdict %d beside a silent edge's quota", v)
	}
}

func TestSharersThatDoNotRunKeepNoRoomFromThoseThatDo(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 2)
	l.absent = 98
	l.fill(l.edges[1], 92*unit.Gbps)
	first := func(i int) float64 { return map[bool]float64{true: 600}[i == 0] }
	l.offer(5*time.Second, 300*tick, first)
	l.resetCounts()
	if l.offer(20*time.Second, 300*tick, first); l.edges[0].wrongly > 0 {
		t.Errorf("%d false rejects, with %d kbps in the pool", l.edges[0].wrongly, l.pool)
	}
}

// halfFullLink has a steward that knows all that the second edge uses.
func halfFullLink(t *testing.T) *link {
	l := newLink(t, 10*unit.Gbps, 3)
	l.fill(l.edges[1], 5*unit.Gbps)
	l.run(renewal)
	l.edges[0].news = true
	l.run(20 * tick)
	return l
}

// await asks at the first edge as a call with a wait does, which ends at the news that there is no room.
func (l *link) await(rate unit.Kbps) Fit {
	e, r, v := l.edges[0], Request{ID: l.rand.Uint64(), Rate: rate}, Short
	for tries := 0; tries < 5 && v == Short; tries++ {
		v = l.reserve(e, r)
		for due := l.now.Add(e.RetryAfter()); l.now < due && !e.NoRoom(l.now, r.Rate); {
			l.run(tick)
		}
	}
	return v
}

// askAfterQuietRelease wants nearly all of the link's room, some time after the second edge has freed too little to report it.
func (l *link) askAfterQuietRelease(after time.Duration) Fit {
	other := l.edges[1]
	l.release(other, 100*unit.Mbps)
	l.run(after)
	return l.await(l.capacity - other.used - 10*unit.Mbps)
}

func TestARequestIsNotRefusedRoomThatAnotherEdgeHasQuietlyFreed(t *testing.T) {
	for _, quiet := range []time.Duration{20 * tick, 2 * time.Second} {
		if v := halfFullLink(t).askAfterQuietRelease(quiet); v != Fits {
			t.Errorf("verdict %d, %v after the release", v, quiet)
		}
	}
}

// A steward asks its edges for their figures at most once a second.
func TestKnownIssueALinkIsCalledFullForASecondAfterARefusalAlthoughRoomIsFreed(t *testing.T) {
	for quiet, want := range map[time.Duration]Fit{20 * tick: NoRoom, stale + 20*tick: Fits} {
		l := halfFullLink(t)
		if v := l.await(l.capacity - l.edges[1].used + 10*unit.Mbps); v != NoRoom {
			t.Fatalf("verdict %d on too much", v)
		}
		if v := l.askAfterQuietRelease(quiet); v != want {
			t.Errorf("verdict %d, %v after the release", v, quiet)
		}
	}
}
