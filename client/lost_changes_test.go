package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
)

func TestAModifyAtTheRestoredRevisionPutsBackALostChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := mover{new(keeper)}
		s := startSession(t, m)
		restored := m.holds()
		mustModify(t, s.Modify, &v1.ModifyRequest{Path: "b", Kbps: new(uint32(25000))})
		m.with(func() { m.held = restored })
		mustModify(t, s.Modify, &v1.ModifyRequest{Group: new("sport"), Revision: restored.Revision})
		if time.Sleep(sessionTTL); m.holds().Kbps != 25000 || m.holds().Path != "b" || m.holds().Group != "sport" {
			t.Errorf("the edge holds %v", m.holds())
		}
	})
}
