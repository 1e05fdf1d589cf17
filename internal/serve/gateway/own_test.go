package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/emptypb"

	v1 "headroom/api/headroomv1"
)

// forOperatorsOnly answers a few methods with nothing, and refuses the token "tenant".
func forOperatorsOnly() http.Handler {
	mux := http.NewServeMux()
	for _, name := range []string{
		healthpb.Health_Check_FullMethodName, v1.DirectoryService_GetDirectory_FullMethodName, v1.StatusService_GetEdge_FullMethodName,
		v1.AdminService_GetOutages_FullMethodName, v1.AdminService_ChangeOutages_FullMethodName,
	} {
		mux.Handle(name, connect.NewUnaryHandler(name, func(_ context.Context, r *connect.Request[emptypb.Empty]) (*connect.Response[emptypb.Empty], error) {
			if r.Header().Get("Authorization") == "Bearer tenant" {
				return nil, connect.NewError(connect.CodePermissionDenied, errors.New("not for tenants"))
			}
			return connect.NewResponse(new(emptypb.Empty)), nil
		}))
	}
	return mux
}

func (f *fixture) visit(method, path, token, body string) (int, string) {
	r := must(http.NewRequestWithContext(f.t.Context(), method, f.url+path, strings.NewReader(body)))
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := f.clients[false].Do(r)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestOnLoopbackTooTheMetricsRefuseATenant(t *testing.T) {
	edge := startEdge(t, forOperatorsOnly())
	f := start(t, 0, edge.URL)
	for _, edgeIsUp := range []bool{true, false} {
		for token, shown := range map[string]bool{"": true, "reader": true, "tenant": false} {
			if code, _ := f.visit(http.MethodGet, metricsPath, token, ""); (code == http.StatusOK) != shown {
				t.Errorf("the token %q gets %d, and the edge is up: %t", token, code, edgeIsUp)
			}
		}
		edge.CloseClientConnections()
		edge.Close()
	}
}

func TestANotificationTakesLittleMoreMemoryThanItsBytes(t *testing.T) {
	const size, firing = 8 << 20, `{"status":"firing","labels":{"headroom_outage":"c"}},`
	var labels strings.Builder
	for n := range size / 16 {
		labels.WriteString(`"l` + strconv.Itoa(n) + `":"",`)
	}
	f := start(t, 0, startEdge(t, forOperatorsOnly()).URL)
	for name, c := range map[string]struct {
		body  string
		taken bool
	}{
		"empty alerts":      {`{"alerts":[` + strings.Repeat("{},", size/3) + "{}]}", false},
		"two lists":         {`{"alerts":[` + strings.Repeat("{},", size/3) + `{}],"alerts":[]}`, false},
		"many labels":       {`{"alerts":[{"labels":{` + labels.String() + `"a":""}}]}`, true},
		"a storm of alarms": {`{"alerts":[` + strings.Repeat(firing, 5000) + "{}]}", true},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		code, shown := f.visit(http.MethodPost, alertsPath, "alarms", c.body)
		runtime.ReadMemStats(&after)
		if made := after.TotalAlloc - before.TotalAlloc; (code == http.StatusNoContent) != c.taken || made > 10*size {
			t.Errorf("%s get %d %s, and take %d MiB", name, code, shown, made>>20)
		}
	}
}
