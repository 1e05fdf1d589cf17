package local

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"headroom/internal/lab/workload"
)

func TestAnotherProgramOnAKilledClustersPortIsNotTakenForIt(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"it hangs up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"it refuses":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) },
	} {
		other, dir := httptest.NewServer(handler), t.TempDir()
		t.Cleanup(other.Close)
		if err := os.WriteFile(filepath.Join(dir, controlFile), fmt.Appendf(nil, `{"address": %q}`, other.Listener.Addr()), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := SendFault(t.Context(), dir, workload.Event{Action: workload.Restart}); fmt.Sprint(err) != notRunning(dir).Error() {
			t.Errorf("%s, and the error is %v", name, err)
		}
	}
}
