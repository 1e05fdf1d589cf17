//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

const (
	standingPrefix = "standing-"
	standingKbps   = 8000
)

func standingID(n int) string { return fmt.Sprintf("%s%027d", standingPrefix, n) }

func reserve(id string, path int, ttl time.Duration) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
		Id: id, Path: pathName(path % paths), Kbps: standingKbps, Ttl: durationpb.New(ttl),
	}}}
}

// stand places the standing reservations, all to expire within milliseconds of one time.
func (r *rig) stand(ctx context.Context, expiry time.Time) error {
	return placeAll(ctx, r.client, r.live, expiry, func(n int) *v1.Operation { return reserve(standingID(n), n, 0) })
}

func placeAll(ctx context.Context, c *client.Client, live int, expiry time.Time, request func(n int) *v1.Operation) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2)
	for first := 0; first < live; first += api.MaxBatch {
		group.Go(func() error {
			var batch v1.BatchRequest
			for n := first; n < min(first+api.MaxBatch, live); n++ {
				batch.Operations = append(batch.Operations, request(n))
			}
			return place(ctx, c, &batch, expiry)
		})
	}
	return group.Wait()
}

func place(ctx context.Context, c *client.Client, batch *v1.BatchRequest, expiry time.Time) error {
	for {
		ttl := durationpb.New(time.Until(expiry))
		for _, op := range batch.Operations {
			op.GetReserve().Ttl = ttl
		}
		response, err := c.Admission.Batch(ctx, batch)
		if err != nil {
			return err
		}
		for i, result := range response.Results {
			if result.GetError() != nil {
				return errors.New(result.GetError().Message)
			} else if result.GetAdmitted() != nil {
				batch.Operations[i] = nil
			}
		}
		batch.Operations = slices.DeleteFunc(batch.Operations, func(op *v1.Operation) bool { return op == nil })
		if len(batch.Operations) == 0 {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// extendStanding makes that many changes to the standing reservations, as fast as the edge takes them.
func (r *rig) extendStanding(ctx context.Context, changes int) error {
	c := caller{rig: r, expiry: time.Now().Add(2 * time.Hour)}
	for n := 0; n < changes; {
		var batch v1.BatchRequest
		for ; n < changes && len(batch.Operations) < api.MaxBatch; n++ {
			batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Extend{Extend: c.extension(n)}})
		}
		response, err := r.client.Admission.Batch(ctx, &batch)
		if err != nil {
			return err
		}
		for i, result := range response.Results {
			// Just after a start, a steward may not have checked the edge in.
			if result.GetRejected() == nil && !extended(batch.Operations[i].GetExtend(), result.GetAdmitted()) {
				return fmt.Errorf("wrong answer: %v", result)
			}
		}
	}
	return nil
}

// standLong is play's preparation for most experiments.
func (r *rig) standLong(ctx context.Context) func() (time.Time, error) {
	return func() (time.Time, error) {
		err := r.stand(ctx, time.Now().Add(time.Hour))
		return time.Now().Add(2 * time.Second), err
	}
}

// list reads every page, and fails unless it finds that many standing reservations.
func (r *rig) list(ctx context.Context, want int, took func(time.Duration)) error {
	seen, count := make([]bool, r.live), 0 // a map of ids would slow the generators, which share this heap
	for request := (&v1.ListRequest{PageSize: call.MaxPageSize}); ; {
		sent := time.Now()
		page, err := r.client.Admission.List(ctx, request)
		if err != nil {
			return err
		}
		took(time.Since(sent))
		for _, found := range page.Reservations {
			number, standing := strings.CutPrefix(found.Id, standingPrefix)
			if !standing {
				continue
			}
			n, err := strconv.Atoi(number)
			if err != nil || n >= r.live || seen[n] {
				return fmt.Errorf("%s is listed twice, or was never placed", found.Id)
			}
			seen[n] = true
			count++
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	if count != want {
		return fmt.Errorf("%d standing reservations are listed, not %d", count, want)
	}
	return nil
}

func (r *rig) expectStanding(ctx context.Context, want int) error {
	return r.list(ctx, want, func(time.Duration) {})
}
