package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"headroom/internal/host/names"
)

// webhookRequests bounds the requests that are under way. Each edge has one at a time, which keeps its events in order.
const webhookRequests = 32

// webhook posts events by the CloudEvents binding for HTTP, in its structured or its batched mode.
type webhook struct {
	url    *url.URL
	batch  int
	token  string
	client http.Client
	seats  chan struct{}

	mu        sync.Mutex
	notBefore time.Time // The webhook has asked to be left alone until then.
}

func newWebhook(u *url.URL, o TargetOptions) (*webhook, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext, transport.MaxIdleConnsPerHost = names.DialContext, webhookRequests
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: targetTimeout, PingTimeout: targetTimeout} // A request that times out ends only its own stream.
	w := &webhook{url: u, batch: o.Batch, seats: make(chan struct{}, webhookRequests), client: http.Client{
		Transport: transport, Timeout: targetTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // It would become a GET, whose success says nothing.
	}}
	if o.Credential == "" {
		return w, nil
	}
	text, err := os.ReadFile(o.Credential)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(strings.TrimPrefix(string(text), "\uFEFF"))
	if len(words) != 1 {
		return nil, fmt.Errorf("%s must hold the webhook's token and nothing else", o.Credential)
	}
	w.token = words[0]
	return w, nil
}

func (w *webhook) Deliver(ctx context.Context, events []Event) (taken int, _ error) {
	for taken < len(events) {
		some := events[taken:min(taken+max(w.batch, 1), len(events))]
		if err := w.post(ctx, some); err != nil {
			return taken, err
		}
		taken += len(some)
	}
	return taken, nil
}

// bodyOf copies the events, since the transport may go on reading a body after the answer.
func (w *webhook) bodyOf(events []Event) (media string, body []byte) {
	if w.batch == 0 {
		return eventMedia, bytes.Clone(events[0].JSON)
	}
	body = make([]byte, 0, len(events)*(len(events[0].JSON)+64))
	for _, e := range events {
		body = append(append(body, ','), e.JSON...)
	}
	body[0] = '['
	return batchMedia, append(body, ']')
}

func (w *webhook) post(ctx context.Context, events []Event) error {
	select {
	case w.seats <- struct{}{}:
		defer func() { <-w.seats }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if wait := w.pauseLeft(); wait > 0 {
		return fmt.Errorf("it has asked for no request in the next %v", wait.Round(time.Millisecond))
	}
	media, body := w.bodyOf(events)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", media)
	if w.token != "" {
		request.Header.Set("Authorization", "Bearer "+w.token)
	}
	answer, err := w.client.Do(request)
	if err != nil {
		w.client.CloseIdleConnections() // They may be as dead, and each would take an attempt to find out.
		return errors.Unwrap(err)       // Its own text has the whole URL.
	}
	defer answer.Body.Close()
	const mostRead = 64 << 10
	said, _ := io.ReadAll(io.LimitReader(answer.Body, mostRead)) // The status alone says whether the events were taken.
	return w.judge(answer, said)
}

func (w *webhook) judge(answer *http.Response, said []byte) error {
	if answer.StatusCode/100 == 2 {
		return nil
	}
	after := answer.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 31); err == nil {
		w.pauseUntil(time.Now().Add(time.Duration(seconds) * time.Second))
	} else if date, err := http.ParseTime(after); err == nil {
		w.pauseUntil(date)
	}
	err := fmt.Errorf("it answers %d %s: %.200q", answer.StatusCode, http.StatusText(answer.StatusCode), bytes.TrimSpace(said))
	if answer.StatusCode == http.StatusGone {
		return finalError{err}
	}
	return err
}

// pauseUntil never shortens a pause, since requests that were under way together may get different ones.
func (w *webhook) pauseUntil(end time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if end.After(w.notBefore) {
		w.notBefore = end
	}
}

func (w *webhook) pauseLeft() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Until(w.notBefore)
}

func (*webhook) Settle() error { return nil }

func (w *webhook) Close() { w.client.CloseIdleConnections() }

func (w *webhook) String() string { return nameOf(w.url) }
