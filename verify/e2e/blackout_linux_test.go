package e2e

import (
	"io"
	"net/http"
	"testing"
	"time"

	"headroom/api"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// Nothing measures the blackout, so each viewer's expired reservation keeps its room on a link that they fill.
func TestViewersPassTheGateAtOnceAfterABlackout(t *testing.T) {
	t.Parallel()
	const ttl = 15 * time.Second
	program, boot := withOwnKernel(t)
	s := startSiteOf(t, program, trusted+"\nmax_ttl: 1h\nlinks: [{id: l, capacity: 10Mbps}]\nedges: [{id: e, subscribers: [10.1.0.0/16], paths: {p: [l]}}]")
	gate := rig.FreeAddress(t)
	rig.Start(t, binary, "gateway", "--dir", s.dir, "--listen", gate).AwaitListening(gate)
	ask := func(subscriber, query string, want int) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+gate+"/gate?path=p&ttl="+ttl.String()+"&"+query, nil)
		check(t, err)
		request.Header.Set(api.SubscriberHeader, subscriber)
		answer, err := http.DefaultClient.Do(request)
		check(t, err)
		defer answer.Body.Close()
		why, _ := io.ReadAll(answer.Body)
		return unless(answer.StatusCode == want && answer.Header.Get("Retry-After") == "", "%s gives %s: %s", query, answer.Status, why)
	}
	const ann, bob, cat = "10.1.0.7", "10.1.0.8", "10.1.0.9"
	eventually(t, func() error { return ask(ann, "id=ann&kbps=5000", http.StatusNoContent) })
	eventually(t, func() error { return ask(bob, "id=bob&kbps=4500", http.StatusNoContent) })

	s.do(workload.PowerOff, "e")
	time.Sleep(ttl)
	boot("second")
	s.restart("e")
	eventually(t, func() error { return ask(cat, "id=cat&kbps=100", http.StatusNoContent) })

	check(t, ask(cat, "id=ann&kbps=5000", http.StatusForbidden)) // The room is not another owner's to take.
	check(t, ask(ann, "id=ann&kbps=9000", http.StatusForbidden))
	check(t, ask(cat, "id=more&kbps=2000", http.StatusForbidden)) // Her refusal has freed nothing.
	for range 2 {
		check(t, ask(ann, "id=ann&kbps=5000", http.StatusNoContent))
		check(t, ask(bob, "id=bob&kbps=1000", http.StatusNoContent))
	}
	booked := map[string]uint32{}
	for r, err := range s.clients["e"].List(t.Context()) {
		check(t, err)
		booked[r.Id] = r.Kbps
	}
	if len(booked) != 3 || booked["ann~again-1"] != 5000 || booked["bob~again-1"] != 4500 {
		t.Errorf("the edge has %v", booked)
	}
}
