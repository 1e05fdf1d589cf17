package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

// variedReserve has each optional field about half the time, so that any which a reused message kept would show.
func variedReserve(random *rand.Rand, id string) *v1.ReserveRequest {
	r := reserveOf(id)
	if random.IntN(2) == 0 {
		r.Path, r.Links = "", []string{id, "a", "b"}[:1+random.IntN(3)]
	}
	if random.IntN(2) == 0 {
		r.Owner, r.Group, r.Class = id, id, id
	}
	for range random.IntN(3) {
		r.Options = append(r.Options, &v1.Option{Links: []string{id}[:random.IntN(2)]})
	}
	return r
}

func TestReusedMessagesKeepNothingOfEarlierOnes(t *testing.T) {
	f := start(t, Config{})
	f.node.answerWith(func(r call.Request) call.Answer {
		for _, o := range r.Options {
			r.Links = append(r.Links, o.Links...)
		}
		return call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: r.ID, Path: r.Path, Links: r.Links, Class: r.Class, Group: r.Group, Owner: r.Owner}}
	})
	check := func(sent *v1.ReserveRequest, result *v1.Result) {
		links := slices.Clone(sent.Links)
		for _, o := range sent.Options {
			links = append(links, o.Links...)
		}
		got := result.GetAdmitted()
		if got.GetId() != sent.Id || got.Path != sent.Path || !slices.Equal(got.Links, links) || got.Class+got.Group+got.Owner != sent.Class+sent.Group+sent.Owner {
			t.Errorf("%v was answered with %v", sent, result)
		}
	}
	var callers sync.WaitGroup
	for caller := range uint64(4) {
		c, random := f.client(client.Options{}), rand.New(rand.NewPCG(caller, 1))
		stream := must(c.Stream(t.Context()))
		callers.Go(func() {
			for round := range 100 {
				batch := new(v1.BatchRequest)
				for i := range random.IntN(2 * mostResultsKept) {
					r := variedReserve(random, fmt.Sprint(caller, "-", round, "-", i))
					batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
					_ = stream.Submit(batch.Operations[i], func(result *v1.Result, _ error) { check(r, result) }) // Close reports a failure.
				}
				for i, result := range must(c.Admission.Batch(t.Context(), batch)).Results {
					check(batch.Operations[i].GetReserve(), result)
				}
			}
			if err := stream.Close(); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}
