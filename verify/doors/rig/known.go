package rig

import "testing"

// KnownIssue plays a story twice. With its trigger it must show a problem, which it describes, and without it none.
// The two plays run side by side if the story calls t.Parallel.
func KnownIssue(t *testing.T, story func(t *testing.T, triggered bool) (problem error)) {
	t.Run("control", func(t *testing.T) { Check(t, story(t, false)) })
	t.Run("triggered", func(t *testing.T) {
		problem := story(t, true)
		if problem == nil {
			t.Fatal("the promise is kept, so this is no longer a known issue")
		}
		t.Logf("expected to fail: %v", problem)
	})
}
