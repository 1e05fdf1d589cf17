package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// goneCaller records each write, and fails it.
type goneCaller struct{ http.ResponseWriter }

func (w goneCaller) Write(b []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(b) // A recorder never fails.
	return 0, io.ErrClosedPipe
}

func TestAStreamWhoseCallerHasGoneIsRefusedWithoutAPanic(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	r.Header.Set("Content-Type", "application/connect+json")
	refuse(goneCaller{w}, r, status.Error(codes.Unauthenticated, "no token"))
	if !strings.Contains(w.Body.String(), "no token") {
		t.Errorf("the refusal was %q", w.Body)
	}
}
