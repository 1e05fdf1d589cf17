package server

import (
	"net/http"
	"testing"
)

func TestAnEdgeThatRefusesOnlyNewIDsIsHealthy(t *testing.T) {
	f := start(t, Config{})
	f.node.locked(func() { f.node.edge.DiskStalled, f.node.edge.DiskCrowded = true, true })
	if code, body := f.do(http.MethodGet, "/healthz", ""); code != http.StatusOK {
		t.Errorf("/healthz: %d %s", code, body)
	}
}
