package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// side has a few values, and a copy of the other side's.
type side struct {
	End
	mine, theirs [4]int
	changed      [4]bool
}

type packet struct {
	to     int
	header Header
	values map[int]int
}

func (s *side) send(now unit.Mono, to int, urgent bool) packet {
	p := packet{to: to, header: s.Next(now, urgent), values: map[int]int{}}
	for i, v := range s.mine {
		if s.changed[i] || p.header.Full {
			p.values[i], s.changed[i] = v, false
		}
	}
	return p
}

// After any loss, repeats and reordering, one urgent message brings both sides up to date, and then they fall silent.
func TestOneUrgentMessageRepairsAnyLoss(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var sides [2]side
		var air []packet
		const stormy, calm = 300, 600
		lastSent := 0
		for step := range stormy + calm {
			now := unit.Mono(0).Add(time.Duration(step+1) * 10 * time.Millisecond)
			for i := range sides {
				s, v := &sides[i], rng.IntN(4)
				news := step < stormy && rng.IntN(4) == 0
				if news {
					s.mine[v], s.changed[v] = step, true
				}
				if urgent := step == stormy+50 && i == 0 || news && rng.IntN(3) == 0; news || urgent || s.Due(now) {
					air, lastSent = append(air, s.send(now, 1-i, urgent)), step
				}
			}
			air = deliver(rng, now, &sides, air, step < stormy)
		}
		if sides[0].theirs != sides[1].mine || sides[1].theirs != sides[0].mine || lastSent > stormy+calm/2 {
			t.Fatalf("seed %d: last message at step %d; sides %+v", seed, lastSent, sides)
		}
	}
}

func deliver(rng *rand.Rand, now unit.Mono, sides *[2]side, air []packet, stormy bool) (left []packet) {
	for _, p := range air {
		if stormy && rng.IntN(3) == 0 {
			left = append(left, p)
		}
		if stormy && rng.IntN(2) == 0 {
			continue
		}
		if fresh, _ := sides[p.to].Receive(now, p.header); fresh {
			for i, v := range p.values {
				sides[p.to].theirs[i] = v
			}
		}
	}
	return left
}

func TestQuietMessagesAreNotAnswered(t *testing.T) {
	var a, b End
	a.Restart()
	b.Receive(1, a.Next(1, false))
	a.Receive(2, b.Next(2, false))
	b.Receive(3, a.Next(3, false))
	if later := unit.Mono(time.Hour); a.Due(later) || b.Due(later) {
		t.Fatalf("a message is due: %+v, %+v", a, b)
	}
}
