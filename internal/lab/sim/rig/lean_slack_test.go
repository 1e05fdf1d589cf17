package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func fiveSharers(trustDisk string) func() *topology.Topology {
	return func() *topology.Topology {
		net, err := topology.Parse("network", []byte(`
max_ttl: 1h
trust_disk: `+trustDisk+`
links: [{id: core, capacity: 1.8Gbps}]
edges:
  - {id: e0, paths: {tv: [core]}}
  - {id: e1, paths: {tv: [core]}}
  - {id: e2, paths: {tv: [core]}}
  - {id: e3, paths: {tv: [core]}}
  - {id: e4, paths: {tv: [core]}}
`))
		if err != nil {
			panic(err)
		}
		return net
	}
}

// rejectsBesideABurst has one edge take a third of a link in a burst, while another changes channel every few seconds.
// It reports whether the other is then refused a request that is a thirtieth of a channel.
func (s *stage) rejectsBesideABurst() (rejected bool) {
	burster, viewer := s.Active()[0], s.Active()[1]
	s.Run(4 * time.Second)
	for range 6 {
		s.obtain(time.Second, "a film", burster, s.request("tv", 100*unit.Mbps, time.Minute))
	}
	for range 3 {
		channel := s.request("tv", 25*unit.Mbps, time.Minute)
		s.obtain(time.Second, "a channel", viewer, channel)
		s.Run(2 * time.Second)
		rejected = s.ask(viewer, s.request("tv", 800, time.Second)).Outcome != call.OK || rejected
		s.ask(viewer, call.Request{Op: call.Release, ID: channel.ID})
	}
	return rejected
}

func TestABurstLeavesSlackForOtherEdges(t *testing.T) {
	for _, trusted := range []string{"true", "false"} {
		t.Run("trusted "+trusted, func(t *testing.T) {
			scriptOn(t, fiveSharers(trusted), 2, func(s *stage) {
				if s.rejectsBesideABurst() {
					s.t.Error("a tiny request is rejected on a link that is a third full")
				}
			})
		})
	}
}
