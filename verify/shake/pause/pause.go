// Package pause holds up goroutines at a few statements, for the copies that command shake writes.
//
// Each process draws its own statements. SHAKE_SEED repeats a draw, and SHAKE_ONLY takes the statements
// whose FILE:LINE:COLUMN begins with its value instead. With SHAKE_LOG set, a process prints those it reaches.
package pause

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	drawnOf256 = 16
	longest    = 20 * time.Millisecond

	// A statement is held up on so many first visits, and then ever more rarely, so that loops still end.
	firstVisits = 8
)

var seed = cmp.Or(os.Getenv("SHAKE_SEED"), rand.Text())

// Site is a statement that has been drawn. The others are nil.
type Site struct {
	place  string
	visits atomic.Int64
}

// NewSite draws a statement, or returns nil.
func NewSite(place string) *Site {
	drawn := sha256.Sum256([]byte(seed + place))[0] < drawnOf256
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
	if mathrand.Int64N(visits) < firstVisits {
		for length := unix.NsecToTimeval(int64(mathrand.N(longest))); ; {
			if _, err := unix.Select(0, nil, nil, nil, &length); err == nil {
				return
			}
		}
	}
}
