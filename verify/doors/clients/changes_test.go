package clients

import (
	"math"
	"strings"
	"testing"
	"time"

	"headroom/api/reason"
	"headroom/verify/doors/rig"
)

func TestASessionOutlastsTheRenamingOfItsLink(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.box()
		b.order("tune", `{"links":["core"],"group":"news","kbps":8000}`)
		b.expect("trying", "news@8000")
		s.apply(strings.ReplaceAll(network, "core", "trunk"), "{id: trunk,", "{id: trunk, was: core,")
		b.expectNothing(ttl + ttl/4)
		s.holds("news@8000")
	})
}

func TestASessionGetsALowerRateThatWasRejectedAtFirst(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.settings.TTLMs = 3 * ttl.Milliseconds()
		b := s.watching()
		s.Headroom("link-down", "core")
		rig.Eventually(s.t, func() error {
			held, err := s.north.Get(s.t.Context(), "box")
			return rig.Unless(held.GetStranded(), "it is not stranded: %v", err)
		})
		b.tune("news", 4000)
		b.expect("trying", "news@4000")
		s.holds("news@8000")
		s.Headroom("link-up", "core")
		rig.Eventually(s.t, func() error {
			held, err := s.north.Get(s.t.Context(), "box")
			return rig.Unless(held.GetKbps() == 4000, "the edge holds %v: %v", held, err)
		})
		b.call("off", "{}")
	})
}

func TestASessionGivesUpOnTheHighestSequence(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		rig.Check(s.t, s.north.ReleaseSequence(s.t.Context(), "box", math.MaxUint64))
		b := s.box()
		b.tune("news", 8000)
		b.expect("trying", "stopped OUTDATED|stopped INVALID_REQUEST")
	})
}

// The edge has lost its disk, and with it the change from the owner ann.
func TestASessionMakesALostChangeOfHolderAgain(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, func(t *testing.T, l language) {
		long := shows("admitted", 8000, 0, "3600s")
		const restored = `{"outdated":true,"sequence":"5","standing":{"path":"iptv","group":"news","kbps":8000,"owner":"ann"},"expiresIn":"60s"}`
		e, b := runScript(t, l, long, long, shows("admitted", 8000, 0, "3s"), reason.IDInUse, restored, strings.Replace(long, "T12", "T13", 1))
		b.expect("news@8000")
		for _, owner := range []string{"ann", "bob"} {
			b.order("tune", `{"path":"iptv","group":"news","kbps":8000,"owner":"`+owner+`"}`)
			b.expect("trying", "news@8000")
		}
		b.expectNothing(4 * time.Second)
		if calls := e.heard(); strings.Count(strings.Join(calls, " "), "Release") != 3 {
			t.Errorf("it made the calls %q", calls)
		}
	})
}
