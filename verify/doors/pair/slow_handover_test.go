package pair

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// Callers keep trying the old leader until the other half claims the lead, so its port must not close under them.
func TestALeaderThatStopsOutlastsASlowTakeover(t *testing.T) {
	const callersPatience = 2 * time.Second
	n := start(t, topology)
	n.reserve("first")
	leader := n.paired()
	url, next := n.url(leader), n.url(other[leader])
	n.Headroom("fault", "slow", "all", "170ms")
	began, stopped := time.Now(), make(chan error, 1)
	go func() { stopped <- n.Fault(t.Context(), workload.Event{Action: workload.Stop, Target: leader}) }()
	var err error
	for err == nil || strings.Contains(err.Error(), api.NotLeader) {
		err = reserveInJSON(t.Context(), url, "again")
		time.Sleep(time.Millisecond)
	}
	claim, unheard := fetch(t.Context(), http.MethodPost, next+v1.DirectoryService_GetLead_FullMethodName, "{}")
	lasted, leads := time.Since(began), !strings.Contains(claim, `"lead":"0"`)
	rig.Check(t, errors.Join(<-stopped, unheard, rig.Unless(leads || lasted >= callersPatience, "after %v, with no leader, a caller got %v", lasted, err)))
}

// lateBody is a request's body that comes after its headers.
type lateBody struct{ io.Reader }

func (b lateBody) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return b.Reader.Read(p)
}

// One stand-in has failed its checks. The other still passes them, and refuses each call until the time in its body.
func TestHAProxyWaitsOutAHandOver(t *testing.T) {
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer down.Close()
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if until, _ := time.Parse(time.RFC3339Nano, string(body)); time.Now().Before(until) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer up.Close()
	front := startHAProxy(t, down.URL, up.URL)
	for range 6 {
		until := time.Now().Add(300 * time.Millisecond).Format(time.RFC3339Nano)
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, front, lateBody{strings.NewReader(until)})
		rig.Check(t, err)
		r.ContentLength = int64(len(until))
		answer, err := http.DefaultClient.Do(r)
		rig.Check(t, err)
		rig.Check(t, errors.Join(answer.Body.Close(), rig.Unless(answer.StatusCode == http.StatusOK, "the caller got %s", answer.Status)))
	}
}
