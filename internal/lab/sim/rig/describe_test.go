package rig

import (
	"testing"

	"headroom/internal/core/call"
)

func TestATraceTellsEveryAnswerApart(t *testing.T) {
	seen := map[string]bool{" ": true, "rejected:  ": true} // These have no name.
	check := func(a call.Answer) {
		text := describeAnswer(&a)
		if seen[text] {
			t.Errorf("outcome %d with reason %d reads as %q", a.Outcome, a.Reason, text)
		}
		seen[text] = true
	}
	for outcome := call.OK; outcome < call.Outcomes; outcome++ {
		check(call.Answer{Outcome: outcome})
	}
	for reason := call.LinkFull; reason < call.Reasons; reason++ {
		check(call.Answer{Outcome: call.Rejected, Reason: reason})
	}
}
