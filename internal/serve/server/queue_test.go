package server

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// sync answers what the stalled disk holds, and leaves it stalled.
func (s *stub) sync() {
	s.locked(func() {
		for _, answer := range s.held {
			answer()
		}
		s.held = nil
	})
}

// The disk syncs only once the streams have sent all that they may.
func TestManyStreamsAreSlowedAndNotRefused(t *testing.T) {
	const streams, batches, size = 40, 3, 1000
	for _, wait := range []time.Duration{0, time.Second} {
		f := start(t, Config{})
		f.node.stall()
		var senders sync.WaitGroup
		for range streams {
			stream, operations := must(f.client(client.Options{}).Admission.BatchStream(t.Context())), reserves(size)
			for _, o := range operations {
				o.GetReserve().Wait = durationpb.New(wait)
			}
			senders.Go(func() {
				for i := range uint32(batches) {
					_ = stream.Send(&v1.BatchRequest{Operations: operations, Tag: &i}) // Recv reports a failure.
				}
				for range batches {
					if r, err := stream.Recv(); err != nil || r.Results[0].GetAdmitted() == nil {
						t.Errorf("a batch got %v, %v", r.GetResults()[:min(1, len(r.GetResults()))], err)
					}
				}
			})
		}
		const inFlight = maxStreamLoad / (size + callLoad) * size
		for sent := inFlight; sent <= streams*batches*size; sent += inFlight {
			if seen := len(f.node.await(sent)); seen > sent {
				t.Errorf("the node holds %d operations", seen-sent+inFlight)
				break
			}
			f.node.sync()
		}
		f.node.resume()
		senders.Wait()
	}
}

func TestAStreamsReadsAndExtensionsFollowItsEarlierBatches(t *testing.T) {
	f := start(t, Config{})
	for range 2 {
		stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
		for _, o := range []*v1.Operation{waitingOp("r1"), {Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: "r1", Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(time.Minute)}}}}} {
			_ = stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{o}}) // Recv reports a failure.
			must(stream.Recv())
		}
	}
	if r := f.node.await(4); !r[1].Follows || r[1].Stream != r[0].Stream || r[1].Stream == r[3].Stream {
		t.Errorf("the node got %+v", r)
	}
}

func TestATokenIsNotCalledWrongByAPlanThatMayBeOld(t *testing.T) {
	f := startTLS(t)
	f.node.locked(func() { f.node.edge.PlanUnsure = true })
	get := func(token string) int {
		status, _ := f.do(http.MethodPost, v1.AdmissionService_Get_FullMethodName, `{"id":"r1"}`, "Authorization", "Bearer "+token)
		return status
	}
	if status := get("secret-read"); status != http.StatusServiceUnavailable {
		t.Errorf("a token of a later plan gets status %d", status)
	}
	f.node.addTokens()
	f.node.locked(func() { f.node.edge.PlanUnsure = false })
	if valid, wrong := get("secret-read"), get("another"); valid != http.StatusOK || wrong != http.StatusUnauthorized {
		t.Errorf("the statuses are %d and %d", valid, wrong)
	}
}

func TestAnEdgeWithAStewardAwayIsHealthy(t *testing.T) {
	f := start(t, Config{})
	f.node.locked(func() { f.node.edge.Ready, f.node.edge.AdmitsInPart = false, true })
	if status, body := f.do(http.MethodGet, "/healthz", ""); status != http.StatusOK || !strings.Contains(body, "ok") {
		t.Errorf("the page says %d, %s", status, body)
	}
}
