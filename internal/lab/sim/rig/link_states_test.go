package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/wire"
)

func TestARefoundedStewardTakesUpTheStatesThatItsFoundersWereGiven(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[core].Steward
		s.Check.LinkCut(core)
		for _, m := range s.Machines {
			m.Do(func() { s.Node(m.ID).InheritLinkStates(id, []wire.LinkState{{Link: core, Down: true, At: s.Time()}}) })
		}
		s.refound(id)
		s.within(5*time.Second, "the edges hear that the link is down", func() bool { return s.Books(core).Down && s.Share(0, core).Down })
	})
}
