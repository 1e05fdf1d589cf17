package clients

import (
	"cmp"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestAnUnansweredSessionReleasesNothingOfAnothers(t *testing.T) {
	inEachScene(t, "trust_disk: true"+network, func(s *scene) {
		ensure := func(id, owner, group string) error {
			_, err := s.north.Ensure(s.t.Context(), &v1.EnsureRequest{Id: id, Sequence: 7, Owner: owner, Path: "iptv", Group: group, Kbps: 8000, Ttl: durationpb.New(time.Minute)})
			return err
		}
		_, err := s.north.Reserve(s.t.Context(), &v1.ReserveRequest{Id: "by-reserve", Path: "iptv", Group: "news", Kbps: 8000, Ttl: durationpb.New(time.Minute)})
		rig.Check(s.t, cmp.Or(err, ensure("other-owner", "ann", "news"), ensure("other-terms", "", "film")))
		s.Do(workload.Kill, "north")
		held := map[string]string{"by-reserve": "news@8000", "other-owner": "news@8000", "other-terms": "film@8000"}
		for s.settings.ID = range held {
			s.box().tune("news", 8000)
		}
		for _, b := range s.boxes {
			b.expect("trying", silence)
		}
		s.Do(workload.Restart, "north")
		rig.Eventually(s.t, func() error { return ensure("back", "", "news") })
		for _, b := range s.boxes {
			b.call("off", "{}")
			s.settings.ID = b.id
			s.holds(held[b.id])
		}
	})
}

func TestAnUnansweredSessionReleasesItsOwn(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		w := s.layWire()
		w.deaf.Store(true)
		b := s.box()
		b.tune("news", 8000)
		b.expect("trying", silence)
		s.holds("news@8000")
		w.deaf.Store(false)
		b.call("off", "{}")
		s.holds("nothing")
	})
}

// The link has no room for a second booking of the film.
func TestASessionOutlastsAMoveOfItsSubscriber(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		gateway := s.StartGateway().URL
		s.settings.Subscriber, s.settings.ID = "10.1.0.7", "direct"
		direct := s.watching()
		s.settings.Addresses, s.settings.ID = []string{gateway}, "leaver"
		leaver := s.watching()
		s.settings.ID = "box"
		b := startBox(s.t, s.language, s.settings) // It ends at another edge than the judge hears.
		b.tune("film", 60_000)
		b.expect("trying", "film@60000")

		s.apply(strings.Replace(network, "subscribers: [10.1.0.0/16], ", "", 1), "{id: south,", "{id: south, subscribers: [10.1.0.0/16],")
		b.expectNothing(ttl + ttl/2)
		s.holds("film@60000")
		for _, other := range []*box{direct, leaver} {
			other.expectNothing(0)
			other.call("off", "{}")
			s.settings.ID = other.id
			s.holds("nothing")
		}

		s.settings.ID = "box"
		b.tune("epic", 60_000)
		b.expect("trying", "epic@60000")
		s.holds("nothing")
		_, err := rig.Connect(s.t, gateway, client.Options{Edge: "south"}).Get(s.t.Context(), "box")
		rig.Check(s.t, err)
	})
}

func TestASessionFollowsItsSubscriberAwayFromAnEdgeThatHasStopped(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		b := s.moveAndKill(network)
		b.expectNothing(ttl + ttl/4)
		_, err := s.Client("south").Get(s.t.Context(), "box")
		rig.Check(s.t, err)
		s.Do(workload.Restart, "north")
	})
}

func TestASessionFollowsItsSubscriberAlthoughOneOfTwoGatewaysHangs(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		hung, err := net.Listen("tcp", rig.FreeAddress(s.t))
		rig.Check(s.t, err)
		defer hung.Close()
		s.settings.TTLMs = 2 * ttl.Milliseconds()
		s.moveAndKill(network, "http://"+hung.Addr().String()).expectNothing(2*ttl + ttl/4)
		s.Do(workload.Restart, "north")
	})
}

func TestAMovedSessionPlaysOnItsNewEdgesAdvice(t *testing.T) {
	trial := "enforce: false" + strings.NewReplacer("{id: south, paths: {iptv: [core]}}", "{id: south, paths: {iptv: [thin]}}", "links:", "links:\n  - {id: thin, capacity: 1Mbps}").Replace(network)
	inEachScene(t, trial, func(s *scene) {
		b := s.moveAndKill(trial)
		b.expect("news? REASON_LINK_FULL")
		b.expectNothing(ttl)
		s.Do(workload.Restart, "north")
	})
}

// moveAndKill returns a box that plays through a gateway. Its subscriber has just moved from north, which has stopped, to south.
func (s *scene) moveAndKill(topology string, otherGateways ...string) *box {
	s.t.Helper()
	gateway := s.StartGateway().URL
	s.settings.Addresses, s.settings.Subscriber = append([]string{gateway}, otherGateways...), "10.1.0.7"
	b := startBox(s.t, s.language, s.settings) // It ends at another edge than the judge hears.
	b.tune("news", 8000)
	b.expect("trying", "news@8000")
	s.apply(strings.Replace(topology, "subscribers: [10.1.0.0/16], ", "", 1), "{id: south,", "{id: south, subscribers: [10.1.0.0/16],")
	rig.Eventually(s.t, func() error {
		_, err := rig.Connect(s.t, gateway, client.Options{Edge: "south", Subscriber: netip.MustParseAddr("10.1.0.7")}).Admission.List(s.t.Context(), new(v1.ListRequest))
		return err
	})
	s.Do(workload.Kill, "north")
	return b
}

// Only a gateway says which edge has answered. The judge sees a release while the box plays.
func TestASessionKeepsItsReservationWhenAGatewayComesIntoItsPath(t *testing.T) {
	inEachScene(t, network, func(s *scene) {
		edge, gateway := s.settings.Addresses[0], s.StartGateway().URL
		s.settings.Subscriber = "10.1.0.7"
		w := s.layWire()
		b := s.watching()
		for _, next := range []string{gateway, edge} {
			w.lead(next)
			b.expectNothing(ttl * 2 / 3)
		}
	})
}
