package trial

import (
	"fmt"
	"time"

	"headroom/verify/audit/verdict"
)

// darkCabinets has each of three edges fall silent with films and sessions on a link that its neighbour then asks for.
var darkCabinets = Trial{
	Name: "dark-cabinets", maxTTL: longTTL, shortTTL: 6 * time.Second, byHand: true, trusted: true, machines: true, keeps: true,
	Needs: []string{verdict.DarkRooms, verdict.FrozenWindows}, script: func(s *stage) {
		const pressed, pressedTTL = 16 * time.Second, 22 * time.Second
		silence := func(edge, neighbour string, fault func(press func())) {
			films := s.Place(edge, "film", 12, time.Minute+pressedTTL)
			s.wait(2)
			s.Place(edge, "session", 35, s.network.ShortTTL)
			fault(func() {
				for n, until := 0, s.Now()+pressed; s.Now() < until && s.ctx.Err() == nil; n++ {
					s.Place(neighbour, fmt.Sprint("beside-", edge, "-", n, "-"), 100, pressedTTL)
				}
			})
			// The edge is back on a full link.
			s.wait(settle)
			s.Renew(edge, films, time.Second)
			s.Place(edge, "late", 50, time.Second)
			s.wait(pressedTTL.Seconds())
		}
		silence("north-1", "north-2", func(press func()) {
			s.cutAround("north-1", func() {
				s.powerOffAround("north-1", press)
				s.Place("north-1", "alone", 50, time.Second)
			})
		})
		silence("south-1", "south-2", func(press func()) {
			s.cutAround("south-1", func() {
				press()
				s.Place("south-1", "alone", 50, s.network.ShortTTL)
			})
		})
		silence("west-1", "west-2", func(press func()) { s.wipe("west-1"); press() })
	},
}
