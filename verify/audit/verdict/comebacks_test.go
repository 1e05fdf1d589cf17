package verdict

import (
	"testing"

	"headroom/verify/audit/history"
)

func TestOnlyWhatHasAskedAfterABreakMayFillTheRoomBesideItsFence(t *testing.T) {
	for _, c := range []example{
		{"a renewal has taken the room", right, func(s *script) { byHand(s.show(4, history.Extend, "a1", 40, 7)) }},
		{"a repeat has", right, func(s *script) { byHand(s.admit(4, "a1", 40, 7)) }},
		{"nothing has", Refused, func(*script) {}},
		{"a read has", Refused, func(s *script) { byHand(s.show(4, history.Get, "a1", 40, 7)) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			s.addByHand()
			byHand(s.admit(1, "a1", 40, 7))
			s.wiped()
			c.write(s)
			full := s.refuse(5, "b1", 30, history.Rejected)
			full.Reason = "REASON_LINK_FULL"
			byHand(full)
			s.Links = append(s.Links, history.LinkStatus{Link: history.ByHand, Leader: "b", Sent: at(5), Done: at(5), FrozenKbps: 40})
			s.expect(t, c.want)
		})
	}
}
