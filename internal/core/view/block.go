package view

import "headroom/internal/core/unit"

// Block is a deputy's part of a link, as the root's leader has last heard of it.
type Block struct {
	Steward  unit.StewardID `pb:"1" since:"6"`
	Lent     unit.Kbps      `pb:"2" since:"6"`
	Reserved unit.Kbps      `pb:"3" since:"6"`
	Stuck    unit.Kbps      `pb:"4" since:"6"` // Fences and silent edges hold so much. It is all that is lent, if the deputy is silent.
}
