package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/refused"
)

func TestARequestForADateIsARefusalOnlyIfNoneFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(stub)
		node.plan.Store(&plan.Plan{Nodes: make([]plan.Node, 1), Classes: []plan.Class{{Name: "emergency"}, {Name: "tv"}}})
		counts := metrics.New(node, node.Traffic, time.Now, func() {})
		service := &admission{backend: node, calls: counts.Calls, rejections: newRejections(10)}
		service.feed.Store(refused.NewFeed(8, time.Now()))
		about := func(id string) call.Reservation { return call.Reservation{ID: id, Owner: id, Class: "emergency"} }
		for _, id := range []string{"dated", "undated"} {
			service.answered(call.Reserve, &call.Answer{Outcome: call.Rejected, Reason: call.CatchingUp, EdgeTime: 1, Reservation: about(id)})
		}
		time.Sleep(call.DatePatience)
		service.answered(call.Reserve, &call.Answer{Outcome: call.OK, Reservation: about("dated")})
		time.Sleep(2 * call.DatePatience)

		found := service.rejections.list(new(call.Request), func() {})
		if len(found) != 1 || found[0].id != "undated" || found[0].message().GetRejected().EdgeTime == nil {
			t.Errorf("the recent rejections are %+v", found)
		}
		page := httptest.NewRecorder()
		counts.Handler().ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if want := "headroom_first_class_refusals_total 1\n"; !strings.Contains(page.Body.String(), want) {
			t.Errorf("the metrics lack %s", want)
		}
	})
}
