package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories a Release is confirmed, and lost with its disk.

// regaining makes a Reserve that of a session which the edge has lost.
func (s *stage) regaining(r call.Request) call.Request {
	r.Revision = call.FirstRevision(s.Time())
	return r
}

// lostReleases are the Reserves of two ids whose releases no backup has. The backups have the first one's admit.
type lostReleases struct {
	*estranged
	reserves []call.Request
	at       time.Duration
}

func (e *estranged) releaseUnheard() lostReleases {
	early, late := e.request("out", unit.Mbps, time.Hour), e.request("out", unit.Mbps, time.Hour)
	e.obtain(time.Second, "an admit", e.id, early)
	e.settle()
	e.away = e.keepers
	e.obtain(time.Second, "an admit", e.id, late)
	e.release(early.ID, late.ID)
	return lostReleases{e, []call.Request{early, late}, e.Now()}
}

func (l lostReleases) replaceAtOnce() {
	l.Machines[l.id].PowerOff()
	l.Replace(l.id)
	l.away = nil
	l.restart()
}

func (l lostReleases) expectDeadForTheirMinute() {
	for ; l.Now() < l.at+call.DeadTime; l.Run(100 * tick) {
		for _, r := range l.reserves {
			if a := l.ask(l.id, r); a.Outcome == call.OK {
				l.failf(check.Revived, "%s is admitted %v after its Release", r.ID, l.Now()-l.at)
			}
		}
	}
}

func (e *estranged) expectAdmits() {
	e.obtain(time.Second, "an admit of a new id", e.id, e.request("out", unit.Mbps, time.Hour))
}

func TestAReleaseThatIsLostWithTheDiskKeepsItsIDDead(t *testing.T) {
	for name, then := range map[string]func(e *estranged){
		"and no more":       func(*estranged) {},
		"then a crash":      func(e *estranged) { e.Machines[e.id].Kill(); e.restart() },
		"then a power loss": (*estranged).losePower,
		"then a fence end":  func(e *estranged) { e.settle(); e.keepRestored(e.id) },
		"then a clean move": func(e *estranged) { e.settle(); e.stop(e.id); e.Replace(e.id); e.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				l := e.releaseUnheard()
				l.replaceAtOnce()
				then(e)
				l.expectDeadForTheirMinute()
				e.expectAdmits()
			})
		})
	}
}

func TestTheMinuteAfterALostDiskLetsSessionsGoOn(t *testing.T) {
	inVillage(t, func(e *estranged) {
		kept := e.viewers(e.id, 1)[0]
		e.releaseUnheard().replaceAtOnce()
		e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept, TTL: time.Hour})
		e.obtain(time.Second, "a lost session", e.id, e.regaining(e.request("out", unit.Mbps, time.Hour)))
		e.release(kept)
	})
}

func TestAnOldDiskThatPassesForAPowerLossKeepsReleasedIDsDeadOnceItIsFoundOut(t *testing.T) {
	inVillage(t, func(e *estranged) {
		m := e.Machines[e.id]
		old := m.Disk.Image()
		l := e.releaseUnheard()
		m.PowerOff()
		m.Disk.RollBack(old)
		e.Check.Excuse(e.id)
		e.away = nil
		e.restart()
		l.expectDeadForTheirMinute()
	})
}

func TestAPowerLossOrACleanMoveCostsNoMinute(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.expectAdmits()
		e.settle()
		e.stop(e.id)
		e.Replace(e.id)
		e.restart()
		e.expectAdmits()
		e.losePower()
		e.expectAdmits()
	})
}

// No node that is left can tell this from a history without the Release, in which the session must go on.
func TestKnownIssueAReleaseThatNoBackupHadReadsAsUnconfirmed(t *testing.T) {
	inVillage(t, func(e *estranged) {
		l := e.releaseUnheard()
		l.replaceAtOnce()
		a := e.ask(e.id, call.Request{Op: call.Get, ID: l.reserves[0].ID})
		e.knownIssue(a.Outcome == call.OK && a.Reservation.Unconfirmed, "a released reservation is restored")
	})
}
