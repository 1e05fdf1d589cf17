package trial

import (
	"time"

	"headroom/verify/audit/verdict"
)

// hinted has callers give true and false hints through every door, while nodes fail.
var hinted = Trial{Name: "hints", machines: true, tenants: true, gateways: true, rich: true,
	Needs: []string{verdict.Foretold, verdict.EventLives, verdict.CutOffAdmits, verdict.Tails}, script: func(s *stage) {
		s.Hint()
		s.wait(settle)
		// Hints that never come true are no fault, so promise 5 holds beside them.
		s.Boast("west-3", "wide", 3*time.Second)
		s.Boast("south-2", "local", 3*time.Second)
		s.cut("south-1", 3)
		s.wait(settle)
		s.cutAround("south-1", func() { s.wait(1); s.wipe("south-1"); s.wait(1) })
		s.wait(1)
		s.endFence("south-1")
		s.kill(s.Leader("tight"), 1)
		s.kill("all", 0.2)
		s.wait(settle + 2)
	}}
