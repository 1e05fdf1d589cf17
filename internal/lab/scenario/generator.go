package scenario

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

const (
	maxTTL      = 4 * time.Hour
	usualTTL    = time.Hour
	ttlMargin   = 15 * time.Minute // a standing row's ttl also runs while the others are placed
	longestHold = maxTTL - ttlMargin
	// unreleasedShare of requests are left to expire, as when a client has crashed.
	unreleasedShare = 0.02

	// standingRounds interleaves the edges' standing rows, so that all links fill evenly.
	standingRounds = 256
	rowsPerWindow  = 8192
)

// generator makes rows a batch at a time. Each flow draws from a random stream of its own, so
// its rows do not depend on which other flows are generated.
type generator struct {
	b       *builder
	streams []stream
	round   int
	now     time.Duration
	window  time.Duration

	unread       []workload.Row
	made, sorted []workload.Row
	keys         []uint64
}

type stream struct {
	*flow
	rand           *rand.Rand
	budget, placed unit.Kbps // for standing rows
	level          int
	seconds        float64       // the time of the next request
	next           time.Duration // the same, as its row gives it
}

func newGenerator(b *builder, edges []bool) *generator {
	g := &generator{b: b}
	rate := 0.0
	for i, f := range b.flows {
		if !edges[f.edge] || f.rate == 0 {
			continue
		}
		// Seeds that differ in few bits would start PCG on like values, so they pass through it once.
		seeds := rand.NewPCG(b.Seed, uint64(i)+1)
		s := stream{flow: f, rand: rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())), budget: b.standing(f)}
		s.advance(b.Duration)
		g.streams = append(g.streams, s)
		rate += f.offered()
	}
	g.window = seconds(min(1, rowsPerWindow/rate))
	return g
}

func (g *generator) Read(rows []workload.Row) (int, error) {
	for len(g.unread) == 0 {
		switch {
		case g.round < standingRounds:
			g.unread = g.standingRound()
		case g.now < g.b.Duration:
			g.unread = g.timedWindow()
		default:
			return 0, io.EOF
		}
	}
	n := copy(rows, g.unread)
	g.unread = g.unread[n:]
	return n, nil
}

func (g *generator) Close() error { return nil }

func (g *generator) standingRound() []workload.Row {
	g.round++
	g.made = g.made[:0]
	for i := range g.streams {
		s := &g.streams[i]
		for due := s.budget * unit.Kbps(g.round) / standingRounds; s.placed < due; {
			size := s.drawSize(s.rand, s.budget-s.placed)
			if size == 0 {
				s.placed = s.budget
				break
			}
			s.placed += size
			hold := s.dropAt
			if hold == 0 {
				hold = milliseconds(s.holds.drawRemaining(s.rand))
			}
			g.made = append(g.made, g.row(s, -time.Millisecond, size, hold))
		}
	}
	return g.made
}

func (g *generator) timedWindow() []workload.Row {
	start := g.now
	g.now = min(start+g.window, g.b.Duration)
	g.made, g.keys, g.sorted = g.made[:0], g.keys[:0], g.sorted[:0]
	for i := range g.streams {
		for s := &g.streams[i]; s.next < g.now; s.advance(g.b.Duration) {
			row := g.timedRow(s)
			// A window's nanoseconds fit in 32 bits. Ties fall in order of flow, whichever flows there are.
			g.keys = append(g.keys, uint64(row.At-start)<<32|uint64(len(g.made)))
			g.made = append(g.made, row)
		}
	}
	slices.Sort(g.keys)
	for _, key := range g.keys {
		g.sorted = append(g.sorted, g.made[uint32(key)])
	}
	return g.sorted
}

func (g *generator) timedRow(s *stream) workload.Row {
	hold, unreleased := milliseconds(s.holds.draw(s.rand)), s.rand.Float64() < unreleasedShare
	if unreleased {
		hold = max(hold.Round(time.Second), time.Second)
	}
	row := g.row(s, s.next, s.drawSize(s.rand, math.MaxInt64), hold)
	if unreleased && row.Hold != workload.Never {
		row.TTL, row.Hold = hold, workload.Never
	}
	return row
}

func (g *generator) row(s *stream, at time.Duration, size unit.Kbps, hold time.Duration) workload.Row {
	row := workload.Row{At: at, Edge: s.edge, Path: s.path, Rate: size, Hold: hold, TTL: usualTTL}
	if hold > usualTTL-ttlMargin {
		row.TTL = maxTTL
	}
	if end, _ := row.ReleaseAt(); g.b.quiet > 0 && end >= g.b.quiet {
		row.TTL, row.Hold = maxTTL, workload.Never
	}
	return row
}

// advance draws the time of the next request, which is end if there is none.
func (s *stream) advance(end time.Duration) {
	for first := s.seconds == 0; s.level < len(s.shape); s.level, first = s.level+1, true {
		until := s.shape.until(s.level, end).Seconds()
		if rate := s.offered() * s.shape[s.level].factor; rate > 0 {
			if s.seconds += s.clumps.wait(s.rand, rate, first); s.seconds < until {
				s.next = time.Duration(s.seconds*1e6) * time.Microsecond
				return
			}
		}
		s.seconds = until // the wait for a clump has no memory, so it can start afresh
	}
	s.next = end
}

func milliseconds(s float64) time.Duration { return time.Duration(s*1000+1) * time.Millisecond }
