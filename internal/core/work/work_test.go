package work_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// step runs one step with some requests, and returns how many pieces each endless job did.
func step(p *work.Pacer, now unit.Mono, requests, jobs int) (pieces []int, wake unit.Mono) {
	p.Begin(now)
	for range requests {
		p.Served(p.Spent())
	}
	p.Open(false)
	pieces = make([]int, jobs)
	for i := range pieces {
		p.Run(func() bool {
			p.Spend(work.Change)
			pieces[i]++
			return false
		})
	}
	return pieces, p.Close()
}

func TestEndlessWorkTakesAThirdOfTheTimeInShortSteps(t *testing.T) {
	var p work.Pacer
	for now := unit.Mono(0); now < unit.Mono(time.Second); {
		pieces, wake := step(&p, now, 0, 3)
		if slices.Min(pieces) == 0 || p.Step() > work.StepBudget/10 {
			t.Fatalf("a step did %v pieces, which cost %d", pieces, p.Step())
		}
		now = wake
	}
	if busy := time.Duration(p.Spent()) * 20; busy < 250*time.Millisecond || busy > 400*time.Millisecond {
		t.Fatalf("the work took %v of a second", busy)
	}
}

func TestANodeWithoutRequestsWorksFaster(t *testing.T) {
	var p work.Pacer
	busy, _ := step(&p, 0, 0, 1)
	if idle, _ := step(&p, unit.Mono(2*time.Second), 0, 1); idle[0] < 2*busy[0] || p.Step() > work.StepBudget/4 {
		t.Fatalf("an idle node's slice has %d pieces and costs %d; a busy one's has %d", idle[0], p.Step(), busy[0])
	}
}

func TestNoSliceBeginsWhileAnAnswerWaitsForTheDisk(t *testing.T) {
	var p work.Pacer
	_, rested := step(&p, 0, 0, 1)
	p.Begin(rested)
	p.Open(true)
	if p.RareTurn().Lasts() || p.Close().Sub(rested) < time.Millisecond {
		t.Fatal("the slice did not wait")
	}
}

func TestASliceWaitsForRequestsButNotForEver(t *testing.T) {
	var p work.Pacer
	full, rested := step(&p, 0, 0, 1)
	if short, wake := step(&p, rested, 1, 1); short[0]*10 > full[0] || wake.Sub(rested) > time.Millisecond {
		t.Fatalf("beside a request %d pieces are done, against %d, and the next step is at %v", short[0], full[0], wake)
	}
	if late, _ := step(&p, rested.Add(3*time.Millisecond), 1, 1); late[0] < full[0] {
		t.Fatalf("after a long wait %d pieces are done, against %d", late[0], full[0])
	}
}

func TestJobsRunInOrderAndThenWantNoStep(t *testing.T) {
	var p work.Pacer
	var seen []int
	visit := func(n int) { seen = append(seen, n) }
	p.Open(false)
	done := p.Run(work.InOrder(work.Each([]int{1, 2}, visit), work.Each(nil, visit), work.Each([]int{3}, visit)))
	if wake := p.Close(); !done || wake != unit.Never || !slices.Equal(seen, []int{1, 2, 3}) {
		t.Fatalf("done is %v, the next step is at %v, and the jobs saw %v", done, wake, seen)
	}
}

func TestAnAgendaGivesEachThingWhenItIsLastSetToBeDue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var agenda work.Agenda[int]
	alarms, due := make([]work.Alarm, 20), slices.Repeat([]unit.Mono{unit.Never}, 20)
	for now := range unit.Mono(5000) {
		i := r.IntN(len(due))
		due[i] = []unit.Mono{now + 1 + unit.Mono(r.IntN(40)), unit.Never}[r.IntN(5)/4]
		agenda.Set(&alarms[i], i, due[i])
		for agenda.Next() <= now {
			if thing, rings := agenda.Take(now); rings && due[thing] != now {
				t.Fatalf("%d rings at %d, and is due at %d", thing, now, due[thing])
			} else if rings {
				due[thing] = unit.Never
			}
		}
		if slices.Min(due) <= now {
			t.Fatalf("at %d these are due: %v", now, due)
		}
	}
}

func TestAQueueKeepsItsOrderWhileItGrowsAndShrinks(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var q work.Queue[int]
	for pushed, popped := 0, 0; popped < 5000; {
		if q.Len() == 0 || r.IntN(100) < 51 {
			q.Push(pushed)
			pushed++
		} else if got := q.Pop(); got == popped {
			popped++
		} else {
			t.Fatalf("thing %d is %d", popped, got)
		}
	}
}
