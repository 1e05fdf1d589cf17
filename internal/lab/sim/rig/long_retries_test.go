package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A large long request needs quota and allowance at the same moment, on each of its links. So it must not lose one while it waits for the other.

const mostOfALink = capacity * 8 / 10

// singlyAndInABatch plays a story with a Reserve, and with an atomic batch that has only that.
func singlyAndInABatch(t *testing.T, story func(s *stage, edge unit.NodeID, r call.Request)) {
	t.Parallel()
	for name, send := range map[string]func(call.Request) call.Request{
		"singly":     func(r call.Request) call.Request { return r },
		"in a batch": func(r call.Request) call.Request { return call.Request{Op: call.Atomic, Parts: []call.Request{r}} },
	} {
		t.Run(name, func(t *testing.T) {
			shortScript(t, func(s *stage) { story(s, s.bystander(), send(s.request("out", mostOfALink, filmTTL))) })
		})
	}
}

// retryFor repeats a request as it is told to, and fails unless quota is on its way all that time.
func (s *stage) retryFor(span time.Duration, edge unit.NodeID, r call.Request, meanwhile func()) {
	s.t.Helper()
	for end := s.Now() + span; s.Now() < end; {
		a := s.ask(edge, r)
		if a.Reason != call.QuotaOnItsWay {
			s.fatalf("it gets %+v", a)
		}
		s.Await(a.RetryAfter, tick, func() bool { meanwhile(); return false })
	}
}

// The steward never hears the edge's wish for allowance, and another edge wants the slack.
func TestALongRequestKeepsItsQuotaWhileItWaitsForAllowance(t *testing.T) {
	singlyAndInABatch(t, func(s *stage, edge unit.NodeID, r call.Request) {
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if report, ok := m.(*wire.Report); ok && from == edge {
				for i := range report.Lines {
					report.Lines[i].Long.Raised = 0
				}
			}
			return false
		}
		s.demand("home", s.bystander(edge))
		s.retryFor(200*tick, edge, r, func() {})
		s.retryFor(3*time.Second, edge, r, func() {
			if has := s.Share(edge, north).Quota; has < mostOfALink {
				s.fatalf("between two tries it has only %d kbps", has)
			}
		})
	})
}

// The core's grant never arrives, while the northern link's has. A lowering counts at once, so it shows only in the edge's reports.
func TestALongRequestKeepsItsAllowanceWhileItWaitsForQuota(t *testing.T) {
	singlyAndInABatch(t, func(s *stage, edge unit.NodeID, r call.Request) {
		var allowed wire.Allowance
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if statement, ok := m.(*wire.Statement); ok && to == edge {
				for i := range statement.Lines {
					if l := &statement.Lines[i]; l.Link == core {
						l.Granted = l.Returned
					} else {
						allowed = allowed.OrLater(l.Long)
					}
				}
			} else if report, ok := m.(*wire.Report); ok && from == edge {
				for _, l := range report.Lines {
					if l.Link == north {
						allowed.Lowered = max(allowed.Lowered, l.Long.Lowered)
					}
				}
			}
			return false
		}
		s.retryFor(500*tick, edge, r, func() {})
		s.retryFor(4*time.Second, edge, r, func() {
			if allowed.Kbps() < mostOfALink {
				s.fatalf("between two tries only %d kbps may be long", allowed.Kbps())
			}
		})
	})
}
