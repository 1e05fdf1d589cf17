package trial

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// handed are the trials whose scripts place reservations of their own.
var handed = []Trial{
	{Name: "stops", maxTTL: longTTL, byHand: true, Needs: []string{verdict.LastExpiries, verdict.CallsBehindWaits}, script: func(s *stage) {
		s.ChainWaiting()
		// Each edge's last reservations outlast the return of its slack, on a link where others want every kbps.
		stop := func(edge string, meanwhile func()) {
			s.Stand(edge, 50, history.Terms{Path: "tight", Kbps: 20_000}, 13*time.Second)
			s.stop("stop", edge, meanwhile)
			s.wait(settle)
		}
		first := s.Leader("tight")
		stop(first, func() { s.wait(17) })
		// The steward that keeps the rest loses its leader meanwhile.
		others := slices.DeleteFunc([]string{"south-1", "west-1", "north-1"}, func(edge string) bool { return edge == first || edge == s.Leader("tight") })
		stop(others[0], func() { s.wait(7); s.kill(s.Leader("tight"), 0.2); s.wait(10) })
	}},
	{Name: "overdrafts", maxTTL: longTTL, byHand: true, keeps: true, machines: true, Needs: []string{verdict.Overdrafts, verdict.FrozenWindows}, script: func(s *stage) {
		// A release is lost with the disk after another edge has had its bandwidth. To confirm what is restored would overbook,
		// also once the fence is ended.
		const edge = "west-2"
		release := s.take(edge, time.Minute)
		s.wait(1)
		taker := slices.DeleteFunc(s.network.Members("all"), func(id string) bool { return id == edge || slices.Contains(s.Backups(edge), id) })[0]
		s.withoutBackups(edge, func() {
			release()
			s.take(taker, time.Minute)
			s.wipe(edge)
		})
		s.wait(2)
		s.Renew(edge, []string{takenID}, time.Minute)
		s.endFence(edge)
		s.Renew(edge, []string{takenID}, time.Minute)
		s.kill(edge, 0.2)
		s.wait(settle)
		s.Renew(edge, []string{takenID}, time.Minute)
		s.wait(settle)
	}},
}
