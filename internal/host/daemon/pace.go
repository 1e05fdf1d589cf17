package daemon

import (
	"errors"
	"sync"
	"time"
)

// diskPace is how long the disk has lately taken over a sync.
type diskPace struct {
	mu      sync.Mutex
	took    [2]time.Duration // These two did not overlap, so one stall cannot have held up both.
	endedAt time.Time
}

// synced takes the news of a sync that has just ended.
func (p *diskPace) synced(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.endedAt) >= took {
		p.took, p.endedAt = [2]time.Duration{p.took[1], took}, now
	}
}

// next is what to allow for another sync. It is slight unless the last two were both slow.
func (p *diskPace) next() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(p.took[0], p.took[1]), 2*min(p.took[0], p.took[1]))
}

var errDiskHangs = errors.New("the disk does not answer")

// withinTime leaves work on a disk that hangs to itself, so that the stop still says whether the folder may go.
// No process ends in the middle of a sync, so it also leaves once the next would end too late.
func (p *diskPace) withinTime(patience time.Duration, work func() error) error {
	const look = 10 * time.Millisecond
	done, end := make(chan error, 1), time.Now().Add(patience)
	go func() { done <- work() }()
	for time.Until(end) > p.next() {
		select {
		case err := <-done:
			return err
		case <-time.After(min(look, time.Until(end))):
		}
	}
	return errDiskHangs
}
