package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// These tests are about links that have room, and about saying so truly.

// fill takes up to the amount, in a hundred requests.
func (l *link) fill(e *edge, amount unit.Kbps) {
	for range 100 {
		l.reserveTwice(e, amount/100)
		l.run(tick)
	}
}

func (l *link) drain(e *edge, to unit.Kbps, apart time.Duration) {
	for step := (e.used - to) / 100; e.used-step >= to; l.run(apart) {
		l.release(e, step)
	}
}

func TestQuietEdgesGetSlackAgainWhenALinkEmpties(t *testing.T) {
	const size = 25 * unit.Mbps
	for _, c := range []struct {
		capacity, left unit.Kbps
		sharers        int
		apart          time.Duration
	}{
		{100 * unit.Gbps, 0, 12, 0},
		{100 * unit.Gbps, 0, 12, 50 * tick},
		{100 * unit.Gbps, 90 * unit.Gbps, 12, tick},
		{40 * unit.Gbps, 18 * unit.Gbps, 300, tick}, // thin
		{2 * unit.Gbps, unit.Gbps, 3, 10 * tick},
	} {
		l := newLink(t, c.capacity, c.sharers)
		hot := l.edges[0]
		for l.capacity-hot.used >= size {
			if l.reserve(hot, Request{ID: l.rand.Uint64(), Rate: size}) != Fits {
				l.run(hot.RetryAfter())
			}
		}
		l.run(time.Second)
		l.drain(hot, c.left, c.apart)
		l.run(time.Second)
		for i, e := range l.edges {
			if e.slack() < size {
				t.Errorf("%+v: edge %d has %d kbps", c, i, e.slack())
				break
			}
		}
	}
}

func TestARequestThatCannotFitIsSoonToldSo(t *testing.T) {
	for _, turnover := range []float64{0, 500} {
		for _, sharers := range []int{1, 12} {
			l := newLink(t, 100*unit.Gbps, sharers)
			e := l.edges[0]
			l.fill(e, 90*unit.Gbps)
			l.drain(e, 80*unit.Gbps, 0)
			promises := 0
			for range 40 {
				if l.reserve(e, Request{ID: 1, Rate: 30 * unit.Gbps}) == Short {
					promises++
				}
				l.offer(e.RetryAfter(), 100*time.Millisecond, each(turnover))
			}
			if promises > 1 {
				t.Errorf("%d sharers, %v requests a second each: quota was promised %d times", sharers, turnover, promises)
			}
			l.drain(e, 20*unit.Gbps, tick)
			l.run(200 * tick)
			if v := l.reserveTwice(e, 30*unit.Gbps); v != Fits {
				t.Errorf("%d sharers: verdict %d once there is room", sharers, v)
			}
		}
	}
}

func TestOfTwoRequestsThatCannotBothFitOneIsAdmitted(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 4)
	for range 3 {
		for i, e := range l.edges[:2] {
			if l.reserve(e, Request{ID: uint64(i), Rate: 6 * unit.Gbps}) == Fits {
				return
			}
		}
		l.run(l.edges[0].RetryAfter())
	}
	t.Errorf("they hold %d and %d kbps", l.edges[0].slack(), l.edges[1].slack())
}

func TestASoleSharerHoldsMostOfItsLink(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 1)
	e := l.edges[0]
	if l.pool == 0 {
		t.Error("no pool is left with which to start again after a lost disk")
	}
	for _, used := range []unit.Kbps{50, 80, 94, 20} {
		if used *= unit.Gbps; used > e.used {
			l.fill(e, used-e.used)
		} else {
			l.drain(e, used, tick)
		}
		l.run(time.Second)
		free := l.capacity - e.used
		least, most := free*3/5, free
		// Cut off, it can fill up to 45% with the quota that it has. A lost disk then fences all of that, and its sessions need 45% more.
		if e.used < l.capacity*45/100 {
			most = l.capacity*55/100 - e.used
			least = most * 3 / 4
		}
		if e.slack() < least || e.slack() > most || e.wrongly > 0 {
			t.Errorf("it holds %d of %d free kbps, after %d false rejects", e.slack(), free, e.wrongly)
		}
	}
}

// A link that is not thin for a size keeps its promise for it, however rare it is.
func TestTheFirstLargeRequestFitsOnARoomyLink(t *testing.T) {
	for _, sharers := range []int{2, 10, 100} {
		l := newLink(t, 400*unit.Gbps, sharers)
		l.offer(2*time.Second, time.Second, func(i int) float64 { return map[bool]float64{true: 1000}[i == 0] })
		if v := l.reserve(l.edges[1], Request{Rate: l.capacity / 40 / unit.Kbps(sharers)}); v != Fits {
			t.Errorf("%d sharers: verdict %d with a slack of %d kbps", sharers, v, l.edges[1].slack())
		}
	}
}

func TestAWantIsMetAndKeptUntilItEnds(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 6)
	e := l.edges[0]
	e.Want(9*unit.Gbps, unit.Mbps)
	l.run(e.RetryAfter())
	l.offer(2*time.Second, time.Millisecond, func(i int) float64 { return float64(20 * i) })
	if e.slack() < 9*unit.Gbps {
		t.Errorf("it has %d kbps", e.slack())
	}
	e.Want(0, 0)
	if l.run(time.Second); e.slack() > l.capacity/4 {
		t.Errorf("it still has %d kbps", e.slack())
	}
}

func TestWantsComeBeforeOtherEdgesRequests(t *testing.T) {
	const size = 25 * unit.Mbps
	l := newLink(t, 10*unit.Gbps, 4)
	holder, wanter, asker := l.edges[0], l.edges[1], l.edges[2]
	l.fill(holder, l.capacity)
	wanter.Want(5*unit.Gbps, size)
	l.run(100 * tick)
	promises := 0
	for range 100 {
		l.release(holder, size)
		l.run(20 * tick)
		switch l.reserve(asker, Request{ID: l.rand.Uint64(), Rate: size}) {
		case Fits:
			t.Fatalf("a request was admitted while the want had %d kbps", wanter.slack())
		case Short:
			promises++
		}
	}
	if l.run(100 * tick); promises > 1 || wanter.slack() < 99*size {
		t.Errorf("quota was promised %d times, and the want has %d kbps", promises, wanter.slack())
	}
}

// After a reboot its quota is fenced, and its sessions must renew out of the rest.
func TestAnUntrustedSoleSharerLeavesRoomToRenewEverything(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 1)
	e := l.edges[0]
	e.Trusted = false
	l.run(time.Second)
	for _, percent := range []unit.Kbps{44, 10, 70, 20, 49, 40, 94, 0} {
		for target := l.capacity * percent / 100; e.used != target; l.run(10 * tick) {
			if step := min(max(target-e.used, -25*unit.Mbps), 25*unit.Mbps); step < 0 {
				l.release(e, -step)
			} else if v := l.reserve(e, Request{Rate: step}); v != Fits {
				t.Fatalf("verdict %d with %d kbps used", v, e.used)
			}
			if e.used < l.capacity*45/100 && e.used > l.capacity-e.ledger {
				t.Fatalf("a fence of %d kbps would leave too little for the %d in use", e.ledger, e.used)
			}
		}
	}
}
