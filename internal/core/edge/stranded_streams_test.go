package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

type streamMember struct{ path, group string }

func newClusterWithTwoProtections(t *testing.T) *cluster {
	const each = `paths: {alt: [spare], a: {links: [main], protect: [spare]}, b: {links: [main], protect: [spare]}, long: {links: [main], protect: [up, spare]}}`
	net, err := topology.Parse("test", []byte(`{max_ttl: 2h, classes: [{id: call}, {id: tv}],
links: [{id: up, capacity: 1Gbps}, {id: main, capacity: 1Gbps}, {id: spare, capacity: 1Gbps}],
edges: [{id: e0, `+each+`}, {id: e1, `+each+`}, {id: e2, `+each+`}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return foundCluster(t, net, 0, 1)
}

// giveWayForStreams strands some of 200 Mbps, beside 100 Mbps of room.
// It returns how many sessions of 10 Mbps give way.
func giveWayForStreams(t *testing.T, asked ...streamMember) int {
	c := newClusterWithTwoProtections(t)
	c.must(0, c.reserve("a", 200*mbps, inGroup("lesser"), lasting(time.Minute)))
	var members []call.Reservation
	for _, m := range asked {
		members = append(members, c.must(0, c.reserve(m.path, 200*mbps, inClass("call"), inGroup(m.group), lasting(time.Minute))))
	}
	refused := c.cutBesideTV(90)
	c.release(1, refused...)
	c.within(3*time.Second, "the stream moves", func() bool {
		return !slices.ContainsFunc(members, func(r call.Reservation) bool { return c.ask(0, about(r, call.Get)).Reservation.Stranded })
	})
	return len(refused)
}

func TestSessionsGiveWayOnceForAStreamOnSeveralPaths(t *testing.T) {
	if gone := giveWayForStreams(t, streamMember{"a", "news"}, streamMember{"b", "news"}); gone != 10 {
		t.Errorf("%d give way, want 10", gone)
	}
}

// Paths that gain different links are different moves, which share a stream only if their members have one group.
func TestSessionsGiveWayOnceForAStreamWithTwoProtections(t *testing.T) {
	for _, c := range []struct {
		members []streamMember
		want    int
	}{
		{[]streamMember{{"a", "news"}, {"long", "news"}}, 10},
		{[]streamMember{{"a", "news"}, {"long", "sport"}}, 30},
		{[]streamMember{{"a", "news"}, {"long", "news"}, {"long", "sport"}}, 30},
		{[]streamMember{{"a", "news"}, {"a", "sport"}, {"b", "news"}, {"long", "news"}, {"long", "sport"}}, 30},
	} {
		if gone := giveWayForStreams(t, c.members...); gone != c.want {
			t.Errorf("%v: %d give way, want %d", c.members, gone, c.want)
		}
	}
}

// This is expected to fail. The stream's whole rate is claimed, although its lesser member has brought a part of it along.
func TestKnownIssueSessionsGiveWayInVainForAStreamWithTwoRates(t *testing.T) {
	for least, want := range map[unit.Kbps]int{300 * mbps: 20, 100 * mbps: 30} {
		c := newClusterWithTwoProtections(t)
		for _, rate := range []unit.Kbps{300 * mbps, least} {
			c.must(0, c.reserve("a", rate, inClass("call"), inGroup("news"), lasting(time.Minute)))
		}
		if gone := len(c.cutBesideTV(90)); gone != want {
			t.Errorf("from %d kbps: %d give way, want %d while this is a known issue, and then 20", least, gone, want)
		}
	}
}

// This is expected to fail. There is room for one stream, and each move chooses its own heirs.
func TestKnownIssueTwoProtectionsChooseDifferentStreamsForOneRoom(t *testing.T) {
	c := newClusterWithTwoProtections(t)
	c.must(2, c.reserve("alt", 700*mbps, inClass("call"), lasting(time.Minute)))
	asked := []streamMember{{"a", "news"}, {"a", "sport"}, {"long", "sport"}, {"long", "news"}}
	var members []call.Reservation
	for _, m := range asked {
		members = append(members, c.must(0, c.reserve(m.path, 200*mbps, inClass("call"), inGroup(m.group), lasting(time.Minute))))
	}
	gone, renewed := len(c.cutBesideTV(20)), map[string]int{}
	for i, r := range members {
		if c.ask(0, about(r, call.Extend, lasting(time.Minute))).Outcome == call.OK {
			renewed[asked[i].group]++
		}
	}
	if gone <= 10 || renewed["news"] != 1 || renewed["sport"] != 1 {
		t.Errorf("%d give way and %v renew, so this may no longer be a known issue", gone, renewed)
	}
}

// This is expected to fail. While room is being made on a link, no lesser class moves onto it or waits for what will be left.
func TestKnownIssueAStrandedLesserSessionCannotRenewWhileRoomIsBeingMade(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
	large := c.must(1, c.reserve("alt", 900*mbps, lasting(time.Minute)))
	c.must(0, c.reserve("tv", 200*mbps, inClass("call")))
	small := c.must(0, c.reserve("tv", 5*mbps, lasting(time.Minute)))
	c.setDown(mainLink, true)
	c.Run(5 * time.Second)
	renewal := about(small, call.Extend, lasting(hour))
	if a := c.ask(0, renewal); a.Reason != call.Kept {
		t.Errorf("it gets %+v, so this may no longer be a known issue", a)
	}
	c.release(1, large)
	c.Run(5 * time.Second)
	c.expect(call.OK, renewal)
}
