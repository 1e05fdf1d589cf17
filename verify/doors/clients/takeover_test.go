package clients

import (
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestASessionFollowsATakeover(t *testing.T) {
	t.Parallel()
	paired := strings.Replace(network, "{id: north,", "{id: north, standby: {id: north-b},", 1)
	for _, fault := range []workload.Action{workload.Kill, workload.Pause} {
		t.Run(string(fault), func(t *testing.T) {
			inEachScene(t, paired, func(s *scene) {
				s.settings.Addresses = []string{s.Edges()[0].StandbyAPI, s.API("north")} // The first does not lead.
				s.settings.TTLMs = 2 * ttl.Milliseconds()
				b := s.watching()
				b.expectNothing(3 * time.Second)
				s.Do(fault, "north")
				b.expectNothing(2 * ttl)
				s.holds("news@8000")
				b.tune("sport", 8000)
				b.expect("trying", "sport@8000")
				b.call("off", "{}")
				s.holds("nothing")
				s.Do(workload.Restart, "north")
			})
		})
	}
}

func TestAClientBooksNothingAtAnAddressThatIsAnotherEdgesNow(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.settings.Addresses = append(s.settings.Addresses, s.API("south"))
		b := s.watching()
		b.expectNothing(time.Second)
		s.Do(workload.Kill, "north")
		b.tune("sport", 8000)
		b.expect("trying", "trying UNAVAILABLE|trying TIMED_OUT", silence)
		s.Do(workload.Restart, "north")
	})
}

// The judge sees it if the box renews at the other edge.
func TestAClientThatNamesItsSubscriberReturnsFromAnAddressThatIsAnotherEdgesNow(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.settings.Addresses, s.settings.Subscriber = append(s.settings.Addresses, s.API("south")), "10.1.0.7"
		s.settings.TTLMs = 2 * ttl.Milliseconds()
		b := s.watching()
		b.expectNothing(time.Second)
		s.Do(workload.Kill, "north")
		b.expectNothing(2*ttl/3 - time.Second/2) // A renewal is due by then.
		s.Do(workload.Restart, "north")
		b.expectNothing(2 * ttl)
		s.holds("news@8000")
	})
}

// The judge sees it if the box goes on playing.
func TestASessionRenewsNothingAtAnotherEdgeThatHasItsOnlyAddress(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		w := s.layWire()
		s.settings.Subscriber = "10.1.0.7"
		b := s.watching()
		b.expectNothing(time.Second)
		w.lead(s.API("south"))
		time.Sleep(ttl + ttl/4)
		if held, err := s.Client("south").Get(s.t.Context(), "box"); err == nil {
			s.t.Errorf("the other edge has booked %v", held)
		}
	})
}

func TestAClientThatStartsWhileItsEdgeIsAwayLeavesAnotherEdgesAddress(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.settings.Addresses, s.settings.Subscriber = append(s.settings.Addresses, s.API("south")), "10.1.0.7"
		s.Do(workload.Kill, "north")
		b := s.box()
		b.tune("news", 8000)
		b.expect("trying", "stopped WRONG_EDGE|"+silence)
		s.Do(workload.Restart, "north")
		rig.Eventually(s.t, func() error {
			_, err := s.north.Admission.List(s.t.Context(), new(v1.ListRequest))
			return err
		})
		b.tune("sport", 8000)
		b.expect("trying", "sport@8000")
	})
}
