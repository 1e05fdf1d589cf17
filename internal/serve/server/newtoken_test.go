package server

import (
	"net/http"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
)

func TestATokenThatMayBeFromDuringACrashIsNotCalledWrong(t *testing.T) {
	for name, c := range map[string]struct {
		patience        time.Duration
		unheard, behind bool
		want            int
	}{
		"no peer has spoken yet":    {time.Hour, true, false, http.StatusServiceUnavailable},
		"a peer has a later plan":   {time.Hour, false, true, http.StatusServiceUnavailable},
		"a peer has the same plan":  {time.Hour, false, false, http.StatusUnauthorized},
		"no peer is going to speak": {time.Nanosecond, true, false, http.StatusUnauthorized},
	} {
		f := startTLSWith(t, Config{planPatience: c.patience})
		f.node.addTokens()
		ask := func(token string) int {
			status, _ := f.do(http.MethodPost, v1.AdmissionService_List_FullMethodName, `{}`, "Authorization", "Bearer "+token)
			return status
		}
		f.node.locked(func() { f.node.edge.PlanUnheard = true })
		if status := ask("secret-admin"); status != http.StatusOK {
			t.Errorf("%s: a known token gets status %d", name, status)
		}
		f.node.locked(func() {
			f.node.edge.PlanUnheard, f.node.edge.PlanBehind, f.node.edge.PlanUnsure = c.unheard, c.behind, c.behind
		})
		if status := ask("new"); status != c.want {
			t.Errorf("%s: an unknown token gets status %d", name, status)
		}
	}
}
