package server

import (
	"net/http"
	"testing"

	"headroom/internal/core/view"
)

func TestAnEdgeThatAdmitsNothingIsHealthyOnlyIfCallersMustStillReachIt(t *testing.T) {
	for name, c := range map[string]struct {
		hinder func(*view.Edge)
		status int
	}{
		"no steward":  {func(e *view.Edge) { e.Paths, e.BarredPaths = 2, 2 }, http.StatusServiceUnavailable},
		"links down":  {func(e *view.Edge) { e.Paths, e.BarredPaths, e.DownPaths = 2, 2, 2 }, http.StatusOK},
		"full memory": {func(e *view.Edge) { e.MemoryFull = true }, http.StatusOK},
		"full log":    {func(e *view.Edge) { e.DiskStalled, e.DiskCrowded = true, true }, http.StatusOK},
	} {
		f := start(t, Config{})
		f.node.locked(func() { c.hinder(&f.node.edge) })
		if status, body := f.do(http.MethodGet, "/healthz", ""); status != c.status {
			t.Errorf("%s: the page says %d, %s", name, status, body)
		}
	}
}
