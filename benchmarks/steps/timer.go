package main

import "time"

// timer is a meter of time.
type timer struct {
	figures figures
	flood   []byte // Going through it pushes code and data out of the core's own caches, and their pages out of its TLB.
	since   time.Time
	spent   time.Duration
}

func newTimer(cold bool) *timer {
	t := &timer{figures: figures{}}
	if cold {
		t.flood = make([]byte, 16<<20)
	}
	return t
}

func (t *timer) begin() {
	for i := 0; i < len(t.flood); i += 64 {
		t.flood[i]++
	}
	t.since, t.spent = time.Now(), 0
	t.resume()
}

func (t *timer) pause()  { t.spent += time.Since(t.since) }
func (t *timer) resume() { t.since = time.Now() }

func (t *timer) end(kind string) {
	t.pause()
	t.figures[kind] = append(t.figures[kind], []float64{float64(t.spent.Nanoseconds()/10) / 100})
}
