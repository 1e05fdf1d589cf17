//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	v1 "headroom/api/headroomv1"
)

// cost measures the edge's processor time for a plain reserve and its release, from the socket to the disk.
// Each batch waits for the last, so that every commit shares a sync among the same number of operations.
func cost(ctx context.Context, r *rig) error {
	const pairs, held = 128, 200 // A batch has so many reserves, which are released so many batches later.
	if err := r.stand(ctx, time.Now().Add(time.Hour)); err != nil {
		return err
	}
	stream, err := r.client.Admission.BatchStream(ctx)
	if err != nil {
		return err
	}
	id := func(n int) string { return fmt.Sprintf("passing-%028d", n) }
	n := 0
	play := func(batches int) error {
		for range batches {
			var batch v1.BatchRequest
			for range pairs {
				release := &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: id(max(n-pairs*held, -1))}}
				batch.Operations = append(batch.Operations, reserve(id(n), n, time.Hour), &v1.Operation{Call: release})
				n++
			}
			_ = stream.Send(&batch) // Recv reports a failure.
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			for i, result := range response.Results {
				if i%2 == 0 && result.GetAdmitted() == nil || i%2 == 1 && result.GetReleased() == nil {
					return fmt.Errorf("wrong answer: %v", result)
				}
			}
		}
		return nil
	}
	const warmUp, measured = 2 * held, 4000
	var errs [4]error
	var before, after resources
	errs[0] = play(warmUp)
	before, errs[1] = r.resources()
	errs[2] = play(measured)
	after, errs[3] = r.resources()
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	fmt.Printf("RESULT %.2f µs of the core for a reserve and its release\n", 1e6*(after.cpuSeconds-before.cpuSeconds)/(measured*pairs))
	return r.expectStanding(ctx, r.live)
}
