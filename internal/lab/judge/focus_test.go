package judge

import "testing"

func TestAProtectionLinkIsChartedOnlyWhileItCarriesThePath(t *testing.T) {
	s := newStory()
	s.cutCore()
	s.Focus, s.Pinned = "ring", true
	s.release(s.admit(sec, fromA, 300), 2*sec)
	s.reject(10*sec, fromA, 40)
	asked := func(second Second) int64 { return second.Hot.Of + second.Others.Of }
	if timeline := s.judge().Timeline; asked(timeline[1]) != 0 || asked(timeline[10]) != 40 {
		t.Errorf("before the cut it charts %d, and after it %d", asked(timeline[1]), asked(timeline[10]))
	}
}
