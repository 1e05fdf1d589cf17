package trial

import (
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// handed are the trials whose scripts place reservations of their own.
var handed = []Trial{
	darkCabinets,
	onTrial,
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
	{Name: "comebacks", maxTTL: longTTL, byHand: true, rich: true, machines: true, Needs: append(richEvidence, verdict.UrgentRenewals, verdict.UnaskedRoom), script: func(s *stage) {
		const ttl = 20 * time.Second
		// Two edges lose power, and the one with the lesser class is back first.
		last := slices.DeleteFunc(s.network.Members("region:west"), func(id string) bool { return slices.Contains(s.Backups("south-1"), id) })[0]
		urgent, lesser := s.PlaceIn(history.Urgent, last, "urgent", 8, ttl), s.PlaceIn(history.Ordinary, "south-1", "lesser", 45, ttl)
		s.wait(1)
		s.spoil(history.Reboot, last, func() {
			s.do("power-off", last)()
			s.reboot("south-1")
			s.wait(2.5)
			s.Renew("south-1", lesser, ttl)
		})
		s.wait(1)
		s.Renew(last, urgent, ttl)
		s.keepFence(last)
		s.keepFence("south-1")
		s.wait(ttl.Seconds())
		// Nobody renews what an edge has restored, and its neighbour asks for the rest of the link.
		s.PlaceIn(history.Ordinary, "north-1", "idle", 45, ttl)
		s.wait(1)
		s.reboot("north-1")
		s.wait(2)
		s.PlaceIn(history.Ordinary, "north-2", "next", 100, ttl/2)
		s.keepFence("north-1")
		s.wait(ttl.Seconds())
	}},
}
