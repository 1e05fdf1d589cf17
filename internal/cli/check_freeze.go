package cli

import (
	"fmt"
	"time"

	"headroom/internal/config/topology"
)

const (
	// advisedShortTTL lies above the ttls that sessions usually have.
	advisedShortTTL = 2 * time.Minute
	// short_ttl is worth its price if it frees a dark edge's room so many times sooner.
	shortTTLGain = 2
)

// freezeAdvice returns a line about how long a dark edge keeps its quota, or nothing if short_ttl would gain little.
func freezeAdvice(t *topology.Topology) string {
	whole := t.MaxTTL + t.Lease
	switch advised := advisedShortTTL + t.Lease; {
	case t.ShortTTL > 0:
		return fmt.Sprintf("A dark edge keeps its slack and the room of its short sessions for %s, and the rest for %s. A cut-off edge's sessions end after the first.\n",
			topology.FormatDuration(t.ShortTTL+t.Lease), topology.FormatDuration(whole))
	case len(t.Edges) > 1 && whole >= shortTTLGain*advised:
		return fmt.Sprintf("A dark edge keeps all of its quota for %s. With 'short_ttl: %s', its slack and the room of its short sessions return after %s, but a cut-off edge's sessions end then too.\n",
			topology.FormatDuration(whole), topology.FormatDuration(advisedShortTTL), topology.FormatDuration(advised))
	}
	return ""
}
