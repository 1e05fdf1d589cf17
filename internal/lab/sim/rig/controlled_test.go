package rig_test

import (
	"testing"

	"headroom/internal/config/topology"
	"headroom/internal/lab/sim/check"
)

// refused is a breach that the checker does not look for during a fault, so the story reports it.
const refused check.Name = "refused"

// knownBreach plays a story twice. With its trigger it is expected to end in one breach, and without it there must be none.
func knownBreach(t *testing.T, net func() *topology.Topology, breach check.Name, story func(s *stage, triggered bool)) {
	t.Parallel()
	play := func(triggered bool) *check.Violation {
		s := stageOn(t, net(), 1)
		return s.Play(func() { s.begin(); story(s, triggered) })
	}
	if v := play(false); v != nil {
		t.Fatalf("without the trigger: %v", v)
	}
	switch v := play(true); {
	case v == nil:
		t.Fatal("the promise is kept, so this is no longer a known issue")
	case v.Name != breach:
		t.Fatalf("in place of %s: %v", breach, v)
	default:
		t.Logf("expected to fail: %v", v)
	}
}

// promise ends the story in a breach unless it is kept. That does not fail the test.
func (s *stage) promise(kept bool, breach check.Name, otherwise string) {
	if !kept {
		s.Check.Fail(breach, "%s", otherwise)
	}
}
