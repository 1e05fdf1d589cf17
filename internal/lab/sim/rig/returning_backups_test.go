package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// outlastsReturn admits while both backups are away, and loses the disk soon after they are back. It reports whether the admit is restored.
func (e *estranged) outlastsReturn(homeIsAway func() bool) bool {
	usual := e.Net.Blocked
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return usual(from, to, m) || homeIsAway() && is[*wire.ListBackups](m)
	}
	e.away = e.keepers
	id := e.viewers(e.id, 1)[0]
	e.Run(time.Minute)
	e.withBoth()
	e.replace()
	e.restart()
	return e.get(e.id, id).Outcome == call.OK
}

func TestBackupsThatWereAwayWithHomeAreFedBeforeItReturns(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.promise(e.outlastsReturn(func() bool { return true }), check.Lost, "an admit goes with the disk, after both backups were back")
	})
}

func TestBackupsThatHomeKnowsAsStoppedAreFedWhileItIsAway(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.promise(e.outlastsReturn(func() bool { return e.away == nil }), check.Lost, "an admit goes with the disk, after both backups were back")
	})
}

// The other backup answers first, with a copy that reaches the point at which home knows this one to have stopped.
func (e *estranged) breakBesideStoppedBackup(silentFor time.Duration) {
	e.onlyWith(0)
	e.Run(time.Minute)
	usual := e.Net.Blocked
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return usual(from, to, m) || is[*wire.ListBackups](m) }
	e.onlyWith(1)
	id := e.viewers(e.id, 1)[0]
	e.settle()
	e.replace(e.keepers[1])
	e.After(silentFor, func() { e.away = nil })
	e.restart()
	e.promise(e.get(e.id, id).Outcome == call.OK, check.Lost, "an admit goes with the disk, though a backup has it")
}

func TestABreakGivesAStoppedBackupTimeToAnswer(t *testing.T) {
	inVillage(t, func(e *estranged) { e.breakBesideStoppedBackup(300 * time.Millisecond) })
}

// The other backup was still in reach when this one returned, so its copy tells of that.
func TestABreakWaitsForAStoppedBackupThatALogKnowsToHaveReturned(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.onlyWith(0)
		e.Run(time.Minute)
		e.loseMessages(func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.ListBackups](m) })
		e.withBoth()
		e.onlyWith(1)
		ids := e.viewers(e.id, 1)
		e.settle()
		e.replace(e.keepers[1])
		e.expectSilent(time.Minute, e.id, ids[0])
		e.withBoth()
		e.expectLive(e.id, ids)
	})
}

func TestKnownIssueABreakPassesOverAStoppedBackupThatIsSilentAgain(t *testing.T) {
	knownBreach(t, village, check.Lost, func(s *stage, isSilent bool) {
		var silentFor time.Duration
		if isSilent {
			silentFor = 5 * time.Second
		}
		s.estrange().breakBesideStoppedBackup(silentFor)
	})
}

// giveUpTail has the edge do without some admits that only its second backup has, and ship nothing afterwards.
func (e *estranged) giveUpTail() (kept, lost string) {
	kept = e.viewers(e.id, 1)[0]
	e.settle()
	usual, broken := e.Net.Blocked, e.Machines[e.id]
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return usual(from, to, m) || from == e.id && e.Machines[e.id] != broken && ships(m)
	}
	lost = e.hideAdmits()[0]
	e.expectEnded(lost)
	e.withBoth()
	return kept, lost
}

func TestATailThatWasGivenUpStaysLostThroughASecondLostDisk(t *testing.T) {
	inVillage(t, func(e *estranged) {
		kept, lost := e.giveUpTail()
		e.replace()
		e.restart()
		e.expectEnded(lost)
		e.promise(e.get(e.id, kept).Outcome == call.OK, check.Lost, "an admit from before the tail is lost")
	})
}

// A copy is taken whole or not at all, and this one is the last that has the other reservations.
func TestKnownIssueATailThatWasGivenUpReturnsIfItsCopyIsTheLast(t *testing.T) {
	inVillage(t, func(e *estranged) {
		kept, lost := e.giveUpTail()
		e.Machines[e.keepers[0]].PowerOff()
		e.Replace(e.keepers[0])
		e.Start(e.keepers[0])
		e.Run(time.Minute)
		e.replace()
		e.restart()
		e.promise(e.get(e.id, kept).Outcome == call.OK, check.Lost, "an admit from before the tail is lost")
		e.knownIssue(e.get(e.id, lost).Outcome == call.OK, "a reservation that was called lost is live")
	})
}
