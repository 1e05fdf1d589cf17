// Package pause holds up goroutines at a few statements, for the copies that command shake writes.
//
// Each process draws one statement in 16, or one in SHAKE_ONE_IN. With SHAKE_LOG set, it prints those that it
// reaches. SHAKE_ONLY takes the statements whose FILE:LINE:COLUMN begins with its value, in place of a draw.
package pause

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	longest = 20 * time.Millisecond

	// A statement is held up on so many first visits, and then ever more rarely, so that loops still end.
	firstVisits = 8
)

// Site is a statement that has been drawn. The others are nil.
type Site struct {
	place  string
	visits atomic.Int64
}

// NewSite draws a statement, or returns nil.
func NewSite(place string) *Site {
	oneIn, _ := strconv.Atoi(os.Getenv("SHAKE_ONE_IN")) // Zero if it is not set.
	drawn := rand.IntN(cmp.Or(oneIn, 16)) == 0
	if only := os.Getenv("SHAKE_ONLY"); only != "" {
		drawn = strings.HasPrefix(place, only)
	}
	if !drawn {
		return nil
	}
	return &Site{place: place}
}

// Pause sleeps in the kernel, which a test's fake clock does not notice.
func (s *Site) Pause() {
	if s == nil {
		return
	}
	visits := s.visits.Add(1)
	if visits == 1 && os.Getenv("SHAKE_LOG") != "" {
		fmt.Fprintln(os.Stderr, "shaken:", s.place)
	}
	if rand.Int64N(visits) < firstVisits {
		for length := unix.NsecToTimeval(int64(rand.N(longest))); ; {
			if _, err := unix.Select(0, nil, nil, nil, &length); err == nil {
				return
			}
		}
	}
}
