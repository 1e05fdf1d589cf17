package rig_test

import (
	"testing"
)

// The steward has turned the later fence into quota, and has yet to hear the order for the earlier one,
// which lapses before the kept reservation expires. The checker fails the story if that quota becomes slack.
func TestAFenceThatLapsesFirstDoesNotCoverWhatIsKept(t *testing.T) {
	t.Skip("not ported yet")
}
