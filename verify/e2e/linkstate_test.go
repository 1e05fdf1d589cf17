package e2e

import "testing"

// The command picks an edge at random, and those that have just been cut off do not know it yet.
func TestALinkIsDeclaredDownAlthoughSomeEdgesHaveJustBeenCutOff(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up(t, dir)
	for range 4 {
		succeeds(t, "fault", "cut", "edge-001", "--dir", dir)
		succeeds(t, "link-down", "core-1", "--dir", dir)
		succeeds(t, "link-up", "core-1", "--dir", dir)
		succeeds(t, "fault", "heal", "edge-001", "--dir", dir)
	}
}
