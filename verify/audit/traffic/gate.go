package traffic

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"headroom/verify/audit/history"
)

const (
	viewersPerEdge = 12
	viewerTTL      = 2 * time.Second
)

// View has viewers ask at either gate for each piece of a film, until the load ends. They change their rates, and
// come back after their expiries. Half of them ask ByHand for more than it has, and the rest a link with room.
func (l *Load) View() {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	for i, edge := range l.network.Edges {
		for n := range viewersPerEdge {
			random := rand.New(rand.NewPCG(uint64(i), uint64(n)))
			least := []history.Terms{{Path: "wide", Kbps: 10}, {Path: history.ByHand, Kbps: 15_000}}[n/2%2]
			knock := history.Knock{Edge: edge.ID, ID: fmt.Sprint(history.Viewer, n), Asked: least, TTL: viewerTTL}
			l.workers.Go(func() {
				for l.sleep(time.Duration(random.Int64N(int64(viewerTTL/3)))) && !l.stopping.Load() {
					switch random.IntN(20) {
					case 0:
						l.sleep(viewerTTL)
					case 1, 2:
						knock.Asked.Kbps = least.Kbps * history.Kbps(1+random.IntN(3))
					}
					knock.Gateway = Gateways[random.IntN(len(Gateways))]
					l.knock(client, knock, subscriber(i, n))
				}
			})
		}
	}
}

// Waver has two viewers of each edge switch between a tenth of ByHand and next to nothing, at every piece.
func (l *Load) Waver() {
	for i, edge := range l.network.Edges {
		for n, gateway := range Gateways {
			knock := history.Knock{Gateway: gateway, Edge: edge.ID, ID: fmt.Sprint(history.Viewer, "wavering-", n), TTL: viewerTTL}
			piece := n
			l.every(viewerTTL/8+time.Duration(i)*viewerTTL/100, func() {
				piece++
				knock.Asked = history.Terms{Path: history.ByHand, Kbps: []history.Kbps{gbps / 10, 10}[piece%2]}
				if !l.stopping.Load() {
					l.knock(http.DefaultClient, knock, subscriber(i, n))
				}
			})
		}
	}
}

func (l *Load) knock(client *http.Client, k history.Knock, subscriber string) {
	ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
	defer cancel()
	url := fmt.Sprintf("%s/gate?id=%s&path=%s&kbps=%d&ttl=%v", l.access.Gateways[k.Gateway], k.ID, k.Asked.Path, k.Asked.Kbps, k.TTL)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return // The record then lacks its evidence.
	}
	request.Header.Set("Headroom-Subscriber", subscriber)
	k.Sent = l.Now()
	if response, err := client.Do(request); err == nil {
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body) // only to keep the connection
		k.Status, k.Undecided = response.StatusCode, response.Header.Get("Retry-After") != ""
	}
	k.Done = l.Now()
	l.note(func(r *history.Record) { r.Knocks = append(r.Knocks, k) })
}
