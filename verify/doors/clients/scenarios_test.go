package clients

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

const (
	silence = "stopped TIMED_OUT|stopped UNAVAILABLE"
	full    = "REASON_LINK_FULL"
)

// fill reserves some of the link at the boxes' edge, for as long as a test lasts.
func (s *scene) fill(kbps uint32) {
	s.t.Helper()
	_, err := s.north.Reserve(s.t.Context(), &v1.ReserveRequest{Id: "crowd", Path: "iptv", Kbps: kbps, Ttl: durationpb.New(time.Minute)})
	rig.Check(s.t, err)
}

// apply changes a piece of the topology's text.
func (s *scene) apply(topology, from, to string) {
	s.t.Helper()
	s.Headroom("apply", "--yes", rig.WriteFile(s.t, "network.yaml", strings.Replace(topology, from, to, 1)))
}

func TestThreeQuickChangesEndOnTheLast(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.watching()
		for round := range 20 {
			last := fmt.Sprint("film-", round)
			for _, channel := range []string{"sport", "music", last} {
				b.tune(channel, 8000)
				time.Sleep(time.Duration(round) * 100 * time.Microsecond)
			}
			for r := b.await(); r.Playing != last; r = b.await() {
				if r.Error != "" {
					s.t.Fatalf("it reported %q", b.history())
				}
			}
			s.holds(last + "@8000")
		}
		b.expectNothing(ttl)
		s.holds("film-19@8000")
	})
}

func TestABoxIsSwitchedOffAndOn(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.watching()
		b.call("off", "{}")
		b.expect("stopped")
		s.holds("nothing")

		s.watching().pullThePlug()
		ahead := uint64(time.Now().Add(time.Hour).UnixMilli()) // Its clock was fast until then.
		_, err := s.north.Ensure(s.t.Context(), &v1.EnsureRequest{Id: "box", Sequence: ahead, Path: "iptv", Kbps: 8000, Group: "news", Ttl: durationpb.New(ttl)})
		rig.Check(s.t, err)
		b = s.box()
		b.tune("sport", 8000)
		b.expect("trying", "sport@8000")
		s.holds("sport@8000")
	})
}

// The edge changes no reservation's class or owner.
func TestAWishMayHaveAnotherClassOrOwner(t *testing.T) {
	inEachScene(t, "classes: [{id: tv}, {id: vod}]"+network, func(s *scene) {
		s.fill(60_000)
		b := s.box()
		for _, c := range [][]string{
			{`"group":"news","kbps":8000,"class":"tv"`, "news@8000"},
			{`"group":"film","kbps":8000,"class":"vod"`, "film@8000"},
			{`"group":"show","kbps":8000,"class":"vod","owner":"ann"`, "show@8000"},
			{`"group":"show","kbps":"9000","class":"vod","owner":"ann"`, "show@9000"},
			{`"group":"epic","kbps":200000,"class":"tv"`, "trying " + full, "show@9000"},
			{`"group":"news","kbps":8000,"tenant":"nobody"`, "trying NOT_ALLOWED", "show@9000"},
		} {
			b.order("tune", `{"path":"iptv",`+c[0]+`}`)
			b.expect("trying")
			s.holds(b.expect(c[1:]...).String())
		}
		b.call("off", "{}")
		s.holds("nothing")
	})
}

func TestABoxRestartsIntoAnotherClassButNotAsAnotherOwner(t *testing.T) {
	inEachScene(t, "classes: [{id: tv}, {id: vod}]"+network, func(s *scene) {
		for _, c := range [][3]string{
			{`"group":"film","class":"vod","owner":"ann"`, "film@8000", "film@8000"},
			{`"group":"news","class":"tv","owner":"ann"`, "news@8000", "news@8000"},
			{`"group":"show","class":"vod","owner":"bob"`, "stopped ID_IN_USE", "news@8000"},
		} {
			b := s.box()
			b.order("tune", `{"path":"iptv","kbps":8000,`+c[0]+`}`)
			if b.expect("trying", c[1]).Error != "" {
				b.call("off", "{}")
			}
			b.pullThePlug()
			s.holds(c[2])
		}
	})
}

func TestARestartedBoxThatIsRefusedLeavesNothingBooked(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.watching().pullThePlug()
		b := s.box()
		b.tune("film", 200_000)
		b.expect("trying", "stopped "+full)
		s.holds("nothing")
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
	})
}

// Before the restart, the box had sent a wish and a Release that are still on their way.
func TestLateCallsFromBeforeARestartChangeNothing(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		ahead := time.Now().Add(time.Hour) // Its clock has been set back since.
		wish := &v1.EnsureRequest{Id: "box", Sequence: uint64(ahead.UnixMilli()), Path: "iptv", Kbps: 8000, Group: "sport", Ttl: durationpb.New(ttl)}
		_, err := s.north.Ensure(s.t.Context(), wish)
		rig.Check(s.t, err)
		s.watching()
		wish.Sequence = uint64(ahead.Add(24 * time.Hour).UnixMilli())
		_, err = s.north.Admission.Ensure(s.t.Context(), wish)
		rig.Check(s.t, cmp.Or(err, s.north.ReleaseSequence(s.t.Context(), "box", wish.Sequence)))
		s.holds("news@8000")
	})
}

func TestASessionOutlastsFaultsOfItsEdge(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]workload.Action{
		"restart":   {workload.Kill, workload.Restart},
		"pause":     {workload.Pause, workload.Resume},
		"lost disk": {workload.Kill, workload.Wipe, workload.Restart},
	} {
		t.Run(name, func(t *testing.T) {
			inEachScene(t, network, func(s *scene) {
				s.settings.TTLMs = 2 * ttl.Milliseconds() // That leaves the edge time to come back on a busy machine.
				b := s.watching()
				b.expectNothing(ttl / 2)
				s.Do(faults[0], "north")
				b.expectNothing(ttl / 4) // A renewal falls in this.
				for _, fault := range faults[1:] {
					s.Do(fault, "north")
				}
				b.expectNothing(ttl + ttl/4)
				s.holds("news@8000")
				b.tune("sport", 8000)
				b.expect("trying", "sport@8000")
			})
		})
	}
}

func TestALossIsReportedInTime(t *testing.T) {
	t.Parallel()
	for fault, mend := range map[workload.Action]workload.Action{workload.Kill: workload.Restart, workload.Pause: workload.Resume} {
		t.Run(string(fault), func(t *testing.T) {
			inEachScene(t, network, func(s *scene) {
				b := s.watching()
				b.expectNothing(ttl / 2)
				s.Do(fault, "north")
				began := time.Now()
				if lost := b.expect(silence); lost.time().Sub(began) < ttl/3 {
					s.t.Errorf("it gave up after %v", lost.time().Sub(began))
				}
				s.Do(mend, "north")
				b.expectNothing(time.Second)
				b.tune("sport", 8000)
				b.expect("trying", "sport@8000")
			})
		})
	}
}

func TestAFrozenBoxStopsAsItWakes(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := startBox(s.t, s.language, s.settings) // It cannot speak in time, so the judge does not hear it.
		b.tune("news", 8000)
		b.expect("trying", "news@8000")
		rig.Check(s.t, b.process.Signal(syscall.SIGSTOP))
		time.Sleep(ttl + time.Second)
		rig.Check(s.t, b.process.Signal(syscall.SIGCONT))
		b.expect(silence)
		s.holds("nothing")
	})
}

func TestAnswersAreLost(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		w := s.layWire()
		s.fill(60_000)
		b := s.box()
		unheard := func(do func()) {
			before := w.dropped.Load()
			w.deaf.Store(true)
			do()
			rig.Eventually(s.t, func() error { return rig.Unless(w.dropped.Load() > before, "no answer was lost") })
			w.deaf.Store(false)
		}
		unheard(func() { b.tune("news", 8000) })
		b.expect("trying", "news@8000")
		unheard(func() {}) // a renewal
		unheard(func() { b.tune("sport", 8000) })
		b.expect("trying", "sport@8000")
		unheard(func() { b.tune("film", 50_000) })
		b.expect("trying", "trying "+full, "sport@8000")
		s.holds("sport@8000")
	})
}

func TestAFullLink(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.fill(80_000)
		b := s.box()
		b.tune("film", 25_000)
		b.expect("trying", "stopped "+full)
		s.holds("nothing")

		b.order("tune", `{"path":"iptv","group":"news","options":[{"kbps":25000},{"kbps":8000}]}`)
		b.expect("trying", "news@8000")
		b.tune("film", 25_000)
		b.expect("trying", "trying "+full, "news@8000")
		s.holds("news@8000")

		rig.Check(s.t, s.north.Release(s.t.Context(), "crowd"))
		b.expect("news@25000")
	})
}

func TestASessionGivesWay(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.box()
		b.tune("film", 40_000)
		b.expect("trying", "film@40000")
		s.apply(network, "100Mbps", "20Mbps")
		b.expect("stopped " + full)
		b.tune("news", 8000)
		b.expect("trying", "news@8000|stopped "+full) // The film may hold the link for another moment.
	})
}

func TestAnOperatorEndsASession(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.watching()
		_, err := s.north.Admission.Release(s.t.Context(), &v1.ReleaseRequest{Id: "box", Note: byOperator})
		rig.Check(s.t, err)
		released := time.Now()
		if late := b.expect("stopped ID_ENDED").time().Sub(released); late > ttl*2/3 {
			s.t.Errorf("it went on for %v", late)
		}
	})
}

func TestASessionLeavesAnothersIDAlone(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		s.fill(1000)
		s.settings.ID = "crowd"
		b := s.box()
		b.tune("news", 8000)
		b.expect("trying", "stopped ID_IN_USE")
		b.call("off", "{}")
		s.holds("@1000")

		s.settings.ID = "box"
		first := startBox(s.t, s.language, s.settings)
		first.tune("news", 8000)
		first.expect("trying", "news@8000")
		second := s.box()
		second.tune("sport", 8000)
		second.expect("trying", "sport@8000")
		first.expect("stopped OUTDATED")
		first.call("off", "{}")
		s.holds("sport@8000")
	})
}

func TestAdviceLetsTheTrafficThrough(t *testing.T) {
	const trial = "enforce: false" + network
	inEachScene(t, trial, func(s *scene) {
		s.fill(80_000)
		b := s.watching()
		b.tune("film", 25_000)
		b.expect("trying")
		for r := b.await(); r.String() != "film? "+full; r = b.await() {
			if r.Playing != "film" {
				s.t.Fatalf("it reported %q", b.history())
			}
		}
		time.Sleep(ttl)
		s.holds("news@8000")
		rig.Check(s.t, s.north.Release(s.t.Context(), "crowd"))
		for r := b.await(); r.String() != "film@25000"; r = b.await() {
			if r.Playing != "film" {
				s.t.Fatalf("it reported %q", b.history())
			}
		}

		b.tune("feast", 200_000)
		b.expect("trying", "feast? "+full)
		s.apply(trial, "enforce: false", "")
		b.expect("stopped " + full)
	})
}

func TestPlainCalls(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		gateway := s.StartGateway()
		s.settings.Addresses, s.settings.Subscriber = []string{gateway.URL}, "10.1.0.7"
		b := s.box()
		for _, c := range [][3]string{
			{"hint", `{"id":"a","path":"iptv","kbps":1000}`, `{}`},
			{"reserve", `{"id":"a","path":"iptv","kbps":1000,"ttl":"30s","wait":"5s"}`, `"admitted"`},
			{"reserve", `{"id":"a","path":"iptv","kbps":2000,"ttl":"30s"}`, `{"failed":"ID_IN_USE"}`},
			{"extend", `{"id":"a","ttl":"40s"}`, `"admitted"`},
			{"modify", `{"id":"a","kbps":500}`, `"admitted"`},
			{"get", `{"id":"a"}`, `"kbps":500`},
			{"release", `{"id":"a"}`, `{}`},
			{"get", `{"id":"a"}`, `{"failed":"NOT_LIVE"}`},
			{"reserve", `{"id":"a","path":"iptv","kbps":1000,"ttl":"30s"}`, `{"failed":"ID_ENDED"}`},
			{"ensure", `{"id":"b","sequence":"1","path":"iptv","kbps":200000,"ttl":"30s"}`, full},
			{"ensure", `{"id":"b","sequence":"2","path":"radio","kbps":1,"ttl":"30s"}`, `{"failed":"INVALID_REQUEST"}`},
		} {
			if got := b.call(c[0], c[1]); !strings.Contains(got, c[2]) {
				s.t.Errorf("%s %s gave %s, without %s", c[0], c[1], got, c[2])
			}
		}
		s.watching()

		s.settings.Subscriber = "10.9.0.7"
		for address, want := range map[string]string{gateway.URL: "UNKNOWN_SUBSCRIBER", s.API("north"): "WRONG_EDGE"} {
			s.settings.Addresses = []string{address}
			b = s.box()
			b.tune("news", 8000)
			b.expect("trying", "stopped "+want)
		}
	})
}
