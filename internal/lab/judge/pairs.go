package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// pairingTime is how long the halves of a pair may take, after a fault, to be paired again.
const pairingTime = backupCatchUp

// stewardMachines counts those. They come after the edges, and before the standbys.
func (t *trial) stewardMachines() (count int) {
	for _, e := range t.net.Edges {
		if e.StewardMachine {
			count++
		}
	}
	return count
}

// joinPairs lets a half's lost disk or fence excuse its edge only if the two may not have been paired.
func (h *history) joinPairs(net *record.Network) {
	for i := range net.Edges {
		standby := unit.NodeID(i)
		edge := net.EdgeOf(standby)
		if edge == standby {
			continue
		}
		var losses []diskLoss
		var fences []spell
		for half, other := range map[unit.NodeID]unit.NodeID{edge: standby, standby: edge} {
			wasAlone := func(at time.Duration) bool {
				around := window{at, at}.widened(pairingTime)
				return h.suffered(other, hindered, around) || h.suffered(half, slowed|impaired, around)
			}
			for _, l := range h.losses[half] {
				if wasAlone(l.crash) || wasAlone(l.at) {
					losses = append(losses, l)
				}
			}
			for _, s := range h.spells[half] {
				if s.fault == fenced && wasAlone(s.from) {
					fences = append(fences, s)
				}
			}
			h.spells[half] = slices.DeleteFunc(h.spells[half], func(s spell) bool { return s.fault == fenced })
		}
		slices.SortFunc(losses, func(a, b diskLoss) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.crash, b.crash)) })
		h.losses[edge], h.spells[edge] = losses, append(h.spells[edge], fences...)
	}
}
