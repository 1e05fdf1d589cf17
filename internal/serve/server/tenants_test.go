package server

import (
	"net/http"
	"reflect"
	"testing"
)

// This is expected to fail. The node is told nothing of who calls, so it cannot keep one caller from another's reservation.
func TestKnownIssueAnyReserveTokenReleasesAnothersReservation(t *testing.T) {
	f := startTLS(t)
	f.node.addTokens()
	release := func(token string) int {
		status, _ := f.post("Release", `{"id":"r1"}`, "Authorization", "Bearer "+token)
		return status
	}
	if status, body := f.post("Reserve", goodReserve, "Authorization", "Bearer client"); status != http.StatusOK {
		t.Fatalf("the admit gets status %d and %s", status, body)
	}
	if status := release("secret-read"); status != http.StatusForbidden {
		t.Fatalf("a reader's release gets status %d", status)
	}
	if status := release("secret-reserve"); status != http.StatusOK {
		t.Fatalf("this is no longer a known issue: another caller's release gets status %d", status)
	}
	if status := release("client"); status != http.StatusOK {
		t.Fatalf("the holder's release gets status %d", status)
	}
	if seen := f.node.await(3); !reflect.DeepEqual(seen[1], seen[2]) {
		t.Fatalf("this may no longer be a known issue: the node can tell %+v from %+v", seen[1], seen[2])
	}
	t.Log("expected to fail: the node cannot tell another caller's release from the holder's")
}
