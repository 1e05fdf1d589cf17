package main

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// placeEvenly places the first n rows as the simulator does.
func (r *run) placeEvenly(n int) {
	const tick = 5 * time.Millisecond
	for next, perTick := 0, max(500, n/1000); next < n || r.placing > 0; r.until(r.now.Add(tick)) {
		for end := min(next+perTick, n); next < end; next++ {
			r.placing++
			r.decideIdeally(&r.rows[next])
			r.place(next, r.now.Add(2*time.Second))
		}
	}
	r.until(r.now.Add(time.Second))
}

func (r *run) place(i int, deadline unit.Mono) {
	switch worst, _, retry := r.reserve(i); {
	case worst == policy.Fits || r.now > deadline:
		r.placing--
	case worst.Full():
		r.at(r.now.Add(200*time.Millisecond), func() { r.place(i, deadline) })
	default:
		r.at(r.now.Add(retry), func() { r.place(i, deadline) })
	}
}

// On machines, the leaders fall behind while every edge is loaded at once, and the run starts only once the last edge is done.
const (
	bulkSlowdown = 10
	bulkPause    = 12 * time.Second
)

// placeInBulk places the first n rows as package bench does.
func (r *run) placeInBulk(n int) {
	queues := make([][]int, len(r.routes))
	for i := range n {
		queues[r.rows[i].Edge] = append(queues[r.rows[i].Edge], i)
		r.decideIdeally(&r.rows[i])
	}
	for _, queue := range queues {
		r.placing++
		r.at(r.now.Add(time.Duration(r.rand.Int64N(int64(time.Second)))), func() { r.placeLot(queue, r.now) })
	}
	for r.placing > 0 {
		r.until(r.now.Add(time.Second))
	}
	r.until(r.now.Add(bulkPause))
}

func (r *run) placeLot(queue []int, admittedAt unit.Mono) {
	const lot, patience = 256, 3 * time.Second
	if len(queue) == 0 || r.now.Sub(admittedAt) > patience {
		r.placing--
		return
	}
	n, wait := min(lot, len(queue)), 10*time.Millisecond
	for _, i := range queue[:n] {
		if worst, _, _ := r.reserve(i); worst == policy.Fits {
			admittedAt = r.now
		} else {
			queue, wait = append(queue, i), 60*time.Millisecond
		}
	}
	r.at(r.now.Add(wait), func() { r.placeLot(queue[n:], admittedAt) })
}
