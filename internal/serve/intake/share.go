package intake

import (
	"context"
	"sync/atomic"

	"headroom/internal/core/fair"
)

// floorShare is the fraction of a pool that is split evenly, so that a party gets something however many others flood.
// They may by then hold all of it, so a pool can pass its limit by this much.
const floorShare = 4

// Pool is something of which the edge has a limited amount for all parties together. While there are tenants, a
// party may take it only as far as fair.Allows.
type Pool struct {
	Limit   int64
	Tenants func() int // This is how many there are beside the default one.

	total atomic.Int64
}

// Share is what one party holds of a pool. It is safe for concurrent use.
type Share struct {
	pool  *Pool
	most  int64 // If this is set, the party may not pass it however much is free.
	held  atomic.Int64
	line  Line
	freed chan struct{}
}

// NewShare returns an empty share.
func (p *Pool) NewShare() *Share {
	return &Share{pool: p, line: NewLine(), freed: make(chan struct{}, 1)}
}

// Held returns how much the party has.
func (s *Share) Held() int64 { return s.held.Load() }

// Add takes more whether or not there is room, or gives some back if n is negative.
func (s *Share) Add(n int64) {
	s.held.Add(n)
	s.pool.total.Add(n)
	if n < 0 {
		select {
		case s.freed <- struct{}{}:
		default:
		}
	}
}

// Below reports whether the party holds less than a fraction of what it may, beside what the others hold now.
func (s *Share) Below(fraction float64) bool {
	held := s.Held()
	return s.mayPass(int64(float64(held)/fraction), held)
}

// Fits reports whether the party may take n more.
func (s *Share) Fits(n int64) bool {
	held := s.Held()
	return s.mayPass(held+n-1, held)
}

// mayPass reports whether the party could take more, if it had some amount in place of what it holds.
func (s *Share) mayPass(amount, held int64) bool {
	p := s.pool
	free, tenants := p.Limit-(p.total.Load()-held)-amount, int64(p.Tenants())
	switch {
	case s.most > 0 && amount >= s.most:
		return false
	case tenants == 0:
		return free > 0
	}
	return fair.Allows(int(amount), int(free)) || amount*floorShare*(tenants+1) < p.Limit
}

// Take takes n if that fits, and reports whether it did.
func (s *Share) Take(n int64) bool {
	s.line.Enter()
	defer s.line.Leave()
	fits := s.Fits(n)
	if fits {
		s.Add(n)
	}
	return fits
}

// Await takes n once that fits, after the party's earlier callers. A party that holds nothing does not wait, so
// none ever waits for another to give something back.
func (s *Share) Await(ctx context.Context, n int64) error {
	if entered := s.line.enterUnless(ctx.Done()); !entered {
		return ctx.Err()
	}
	defer s.line.Leave()
	for s.Held() > 0 && !s.Fits(n) {
		select {
		case <-s.freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	s.Add(n)
	return nil
}
