package rpc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
)

// A caller sees an answer only if it wins a race with the end of the connection, so there are many rounds.
func TestAStopNeverTellsAWebCallThatItWasCancelled(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for range 200 {
		f, begun := newFixture(t), make(chan struct{})
		f.server.config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			begun <- struct{}{}
			<-r.Context().Done()
		})
		c := f.webClient()
		var callers sync.WaitGroup
		for range testCalls {
			callers.Go(func() {
				response, err := c.Get("http://localhost/") //nolint:noctx // The stop ends it.
				if err != nil {
					return
				}
				defer response.Body.Close()
				if body, err := io.ReadAll(response.Body); err == nil && !strings.Contains(string(body), `"code":"unavailable"`) {
					t.Errorf("the caller is told: %s", body)
				}
			})
			<-begun
		}
		f.server.Shutdown(stopped)
		callers.Wait()
	}
}
