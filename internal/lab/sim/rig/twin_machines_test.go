package rig_test

import (
	"testing"
	"time"

	"headroom/internal/lab/sim/world"
)

// In these stories two processes run as one steward machine.

func (s *stage) expectToOutlast(later, earlier *world.Machine) {
	s.t.Helper()
	s.within(10*time.Second, "the earlier process has exited", func() bool { return !earlier.Up() })
	s.within(time.Minute, "the cluster is whole", func() bool { return s.Disorder() == "" && s.Weakness() == "" })
	if s.Run(5 * time.Second); !later.Up() {
		s.fatalf("the later process has exited too")
	}
}

func TestAStewardMachineStopsWhenAnotherStartsInItsPlace(t *testing.T) {
	t.Parallel()
	for name, cloned := range map[string]bool{"a clone": true, "an empty disk": false} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, 3, func(s *stage) {
				original := s.Machines[s.leaderOf(core)]
				twin := s.Replace(original.ID)
				if cloned {
					twin.Disk.RollBack(original.Disk.Image())
				}
				s.Start(twin.ID)
				s.expectToOutlast(twin, original)
			})
		})
	}
}

func TestAReplacedStewardMachineThatBootsAgainStopsItself(t *testing.T) {
	onEitherDisk(t, 3, func(s *stage) {
		old := s.Machines[s.leaderOf(core)]
		old.PowerOff()
		replacement := s.Replace(old.ID)
		s.Start(replacement.ID)
		s.Run(10 * time.Second)
		s.StartOn(old)
		s.expectToOutlast(replacement, old)
	})
}

func TestTheOnlyStewardMachineStopsOnceItsCloneHasGranted(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		original := s.cloneLoneMember()
		clone := s.Machines[original.ID]
		s.obtain(2*time.Second, "the clone grants", rival, s.request("out", most, time.Hour))
		s.Net.Blocked, original.Shuns = nil, nil
		s.ask(holder, s.request("out", most, time.Hour))
		s.Run(3 * time.Second)
		clone.Shuns = nil
		s.expectToOutlast(clone, original)
	})
}

func TestNoLateWordOfAnEarlierProcessStopsAStewardMachine(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		s.Net.Delay, s.Net.Repeat, s.Net.Straggle = 0.5, 0.5, world.Span{Max: 3 * time.Second}
		m := s.Machines[s.Plan().Hosts()[0]]
		for range 40 {
			m.Kill()
			s.Start(m.ID)
			if s.Run(world.Span{Max: time.Second}.Draw(s.Rand)); !m.Up() {
				s.fatalf("it has exited")
			}
		}
	})
}
