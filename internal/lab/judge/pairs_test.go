package judge

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

func TestALostDiskExcusesAPairOnlyIfItsOtherHalfWasAway(t *testing.T) {
	for _, away := range []bool{false, true} {
		s := newStory()
		standby := unit.NodeID(len(s.Network.Edges))
		s.addEdges(1)
		s.Network.Edges[0].Partner, s.Network.Edges[standby].Partner = &standby, new(unit.NodeID(0))
		if s.wipeA(); away {
			s.event(8*sec, record.Kill, standby)
		}
		s.read(s.admit(9919*ms, fromA, 5), 21*sec, call.MaybeLost)
		if got := s.judge(); got.Pass != away || (got.Safety.WipedAdmits == 1) != away {
			t.Errorf("with the standby away: %v, the verdict is %v, %+v", away, got.Violations, got.Safety)
		}
	}
}
