package replica

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestALearnerJoinsOverALineThatTakesSecondsForTheSnapshot(t *testing.T) {
	const spare, bytesPerSecond = 5, 60_000
	c := running(t, 1, "aabbcc")
	c.snapshotPadding = 15 * bytesPerSecond
	var freeAt unit.Mono
	carried := 0
	c.blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if to == spare {
			encoded := wire.Append(nil, m)
			carried += len(encoded)
			freeAt = max(freeAt, c.now).Add(time.Duration(len(encoded)) * time.Second / bytesPerSecond)
			c.after(freeAt.Sub(c.now), func() { c.deliver(from, to, encoded) })
		}
		return to == spare
	}
	c.nodes[(c.leader().id+1)%spare].crash()
	c.awaitVoters(replaceAfter+30*time.Second, func(voters []unit.NodeID) bool { return slices.Contains(voters, spare) })
	if carried >= 2*c.snapshotPadding {
		t.Errorf("%d bytes were sent for a snapshot of %d", carried, c.snapshotPadding)
	}
}
