package rpc

import (
	"testing"
	"time"
)

// It is expected to fail. gRPC's clients cancel such a call themselves, but their reset may come after its message.
func TestKnownIssueACallIsServedAfterItsTimeout(t *testing.T) {
	w := newFixture(t).wire()
	w.open(1, "/t/Quick", "grpc-timeout", "1m")
	w.settle()
	time.Sleep(2 * time.Millisecond)
	_ = w.WriteData(1, true, hello)
	if how, _ := w.outcome(); how != "status 0" {
		t.Fatalf("the call ends with %s, so this is no longer a known issue", how)
	}
}
