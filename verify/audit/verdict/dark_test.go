package verdict

import (
	"testing"
	"time"

	"headroom/verify/audit/history"
)

// darkScript has edge a fall silent at 2 s with a film of 20 kbps and a session of 60. Its short horizon is at 12 s, and the other at 106 s.
func darkScript() *script {
	s := newScript()
	s.Network.MaxTTL, s.Network.ShortTTL = 100*time.Second, 6*time.Second
	s.addByHand()
	s.Edges[0].Horizons[history.ByHand] = at(106)
	byHand(s.admit(1, "a-film", 20, 30))
	byHand(s.admit(1, "a-session", 60, 6))
	s.fault(history.Pause, "pause", 2, 50)
	byHand(s.refuse(16, "c1", 100, history.Rejected))
	return s
}

func (s *script) addByHand() {
	s.Network.Links[history.ByHand] = history.Link{Capacity: 100, Thin: true}
	for _, e := range s.Network.Edges {
		e.Paths[history.ByHand] = []string{history.ByHand}
	}
}

func byHand(op *history.Op) {
	if op.Asked.Path = history.ByHand; op.Outcome == history.Live {
		op.Got.Path = history.ByHand
	} else {
		op.Link = history.ByHand
	}
}

func TestJudgesADarkEdgesRoomInTwoSteps(t *testing.T) {
	frozen := func(s *script, kbps history.Kbps) {
		s.Links = append(s.Links, history.LinkStatus{Link: history.ByHand, Leader: "b", Sent: at(16.5), Done: at(16.5), FrozenKbps: kbps})
	}
	for _, c := range []example{
		{"the room is had after the short horizon", right, func(s *script) { byHand(s.admit(12.1, "b1", 76, 18)); frozen(s, 24) }},
		{"before it", EarlyReclaim, func(s *script) { byHand(s.admit(11.9, "b1", 76, 18)) }},
		{"too late", QuotaStuck, func(s *script) { byHand(s.admit(17.1, "b1", 76, 20)) }},
		{"too little of it", QuotaStuck, func(s *script) { byHand(s.admit(12.1, "b1", 75, 18)) }},
		{"too much stays frozen", QuotaStuck, func(s *script) { byHand(s.admit(12.1, "b1", 76, 18)); frozen(s, 25) }},
		{"the film's room is had before the other horizon", EarlyReclaim, func(s *script) {
			byHand(s.admit(12.1, "b1", 76, 18))
			byHand(s.admit(31, "b2", 81, 35))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := darkScript()
			c.write(s)
			s.expect(t, c.want)
		})
	}
}
