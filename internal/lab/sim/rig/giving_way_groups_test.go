package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	channels   = 9
	viewersTTL = 6 * time.Second
)

func (s *stage) viewer(path, class string, channel int) call.Request {
	r := s.request(path, unit.Gbps, viewersTTL)
	r.Class, r.Group, r.Wait = class, fmt.Sprint("channel", channel), 100*time.Millisecond
	return r
}

func (s *stage) openChannels(path string) (first []call.Request) {
	for channel := range channels {
		first = append(first, s.viewer(path, "tv", channel))
		s.obtain(time.Second, "a channel", 0, first[channel])
	}
	return first
}

// keepJoining gives each channel a viewer shortly before the last one expires, of the classes in turn. It returns how many the last round admits.
func (s *stage) keepJoining(path string, classes ...string) (admitted int) {
	for round := range 8 {
		s.Run(viewersTTL * 2 / 3)
		admitted = 0
		for channel := range channels {
			if s.ask(0, s.viewer(path, classes[round%len(classes)], channel)).Outcome == call.OK {
				admitted++
			}
		}
	}
	return admitted
}

func TestNewMembersKeepNoStreamAboveALoweredLinkOrLimit(t *testing.T) {
	for name, lower := range map[string]func(*topology.Topology){
		"link": func(net *topology.Topology) { net.Links[core].Capacity = 3 * unit.Gbps },
		"limit": func(net *topology.Topology) {
			net.Classes = slices.Clone(net.Classes)
			net.Classes[1].UpTo, net.Classes[2].UpTo = 30*plan.Percent, 30*plan.Percent
		},
	} {
		for _, classes := range [][]string{{"tv"}, {"calls", "tv"}} {
			t.Run(fmt.Sprint(name, classes), func(t *testing.T) {
				scriptOn(t, ranked, 2, func(s *stage) {
					s.openChannels("out")
					s.edit(lower)
					if admitted := s.keepJoining("out", classes...); admitted != 3 || s.Check.Live(core) != 3*unit.Gbps {
						s.t.Errorf("%d channels take viewers, and the link carries %d kbps", admitted, s.Check.Live(core))
					}
				})
			})
		}
	}
}

func TestNewMembersKeepNoRoomFromTheStranded(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		urgent := s.sessions(4, "emergency", "out", unit.Gbps, 1)
		s.openChannels("side")
		s.SetLinkDown(core, true)
		if admitted := s.keepJoining("side", "tv"); admitted != 6 {
			s.t.Errorf("%d channels take viewers, and there is room for 6", admitted)
		}
		for _, u := range urgent {
			if a := s.ask(1, call.Request{Op: call.Get, ID: u.ID}); a.Outcome != call.OK || a.Reservation.Stranded {
				s.t.Errorf("a call is %+v", a)
			}
		}
	})
}

func TestARefusalFollowsItsReservation(t *testing.T) {
	extend, regroup := call.Request{Op: call.Extend, TTL: time.Minute}, call.Request{Op: call.Modify, Group: "new"}
	for name, c := range map[string]struct {
		parts    []call.Request
		succeeds bool
	}{
		"to a new group":              {[]call.Request{regroup}, true},
		"out of its group":            {[]call.Request{{Op: call.Modify, LeaveGroup: true}}, true},
		"to a group with a low rate":  {[]call.Request{{Op: call.Modify, Group: "thin"}}, false},
		"within a batch":              {[]call.Request{regroup, extend}, false},
		"back from a batch that ends": {[]call.Request{{Op: call.Release}, extend}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, ranked, 1, func(s *stage) {
				thin := s.request("out", unit.Mbps, time.Minute)
				thin.Group = "thin"
				s.obtain(time.Second, "an admit", 0, thin)
				viewers := s.openChannels("out")
				s.lowerCore(8500 * unit.Mbps)
				s.Run(time.Second)
				of := func(viewer int, r call.Request) call.Request { r.ID = viewers[viewer].ID; return r }
				if a := s.ask(0, of(0, extend)); a.Reason != call.LinkFull {
					s.fatalf("the first renewal gets %+v", a)
				}
				change := of(0, c.parts[0])
				if len(c.parts) > 1 {
					change = call.Request{Op: call.Atomic, Parts: []call.Request{change, of(0, c.parts[1])}}
				}
				if a := s.ask(0, change); (a.Outcome == call.OK) != c.succeeds {
					s.t.Errorf("the change gets %+v", a)
				}
				if a := s.ask(0, of(1, extend)); a.Outcome != call.OK {
					s.t.Errorf("another gives way in its place: %+v", a)
				}
				if a := s.ask(0, of(0, extend)); a.Reason != call.LinkFull {
					s.t.Errorf("its next renewal gets %+v", a)
				}
			})
		})
	}
}

func TestNewMembersOfTheFirstClassKeepNoStreamAboveALoweredLink(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		var last call.Request
		for channel := range channels {
			last = s.viewer("out", "emergency", channel)
			s.obtain(time.Second, "a channel", 0, last)
		}
		s.lowerCore(3 * unit.Gbps)
		s.Run(time.Second)
		if a := s.ask(0, call.Request{Op: call.Extend, ID: last.ID, TTL: viewersTTL}); a.Outcome != call.OK {
			s.t.Errorf("a renewal of the first class gets %+v", a)
		}
		if admitted := s.keepJoining("out", "emergency"); admitted != 3 || s.Check.Live(core) != 3*unit.Gbps {
			s.t.Errorf("%d channels take viewers, and the link carries %d kbps", admitted, s.Check.Live(core))
		}
	})
}

func TestTheFirstClassTakesNewMembersWhileOnlyLesserOnesMustGo(t *testing.T) {
	scriptOn(t, ranked, 2, func(s *stage) {
		s.obtain(time.Second, "an urgent channel", 0, s.viewer("out", "emergency", 0))
		s.openChannels("out")
		s.lowerCore(3 * unit.Gbps)
		s.Run(2 * time.Second)
		if a := s.ask(0, s.viewer("out", "emergency", 0)); a.Outcome != call.OK || s.Check.Live(core) <= 3*unit.Gbps {
			s.t.Errorf("with %d kbps live, a new member gets %+v", s.Check.Live(core), a)
		}
	})
}

// Without its steward, an edge knows that the link drains, but not whether lesser classes elsewhere can make the room.
func TestACutOffEdgeKeepsNoStreamOfTheFirstClassAboveALoweredLink(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		t.Run(fmt.Sprint("restarts: ", restarts), func(t *testing.T) {
			scriptOn(t, ranked, 2, func(s *stage) {
				edge, cutOff := s.Others(s.leaderOf(core))[0], false
				for channel := range channels {
					s.obtain(time.Second, "a channel", edge, s.viewer("out", "emergency", channel))
				}
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					cutOff = cutOff || !restarts && to == edge && bringsCut(m)
					return cutOff && (from == edge || to == edge)
				}
				s.lowerCore(3 * unit.Gbps)
				s.Run(time.Second)
				if cutOff = true; restarts {
					s.Machines[edge].Kill()
					s.Start(edge)
				}
				s.Run(2 * time.Second)
				if a := s.ask(edge, s.viewer("out", "emergency", 0)); a.Reason != call.LinkFull {
					s.t.Errorf("a new viewer of a stream that does not fit gets %+v", a)
				}
			})
		})
	}
}

func bringsCut(sent wire.Message) bool {
	return slices.ContainsFunc(wire.Parts(sent), func(part wire.Message) bool {
		m, ok := part.(*wire.Statement)
		return ok && slices.ContainsFunc(m.Lines, func(l wire.StatementLine) bool { return l.Relief != nil && l.Relief.Cut != nil })
	})
}
