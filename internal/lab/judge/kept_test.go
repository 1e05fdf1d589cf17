package judge

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

func TestKeptRoomIsAFalseRejectUnlessItWasOwed(t *testing.T) {
	for name, c := range map[string]struct {
		at          time.Duration
		link, class string
		owed        bool
	}{
		"while its class is stranded": {7 * sec, "ring", "", true},
		"before the cut":              {3 * sec, "ring", "", false},
		"long after the release":      {12 * sec, "ring", "", false},
		"from a more important class": {7 * sec, "ring", "call", false},
		"on a link that none lacks":   {7 * sec, "core", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			s.addClasses()
			s.cutCore()
			s.release(s.strand(s.admit(sec, fromA, 300), 6*sec), 8*sec)
			link, _ := s.Network.FindLink(c.link)
			s.with(s.ask(c.at, fromA, 1, record.Reply{Outcome: call.Rejected, Reason: call.Kept, Link: link}), workload.Terms{Class: c.class})
			res := s.judge()
			if kept, wrong := res.Answers.KeptOwed, res.FalseRejects.Whole.All.N; kept.Of != 1 || (kept.N == 1) != c.owed || (wrong == 0) != c.owed {
				t.Errorf("%+v of the kept were owed, and there are %d false rejects", kept, wrong)
			}
		})
	}
}
