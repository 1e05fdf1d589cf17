package outages

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"headroom/verify/doors/rig"
)

// Between a link-down and its reroute an edge rejects whatever crosses the link, and a player stalls if it is refused one piece.
func TestTheGateWaitsForTheRerouteThatFollowsALinkDown(t *testing.T) {
	t.Parallel()
	c := cluster{rig.StartCluster(t, strings.Replace(inventory, "e1, edge: true", "e1, edge: true, subscribers: [10.1.0.0/16]", 1)), t}
	url := c.StartGateway().URL
	refusal := func(viewer int) string {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s/gate?id=v%d&path=vod&kbps=1&ttl=1s", url, viewer), nil)
		request.Header.Set("Headroom-Subscriber", "10.1.0.1")
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return err.Error()
		}
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		return string(body)
	}
	watching, stop := context.WithCancel(t.Context())
	var viewers sync.WaitGroup
	defer viewers.Wait()
	defer stop()
	viewers.Go(func() {
		for viewer := 0; watching.Err() == nil; viewer++ {
			sent := time.Now()
			if why := refusal(viewer); strings.Contains(why, "LINK_DOWN") && time.Since(sent) < 900*time.Millisecond {
				t.Errorf("a viewer was refused before its second was up: %s", why)
			}
		}
	})
	for range 5 {
		c.Headroom("link-down", "EAST/east")
		c.Headroom("link-up", "EAST/east")
	}
}
