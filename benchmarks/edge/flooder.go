//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
)

// floodWindow is how many reserves one flooder may have unanswered.
const floodWindow = 16000

// flooderVariable, holding a flooder as JSON, makes this program that flooder. In the same process, its
// garbage would delay the client that is being timed.
const flooderVariable = "EDGE_BENCHMARK_FLOODER"

// flooder sends reserves, and releases none.
type flooder struct {
	Number    int
	Address   string
	Transport bench.Transport
	Rate      int
	Until     time.Time
}

// floodResult is what a flooder prints.
type floodResult struct{ Admitted, Shed judge.Latency }

func becomeFlooder(orders string) error {
	var f flooder
	if err := json.Unmarshal([]byte(orders), &f); err != nil {
		return err
	}
	var took floodTimes
	if err := f.run(context.Background(), &took); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(floodResult{took.admitted.h.Summary(), took.shed.h.Summary()})
}

// floodTimes are from when a reserve was due, so they count the wait in the sender's queue.
type floodTimes struct{ admitted, shed timings }

func (f *flooder) run(ctx context.Context, took *floodTimes) error {
	window := make(chan struct{}, floodWindow)
	return send(ctx, f.Address, f.Transport, f.Rate, f.Until, func(s *sender, n int, due time.Time) {
		if time.Now().After(f.Until) { // The flood has fallen behind, and its time is up.
			return
		}
		window <- struct{}{}
		s.submit(reserve(fmt.Sprintf("flood-%d-%028d", f.Number, n), n, time.Second), func(r *v1.Result) bool {
			<-window
			switch {
			case r.GetAdmitted() != nil:
				took.admitted.add(time.Since(due))
			case codes.Code(r.GetError().GetCode()) == codes.ResourceExhausted:
				took.shed.add(time.Since(due))
			default:
				return r.GetRejected() != nil
			}
			return true
		})
	})
}
