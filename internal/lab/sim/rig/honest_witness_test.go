package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A steward machine ignores a witness whose tag it does not recognise. In these stories it must recognise an honest one,
// whatever the steward has been through since it drew its secret.

// moveToNewMachines gives the steward three machines in place of its members.
func (s *stage) moveToNewMachines() {
	s.changeAnyway(func(net *topology.Topology) { net.Stewards = oneLinkWith(6).Stewards[3:] })
	for _, m := range s.Grow() {
		s.Start(m.ID)
	}
	s.within(time.Minute, "the machines have their seats", func() bool { return s.unseated() == "" })
	s.propose(placement.Amend(s.Plan(), func(p *plan.Plan) { p.MachinesOnly = true }))
}

func (s *stage) renewDisksInTurn() {
	for _, id := range s.Plan().Hosts() {
		s.wipe(id)
		s.Start(id)
		s.Run(5 * time.Second)
		s.within(time.Minute, "the member has joined again", func() bool { return s.Weakness() == "" })
	}
}

var stewardsPasts = map[string]struct {
	machines int
	happen   func(*stage)
}{
	"as founded":          {3, func(*stage) {}},
	"moved from machines": {3, (*stage).moveToNewMachines},
	"moved from edges":    {0, (*stage).moveToNewMachines},
	"on new disks":        {3, (*stage).renewDisksInTurn},
	"refounded":           {3, func(s *stage) { s.refound(plan.Arbiter) }},
}

// Each of these plays a past and books the link, and leaves every member stopped and without that booking.
var stewardsLosses = map[string]func(s *stage, past func()) call.Request{
	"put back": func(s *stage, past func()) call.Request {
		past()
		defer s.snapshot(s.Plan().Hosts()...)()
		return s.bookMost()
	},
	"put back to before that": func(s *stage, past func()) call.Request {
		putBack := map[unit.NodeID]func(){}
		for _, id := range s.Others() {
			putBack[id] = s.snapshot(id)
		}
		past()
		booked := s.bookMost()
		for _, id := range s.Plan().Hosts() {
			if s.wipe(id); putBack[id] != nil {
				putBack[id]()
			}
		}
		return booked
	},
	"wiped": func(s *stage, past func()) call.Request {
		past()
		booked := s.bookMost()
		for _, id := range s.Plan().Hosts() {
			s.wipe(id)
		}
		return booked
	},
	"given new folders": func(s *stage, past func()) call.Request {
		past()
		booked := s.bookMost()
		for _, id := range s.Plan().Hosts() {
			s.wipe(id)
			s.Reissue(id)
		}
		return booked
	},
}

func TestAnHonestWitnessIsHeededWhateverItsStewardHasBeenThrough(t *testing.T) {
	t.Parallel()
	for pastName, past := range stewardsPasts {
		for lossName, lose := range stewardsLosses {
			t.Run(pastName+", "+lossName, func(t *testing.T) {
				forgetful(t, past.machines, func(s *stage) {
					booked := lose(s, func() {
						past.happen(s)
						if s.Run(3 * time.Second); !s.Plan().WantsProof() {
							s.fatalf("the steward takes bare words")
						}
					})
					s.startAll(s.Plan().Hosts()...)
					s.expectNoRoom()
					s.Run(time.Minute) // Every wait for a witness or a plan is over by then.
					s.expectNoRoom()
					s.expectRefoundingMends(booked)
				})
			})
		}
	}
}
