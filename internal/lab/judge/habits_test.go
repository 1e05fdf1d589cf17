package judge

import (
	"testing"
	"time"
)

// startLow has a request of 600 kbps start at 100, and be raised so much later.
func (s *story) startLow(at, raisedAfter time.Duration) {
	s.Lowest = 100
	i := s.admit(at, fromA, 600)
	s.at(i).Option, s.at(i).RaiseMicros = 1, uint32(raisedAfter/time.Microsecond)
}

func TestARaiseCountsFromItsAnswer(t *testing.T) {
	checkVerdicts(t, []verdictCase{
		{"one that stays low", pass, func(s *story) {
			s.startLow(sec, 0)
			s.admit(2*sec, fromB, 600)
		}},
		{"one that is raised beside another", Overbooked, func(s *story) {
			s.startLow(sec, 2*sec)
			s.admit(2*sec, fromB, 600)
		}},
		{"one that is raised after the other has ended", pass, func(s *story) {
			s.startLow(sec, 3*sec)
			s.release(s.admit(2*sec, fromB, 600), 3*sec)
		}},
	})
}
