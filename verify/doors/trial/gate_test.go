package trial

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"headroom/api"
	"headroom/verify/doors/rig"
)

func TestTheGatePassesAViewerOnAdviceUntilThatIsEnforced(t *testing.T) {
	n := start(t, onTrial)
	g := n.StartGateway()
	gets := func(id string, kbps int, want string) error {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("%s/gate?id=%s&path=down&kbps=%d&ttl=%v", g.URL, id, kbps, ttl), nil)
		rig.Check(t, err)
		r.Header.Set(api.SubscriberHeader, home)
		answer, err := http.DefaultClient.Do(r)
		rig.Check(t, err)
		defer answer.Body.Close()
		got := fmt.Sprint(answer.StatusCode, answer.Header.Values("Headroom-Advisory"))
		return rig.Unless(got == want, "%s at %d kbps gets %s, and not %s", id, kbps, got, want)
	}
	n.fill(9000)
	rig.Eventually(t, func() error { return gets("raised", 500, "204 []") })
	for began := time.Now(); time.Since(began) < ttl*3/2; time.Sleep(ttl / 16) {
		rig.Check(t, gets("raised", 20_000, "204 [REASON_LINK_FULL]"))
	}
	n.holds(500, 9000)
	rig.Check(t, gets("new", 20_000, "204 [REASON_LINK_FULL]"))
	n.apply(enforced)
	rig.Eventually(t, func() error { return gets("new", 20_000, "403 []") })
}
