package backup

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// An honest backup that has missed the new key has no tags either.
func TestKnownIssueAnOlderCopyNeedsNoProofUntilEveryBackupHasANewer(t *testing.T) {
	key := &wire.LogKey{From: unit.Mark{}.At(2)}
	for end, refused := range map[unit.Mark]bool{key.From.Plus(-1): false, key.From: true} {
		a := newAudit(0, key, end)
		if a.check(0, new(wire.Chunk), []disk.Frame{{Data: []byte("made up")}}); a.forged != refused {
			t.Errorf("a copy that ends at %v is refused: %t", end, a.forged)
		}
	}
}
