package server

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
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
				for i := range random.IntN(2 * pieceRequests) {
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

// The node's answers share their requests' ids and owners, and come long after Submit. It also reads a request after it has answered it.
func TestAnIDLastsUntilItIsAnsweredAndSubmitHasReturned(t *testing.T) {
	for version := 1; version <= 2; version++ {
		f := start(t, Config{}).speak(version)
		late := make(chan func(), 1<<10)
		var answering sync.WaitGroup
		answering.Go(func() {
			for answer := range late {
				f.node.locked(answer)
			}
		})
		f.node.locked(func() {
			f.node.instead = func(requests []call.Request, to Answerer) {
				for i := range requests {
					r := &requests[i]
					a := &call.Answer{Outcome: call.OK, Reservation: call.Reservation{ID: r.ID, Owner: r.Owner, Path: r.Path}}
					if strings.HasSuffix(r.ID, "1") {
						late <- func() { to.Answer(i, a) }
						continue
					}
					to.Answer(i, a)
					if runtime.Gosched(); r.ID != r.Path {
						t.Errorf("the id %q became %q within Submit", r.Path, r.ID)
					}
				}
			}
		})
		var callers sync.WaitGroup
		for caller := range 8 {
			c := f.client(client.Options{})
			stream := must(c.Admission.BatchStream(t.Context()))
			callers.Go(func() {
				for round := range 100 {
					id := fmt.Sprint(caller, "-", round, "-", round%2)
					r := reserveOf(id)
					r.Owner, r.Path = "of-"+id, id
					batch := &v1.BatchRequest{Operations: []*v1.Operation{{Call: &v1.Operation_Reserve{Reserve: r}}}}
					_ = stream.Send(batch) // Recv reports a failure.
					for _, got := range []*v1.Reservation{
						must(c.Admission.Reserve(t.Context(), r)).GetAdmitted(),
						must(c.Admission.Batch(t.Context(), batch)).Results[0].GetAdmitted(),
						must(stream.Recv()).Results[0].GetAdmitted(),
					} {
						if got.GetId() != id || got.GetOwner() != r.Owner {
							t.Errorf("%v was answered with %v", r, got)
						}
					}
					code, text := f.post("Reserve", fmt.Sprintf(`{"id":%q,"owner":%q,"path":%[1]q,"ttl":"1s"}`, id, r.Owner))
					if code != http.StatusOK || !strings.Contains(text, `"id":"`+id+`"`) || !strings.Contains(text, `"owner":"`+r.Owner+`"`) {
						t.Errorf("%v was answered with %s", r, text)
					}
				}
			})
		}
		callers.Wait()
		f.node.locked(func() { close(late) })
		answering.Wait()
	}
}
