package rig_test

import (
	"testing"
)

// The copy waits for the order, and the order for a check-in, so the check-in must not wait for the copy.
func TestAnEdgeStartsAlthoughALateCopyWaitsForAnOrder(t *testing.T) {
	t.Skip("not ported yet")
}
