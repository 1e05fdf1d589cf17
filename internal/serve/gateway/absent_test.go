package gateway

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"headroom/api"
	"headroom/client"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/uplink"
)

func TestTheGateRefusesTheViewersOfADeadEdgeAndSaysThatTheyMayTryAgain(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })).URL)
	for subscriber, retry := range map[string]string{subscriberOf(0): "1", "11.0.0.1": ""} {
		r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/gate?id=a&path=p&kbps=1&ttl=30s", nil))
		r.Header.Set(api.SubscriberHeader, subscriber)
		answer, err := f.clients[false].Do(r)
		if err != nil {
			t.Fatal(err)
		}
		_ = answer.Body.Close()
		if answer.StatusCode != http.StatusForbidden || answer.Header.Get("Retry-After") != retry {
			t.Errorf("%s gets %s with %v", subscriber, answer.Status, answer.Header)
		}
	}
}

func TestACallDoesNotWaitOutTheNextDialOfASilentEdge(t *testing.T) {
	t.Parallel()
	deaf := must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	ls := &links{limit: 8, open: map[linkKey]*link{}, failures: intake.SparseLog{Log: slog.New(slog.DiscardHandler)}}
	defer ls.closeUnless(func(*link) bool { return false })
	call := func() *link {
		l, _, err := ls.to(&client.Node{ID: "e", URL: "http://" + deaf.Addr().String()}, new(party), nil)
		if err == nil {
			_, _, err = l.conn.Do(t.Context(), nil, nil, nil)
		}
		if !errors.Is(err, uplink.ErrSilent) {
			t.Fatalf("the call gave %v", err)
		}
		return l
	}
	call()
	await(t, "the first link is gone", func() bool { return ls.count() == 0 })
	if call().conn.Context().Err() != nil {
		t.Error("the second call ended only with its dial")
	}
}
