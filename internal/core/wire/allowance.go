package wire

import "headroom/internal/core/unit"

// Allowance is the running totals of an edge's long allowance on one link: the part of its quota that reservations
// which outlast the short horizon may use. The zero Allowance is whole, and so covers any quota.
type Allowance struct {
	Raised  unit.Kbps `pb:"1" since:"8"`
	Lowered unit.Kbps `pb:"2" since:"8"`
}

// AllowanceOf returns totals that amount to so much.
func AllowanceOf(kbps unit.Kbps) Allowance {
	return Allowance{Lowered: MaxAmount - min(kbps, MaxAmount)}
}

// Kbps is the amount.
func (a Allowance) Kbps() unit.Kbps { return MaxAmount + a.Raised - a.Lowered }

// OrLater takes the later of each total.
func (a Allowance) OrLater(b Allowance) Allowance {
	return Allowance{Raised: max(a.Raised, b.Raised), Lowered: max(a.Lowered, b.Lowered)}
}
