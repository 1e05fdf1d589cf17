package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// These are the cluster's client credential. Without -tls, trust is nil.
var (
	token string
	trust *tls.Config
)

var errRejected = errors.New("rejected")

// way is a way in. Each of its two calls checks its answer, and only the first is timed.
type way struct {
	begin, follow func(context.Context, viewer) error
}

// ways take the URL for each edge. Their connections last until ctx ends.
var ways = map[string]func(ctx context.Context, urls []string) (way, error){
	"grpc":   unary,
	"stream": streams,
	"json":   func(ctx context.Context, urls []string) (way, error) { return newWeb(ctx, urls, false).json(), nil },
	"json2":  func(ctx context.Context, urls []string) (way, error) { return newWeb(ctx, urls, true).json(), nil },
	"gate":   func(ctx context.Context, urls []string) (way, error) { return newWeb(ctx, urls, false).gate(), nil },
}

func (v viewer) request() *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: v.id, Path: "p", Kbps: v.kbps, Ttl: durationpb.New(10 * time.Second), Owner: v.subscriber}
}

// check tells by the first link that the right edge has answered.
func (v viewer) check(r *v1.Reservation, rejection *v1.Rejection, err error) error {
	switch {
	case err != nil:
		return err
	case rejection != nil:
		return errRejected
	case r.GetId() != v.id || r.Kbps != v.kbps || r.Links[0] != fmt.Sprintf("up-%03d", v.edge):
		return fmt.Errorf("wrong answer: %v", r)
	}
	return nil
}

// callers is how many programs make unary calls, each with connections of its own.
const callers = 4

// connect returns a client for each edge. Edges with one URL share one.
func connect(ctx context.Context, urls []string) (clients []*client.Client, _ error) {
	byURL := map[string]*client.Client{}
	for _, url := range urls {
		if byURL[url] == nil {
			c, err := client.New(url, client.Options{Token: token, TLS: trust})
			if err != nil {
				return nil, err
			}
			byURL[url] = c
			context.AfterFunc(ctx, func() { _ = c.Close() })
		}
		clients = append(clients, byURL[url])
	}
	return clients, nil
}

func unary(ctx context.Context, urls []string) (way, error) {
	var clients [callers][]*client.Client
	var err error
	for i := 0; i < callers && err == nil; i++ {
		clients[i], err = connect(ctx, urls)
	}
	return way{
		func(ctx context.Context, v viewer) error {
			answer, err := clients[v.caller][v.edge].Admission.Reserve(metadata.AppendToOutgoingContext(ctx, api.SubscriberHeader, v.subscriber), v.request())
			return v.check(answer.GetAdmitted(), answer.GetRejected(), err)
		},
		func(ctx context.Context, v viewer) error {
			_, err := clients[v.caller][v.edge].Admission.Release(metadata.AppendToOutgoingContext(ctx, api.SubscriberHeader, v.subscriber), &v1.ReleaseRequest{Id: v.id})
			return err
		},
	}, err
}

func streams(ctx context.Context, urls []string) (way, error) {
	clients, err := connect(ctx, urls)
	if err != nil {
		return way{}, err
	}
	open := make([]*client.Stream, len(clients))
	for i, c := range clients {
		if open[i], err = c.Stream(metadata.AppendToOutgoingContext(ctx, api.EdgeHeader, fmt.Sprintf("e%03d", i))); err != nil {
			return way{}, err
		}
	}
	do := func(v viewer, op *v1.Operation) (result *v1.Result, _ error) {
		done := make(chan error, 1)
		if err := open[v.edge].Submit(op, func(r *v1.Result, err error) { result = r; done <- err }); err != nil {
			return nil, err
		}
		if err := <-done; err != nil {
			return nil, err
		}
		return result, client.ResultError(result)
	}
	return way{
		func(_ context.Context, v viewer) error {
			result, err := do(v, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: v.request()}})
			return v.check(result.GetAdmitted(), result.GetRejected(), err)
		},
		func(_ context.Context, v viewer) error {
			_, err := do(v, &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: v.id}}})
			return err
		},
	}, nil
}

type web struct {
	transport *http.Transport
	urls      []string
}

func newWeb(ctx context.Context, urls []string, http2 bool) web {
	transport := &http.Transport{MaxIdleConnsPerHost: 512, MaxConnsPerHost: 512, Protocols: new(http.Protocols), TLSClientConfig: trust.Clone()}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetHTTP2(http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return web{transport, urls}
}

func (w web) call(ctx context.Context, v viewer, method, target string, body []byte, want int) ([]byte, error) {
	r, err := http.NewRequestWithContext(ctx, method, w.urls[v.edge]+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header = http.Header{"Content-Type": {"application/json"}, api.SubscriberHeader: {v.subscriber}, "Authorization": {"Bearer " + token}}
	answer, err := w.transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err = io.ReadAll(answer.Body)
	switch answer.StatusCode {
	case want:
		return body, err
	case http.StatusForbidden:
		return nil, errRejected
	case http.StatusTooManyRequests:
		return nil, status.Error(codes.ResourceExhausted, string(body))
	}
	return nil, fmt.Errorf("%s: %s", answer.Status, body)
}

func (w web) json() way {
	return way{
		func(ctx context.Context, v viewer) error {
			request := fmt.Appendf(nil, `{"id":%q,"path":"p","kbps":%d,"ttl":"10s","owner":%q}`, v.id, v.kbps, v.subscriber)
			body, err := w.call(ctx, v, http.MethodPost, v1.AdmissionService_Reserve_FullMethodName, request, http.StatusOK)
			answer := new(v1.ReserveResponse)
			if err == nil {
				err = protojson.Unmarshal(body, answer)
			}
			return v.check(answer.GetAdmitted(), answer.GetRejected(), err)
		},
		func(ctx context.Context, v viewer) error {
			_, err := w.call(ctx, v, http.MethodPost, v1.AdmissionService_Release_FullMethodName, fmt.Appendf(nil, `{"id":%q}`, v.id), http.StatusOK)
			return err
		},
	}
}

// gate has no release, so a viewer's second segment follows the first.
func (w web) gate() way {
	segment := func(ctx context.Context, v viewer) error {
		_, err := w.call(ctx, v, http.MethodGet, fmt.Sprintf("/gate?id=%s&path=p&kbps=%d&ttl=5s", v.id, v.kbps), nil, http.StatusNoContent)
		return err
	}
	return way{segment, segment}
}
