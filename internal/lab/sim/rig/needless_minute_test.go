package rig_test

import "testing"

func TestARefoundingCostsAnEdgeThatHasCheckedInNoMinute(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.expectAdmits()
		e.onlyWith(0)
		e.stop(e.id)
		e.restart()
		e.refoundAll()
		e.expectAdmits()
	})
}
