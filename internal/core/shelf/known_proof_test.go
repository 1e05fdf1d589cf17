package shelf

import (
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The edge's own volumes from before its key have no tag either.
func TestKnownIssueAVolumeThatClaimsToEndBeforeItsEdgesKeyNeedsNoProof(t *testing.T) {
	key := &wire.LogKey{Since: 2}
	s := &Shelf{c: Config{Key: func() (*wire.LogKey, bool) { return key, true }}}
	for end, refused := range map[unit.Time]bool{1: false, key.Since: true} {
		if got := s.forged(new(row), wire.Volume{At: end}, []byte("made up")); got != refused {
			t.Errorf("a volume that ends at %v is refused: %t", end, got)
		}
	}
}
