package trial

import (
	"errors"
	"os"
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/verdict"
)

// longTTL makes a fence outlast its trial, so that only an operator can end it, and a needless one shows.
const longTTL = 2 * time.Minute

// started are the trials of what a start may believe. Every attestation in them is true.
var started = []Trial{
	{Name: "same-boot", maxTTL: longTTL, keeps: true, Needs: []string{verdict.CrashesOutOfReach, verdict.ReadsAfterCrash}, script: func(s *stage) {
		crash := func(edge string) func() {
			return func() { s.wait(1); s.kill(edge, 0.2); s.wait(2) }
		}
		s.cutAround("south-1", crash("south-1"))
		s.wait(settle)
		s.withoutBackups("west-2", crash("west-2"))
		s.wait(settle)
		s.cutAround("all", crash("north-3"))
		s.wait(settle)
	}},
	{Name: "moves", maxTTL: longTTL, keeps: true, Needs: []string{verdict.CleanStops, verdict.ReadsAfterCrash}, script: func(s *stage) {
		s.stop("stop", s.Leader("tight"), func() { s.wait(11) })
		s.wait(settle)
		s.stop("stop, copy the folder", "south-1", func() { s.do("copy", "south-1")(); s.do("restore", "south-1")() })
		s.wait(settle)
		s.stop("stop, empty the folder", "west-1", s.do("wipe", "west-1"))
		s.wait(settle)
		s.during(history.Degrade, "dead disk", "north-3", func() { s.must(s.cluster.breakDisk("north-3")) }, func() { s.wait(3) }, func() {
			s.stop("stop, replace the dead disk", "north-3", s.do("wipe", "north-3"))
		})
		s.wait(settle)
		s.stop("stop, reboot", "all", s.do("power-off", "all"))
		s.wait(settle)
	}},
	{Name: "trusted", maxTTL: longTTL, keeps: true, trusted: true, Needs: []string{verdict.ReadsAfterCrash, verdict.KeptReads}, script: func(s *stage) {
		s.powerOff(s.Leader("tight"))
		s.wait(settle)
		s.cutAround("south-1", func() { s.wait(2); s.powerOff("south-1"); s.wait(1) })
		s.wait(settle)
		s.powerOff("all")
		s.wait(settle)
		// What others have heard outranks the trust.
		s.putBack("west-1", true)
		s.keepFence("west-1")
		s.wait(settle)
		s.cutAround("north-3", func() { s.copyOver("north-3"); s.wait(1) }) // only the binding shows this
		s.keepFence("north-3")
		s.wait(settle)
		s.cutAround("north-1", func() { s.putBack("north-1", false); s.wait(0.5) }) // only the boot mark shows this
		s.keepFence("north-1")
		s.wait(settle)
		s.rollBackToAStopCutOff("west-2")
		s.keepFence("west-2")
		s.wait(settle)
		s.putBack("region:south", true)
		s.keepFence("region:south")
		s.wait(settle)
	}},
	{Name: "late-boots", trusted: true, Needs: []string{verdict.ReadsAfterCrash}, script: func(s *stage) {
		// Its first pings take long to arrive, and their replies do not. A time that is taken from those may be ahead.
		for _, edge := range []string{"south-1", "west-1"} {
			s.cutAround(edge, func() { s.powerOff(edge); s.wait(3) })
			s.wait(settle)
		}
		for _, edge := range []string{"north-1", "south-2"} {
			s.during(history.Degrade, history.Slow, edge, s.do("slow", edge, "300ms"), func() { s.powerOff(edge); s.wait(2) }, s.do("heal", edge))
			s.wait(settle)
		}
	}},
	{Name: "doubts", maxTTL: longTTL, keeps: true, Needs: []string{verdict.Renewals, verdict.KeptReads, verdict.FrozenWindows}, script: func(s *stage) {
		leader := s.Leader("tight")
		s.reboot(leader)
		s.wait(3)
		s.keepFence(leader)
		s.wait(settle)
		// What was kept stays so through a crash, and is restored from a second lost disk.
		s.wipe("south-2")
		s.keepFence("south-2")
		s.kill("south-2", 0.2)
		s.wait(settle)
		s.wipe("south-2")
		s.wait(2)
		s.reboot("south-2")
		s.keepFence("south-2", "--every-fence")
		s.wait(settle)
		s.reboot("all")
		s.wait(3)
		s.keepFence("all")
		s.wait(settle + 2)
	}},
	{Name: "snapshots", keeps: true, Needs: []string{verdict.ReadsAfterDiskLoss, verdict.FrozenWindows}, script: func(s *stage) {
		// Nobody hears what these edges admit, and their disks then forget it.
		s.cutAround("south-1", func() { s.putBack("south-1", false); s.wait(0.5) })
		s.cutAround("west-1", func() { s.wait(1.5); s.zeroTail("west-1"); s.wait(0.5) })
		s.cutAround("north-2", func() { s.putBack("north-2", true); s.wait(0.5) })
		s.rollBackCutOff("south-3", true)
		s.wait(pastHorizon)
		s.withoutBackups("west-3", func() { s.putBack("west-3", false); s.wait(0.5) })
		s.wait(pastHorizon)
		s.putBack("region:north", true)
		s.wait(pastHorizon + 1)
	}},
	{Name: "clones", maxTTL: longTTL, trusted: true, Needs: []string{verdict.Supersessions, verdict.OriginalAdmits, verdict.FrozenWindows}, script: func(s *stage) {
		for _, edge := range []string{"south-1", "west-2"} {
			s.cloneAndRecover(edge)
		}
	}},
}

func (s *stage) cutAround(target string, meanwhile func()) {
	s.during(history.Cut, "cut", target, s.do("cut", target), meanwhile, s.do("heal", target))
}

// withoutBackups kills both of an edge's backups for the while.
func (s *stage) withoutBackups(edge string, meanwhile func()) {
	restart := s.untilCalled(s.Backups(edge), s.killAround)
	meanwhile()
	restart()
}

func (s *stage) stop(label, target string, meanwhile func()) {
	s.during(history.Crash, label, target, s.do("stop", target), meanwhile, s.do("restart", target))
}

// powerOff reboots edges whose disks are trusted.
func (s *stage) powerOff(target string) { s.powerOffAround(target, func() { s.wait(0.2) }) }

func (s *stage) powerOffAround(target string, meanwhile func()) {
	s.during(history.Crash, "power-off", target, s.do("power-off", target), meanwhile, s.do("restart", target))
}

// reboot reboots edges whose disks are not trusted.
func (s *stage) reboot(target string) { s.spoil(history.Reboot, target, s.do("power-off", target)) }

// putBack rolls a target's logs back in place by 2.5 s.
func (s *stage) putBack(target string, reboots bool) {
	each := func(do func(edge string) error) func() {
		return func() {
			for _, edge := range s.network.Members(target) {
				s.must(do(edge))
			}
		}
	}
	s.during(history.Pause, "snapshot", target, s.do("pause", target), each(s.cluster.snapshot), s.do("resume", target))
	s.wait(2.5)
	s.spoilAcross("rollback", target, reboots, each(s.cluster.rollBack))
}

func (s *stage) zeroTail(edge string) {
	s.spoil("zeroed tail", edge, func() { s.must(s.cluster.zeroTail(edge)) })
}

// copyOver takes an edge back by 2.5 s across a reboot, by copying older files over its own.
func (s *stage) copyOver(edge string) {
	data, saved := s.cluster.folder(edge)+"/data", s.cluster.folder(edge)+"/data.saved"
	s.during(history.Pause, "snapshot", edge, s.do("pause", edge), func() { s.must(copyAll(data, saved)) }, s.do("resume", edge))
	s.wait(2.5)
	s.spoilAcross("copy over", edge, true, func() { s.must(errors.Join(os.RemoveAll(s.cluster.logs(edge)), copyAll(saved+"/.", data))) })
}

func (s *stage) spoilAcross(label, target string, reboots bool, how func()) {
	if !reboots {
		s.spoil(label, target, how)
		return
	}
	s.spoil(label+" and reboot", target, func() { s.do("power-off", target)(); how() })
}

// keepFence leaves the edges a second and a half to restore and be fenced.
func (s *stage) keepFence(target string, flags ...string) {
	s.wait(1.5)
	f := history.Fault{Kind: history.FenceEnded, Label: history.KeepLatest, Edges: s.network.Members(target)}
	if flags != nil {
		f.Label = "keep with " + flags[0]
	}
	s.operate(f, append([]string{"fence", "end", target, "--keep-restored", "--yes"}, s.neverAgain(flags...)...)...)
}

func (s *stage) cloneAndRecover(edge string) {
	s.clone(edge, 6)
	s.wait(7) // the original exits, and what it admitted expires
	s.keepFence(edge)
	s.wait(settle)
}

// clone fails an edge over to a copy of its disk at new addresses. The original goes on unheard for
// so long, with callers of its own.
func (s *stage) clone(edge string, seconds float64) {
	peer, err := freeAddress()
	s.must(err)
	api, err := freeAddress()
	s.must(err)
	s.network.Edges = slices.Clone(s.network.Edges)
	moved := &s.network.Edges[slices.IndexFunc(s.network.Edges, func(e history.Edge) bool { return e.ID == edge })]
	moved.Peer, moved.API = peer, api
	s.during(history.DiskLoss, "clone", edge, func() {
		s.do("slow", edge, "1h")()
		s.do("pause", edge)()
		s.Redirect(edge, api)
	}, func() { s.must(s.cluster.apply(s.network)) }, func() { s.must(s.cluster.startClone(edge, peer, api)) })
	s.during(history.Forked, "fork", edge, s.do("resume", edge), func() {
		s.must(s.AskOriginal(edge))
		s.wait(seconds)
	}, s.do("heal", edge))
}
