//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file has a reader fall an hour behind at the busiest edge of 400.

// hourOfSessions allows for each of that edge's 1,355 requests a second being an admit.
const hourOfSessions = 1355 * 3600

// busiestHour admits and releases them as fast as it can, with ids as long as a UUID.
func busiestHour(ctx context.Context, s *site) error {
	const together = 500
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(4)
	began := time.Now()
	for first := 0; first < hourOfSessions; first += together {
		group.Go(func() error {
			var admits, ends v1.BatchRequest
			for n := first; n < first+together; n++ {
				id := fmt.Sprintf("%036d", n)
				op := reserve(id, 0, time.Hour)
				op.GetReserve().Path, op.GetReserve().Owner, op.GetReserve().Wait = homeName(0), fmt.Sprint("home-", n%7500), durationpb.New(5*time.Second)
				admits.Operations = append(admits.Operations, op)
				ends.Operations = append(ends.Operations, &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: id}}})
			}
			_, err := s.client.Admission.Batch(running, &admits)
			_, endErr := s.client.Admission.Batch(running, &ends)
			return errors.Join(err, endErr)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("an hour's sessions took %.1f s\n", time.Since(began).Seconds())
	return nil
}

func timed(what string, do step) step {
	return func(ctx context.Context, s *site) error {
		began := time.Now()
		err := do(ctx, s)
		fmt.Printf("%s took %.1f s\n", what, time.Since(began).Seconds())
		return err
	}
}

func restartFirst(ctx context.Context, s *site) error {
	s.kill(0)
	return errors.Join(s.start(0), s.awaitReady(ctx, 0))
}

// readBacklog fails unless the edge has every event of that hour, in order.
func readBacklog(ctx context.Context, s *site) error {
	var page *v1.ListEventsResponse
	for read := uint64(0); read < 2*hourOfSessions; {
		after := page.GetNext()
		err := await(ctx, "a page comes", func() bool {
			page, _ = s.client.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: after, PageSize: call.MaxPageSize})
			return len(page.GetEvents()) > 0
		})
		if err != nil {
			return err
		}
		for _, v := range page.Events {
			if read++; v.Sequence != read {
				return fmt.Errorf("event %d comes in place of %d", v.Sequence, read)
			}
		}
	}
	return nil
}
