package book

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// contents is all that a book shows, in the order of its scans.
func contents(b *Book) (lines []string) {
	b.Scan(0, math.MaxInt32, func(k Key, text []byte, e Entry) {
		lines = append(lines, fmt.Sprint(k, string(text), e, b.Refused(k), b.Doubted(k), b.Covered(k), b.Long(k), b.Stated(k)))
	})
	b.ScanDead(0, math.MaxInt32, func(k Key, until unit.Time) {
		found, _ := b.DeadUntil(k)
		lines = append(lines, fmt.Sprint(k, until, found, b.BarOf(k)))
	})
	live, dead := b.RecordBytes()
	return append(lines, fmt.Sprint(b.Live(), b.Dead(), b.Memory(), b.Latest(), live, dead))
}

func changeAtRandom(b *Book, r *rand.Rand, now unit.Time) {
	id := fmt.Sprint(r.IntN(300))
	k := KeyOf(id)
	_, state := b.Find(k)
	switch kind := r.IntN(8); {
	case kind < 3:
		e := Entry{Rate: 1 + unit.Kbps(r.IntN(9)), Expires: now + unit.Time(r.IntN(1<<30)), Sequence: call.Sequence(r.IntN(2)), Hold: Hold{Since: unit.Time(r.IntN(2))}}
		b.PutBytes(k, AppendText(nil, &e, id, strings.Repeat("g", r.IntN(3)*9), strings.Repeat("o", r.IntN(2))), e)
	case kind < 6:
		if state == Live {
			b.SetLong(k, false)
		}
		b.End(k, now+unit.Time(r.IntN(3))<<34)
	case state == Live:
		b.SetRefused(k, r.IntN(2) == 0)
		b.SetDoubted(k, r.IntN(2) == 0)
		b.SetLong(k, r.IntN(2) == 0)
		b.SetCovered(k)
	default:
		b.SetBar(k, Bar{Sequence: call.Sequence(r.IntN(3))})
	}
}

// One book has changes that are undone between those that both have.
func TestUndoLeavesNoTrace(t *testing.T) {
	for seed := range uint64(4) {
		tried, plain := New(), New()
		own, shared := rand.New(rand.NewPCG(seed, 1)), [2]*rand.Rand{rand.New(rand.NewPCG(seed, 2)), rand.New(rand.NewPCG(seed, 2))}
		for round := range unit.Time(150) {
			now := round << 31
			for i, b := range []*Book{tried, plain} {
				for range 20 {
					changeAtRandom(b, shared[i], now)
				}
				if b.Forget(now-1<<34, math.MaxInt); round%16 == 0 {
					b.Unstate()
				}
			}
			tried.BeginUndo()
			for range own.IntN(400) {
				changeAtRandom(tried, own, now)
			}
			tried.Undo()
			if got, want := contents(tried), contents(plain); !slices.Equal(got, want) {
				t.Fatalf("with seed %d, round %d leaves\n%q\nin place of\n%q", seed, round, got, want)
			}
		}
	}
}
