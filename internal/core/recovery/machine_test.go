package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

const origin unit.Time = 1e18

// start returns a machine with a trusted clock, which reads origin and as much again as it is advanced.
func start(f Facts, seed uint64) (*Machine, func(time.Duration)) {
	rng := rand.New(rand.NewPCG(seed, 0))
	c := clock.New(unit.Instant{Wall: origin}, 0, rng)
	c.SetPeers(nil)
	return Start(f, c, rng, func() {}), func(d time.Duration) {
		mono := c.Mono().Add(d)
		c.Advance(unit.Instant{Wall: origin + unit.Time(mono), Mono: mono})
	}
}

func TestASealedLogStaysSealedUntilItsRunIsVouchedFor(t *testing.T) {
	m, _ := start(Facts{Record: logged(Closed)}, 1)
	if r := m.Record(); Judge(Facts{Record: &r}).Proof != SealedLog {
		t.Error("a power loss before the run could admit has cost the close record's proof")
	}
	m.Vouch()
	if r := m.Record(); Judge(Facts{Record: &r}).Proof != NoProof {
		t.Error("a log that may admit still counts as sealed")
	}
}

func TestEveryProofIsUnconfirmedUntilEveryStewardHasCheckedTheRunIn(t *testing.T) {
	for name, f := range map[string]Facts{
		"a closed log":   {Record: logged(Closed)},
		"init's folder":  {Founder: true, Trusted: true},
		"a trusted disk": {Record: logged(Serving), Trusted: true},
	} {
		m, _ := start(f, 1)
		m.Vouch()
		m.CheckedIn(false)
		if m, _ = start(Facts{Record: new(m.Record()), EdgeLog: Matches}, 2); !m.Record().Unconfirmed {
			t.Errorf("%s: a crash of the process has stood in for the stewards", name)
		}
		if m.CheckedIn(true); m.Record().Unconfirmed {
			t.Errorf("%s: the run is serving, but a refounding would put it in doubt", name)
		}
	}
}

func TestOnlyEvidenceBeginsANewHistoryOfTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		facts Facts
		kept  bool
	}{
		"a power loss":                 {Facts{Record: logged(Serving)}, true},
		"a power loss while restoring": {Facts{Record: logged(Restoring)}, true},
		"the same on a trusted disk":   {Facts{Record: logged(Restoring), Trusted: true}, false},
		"a copy":                       {Facts{Record: logged(Serving), Copied: true}, false},
		"a disk put back in one boot":  {Facts{Record: logged(Serving), EdgeLog: Contradicts}, false},
		"a disk declared put back":     {Facts{Record: logged(Serving), PutBack: true}, false},
		"an empty disk":                {Facts{}, false},
	} {
		m, _ := start(c.facts, 1)
		m.Date(time.Hour)
		if r := m.Record(); (r.Born == ancient) != c.kept || r.Born == 0 || r.LostAt < origin {
			t.Errorf("%s: the disk was born at %d, and the doubt began at %d", name, r.Born, r.LostAt)
		}
	}
}

func TestAWitnessDisprovesAnOldDisk(t *testing.T) {
	m, _ := start(Facts{Record: logged(Closed)}, 1)
	if got := m.Hear(at(10)); got != Consistent {
		t.Fatalf("the log's own end is finding %d", got)
	}
	if got := m.Hear(at(11)); got != Disproved || m.Stage() != Restoring || m.Head().Incarnation == 1 {
		t.Fatalf("a later position is finding %d, and leaves stage %v", got, m.Stage())
	}
	if got := m.Hear(at(12)); got != Earlier {
		t.Errorf("a second witness of the same loss is finding %d", got)
	}
}

func TestOfTwoIncarnationsExactlyOneGoesOn(t *testing.T) {
	for name, secondHearsFirst := range map[string]bool{"before its own date": true, "after it": false} {
		first, advanceFirst := start(Facts{Record: logged(Serving)}, 1)
		second, advanceSecond := start(Facts{Record: logged(Serving)}, 2)
		advanceFirst(2 * time.Second)
		first.Vouch()
		if advanceSecond(time.Second); secondHearsFirst { // Its clock is the slower of the two.
			second.Hear(first.Head())
		}
		second.Vouch()
		a, b := first.Hear(second.Head()), second.Hear(first.Head())
		if (a == Overtaken) == (b == Overtaken) || a == Disproved || b == Disproved {
			t.Errorf("%s: the findings are %d and %d", name, a, b)
		}
	}
}

func TestAnOriginalStandsDownOnlyForALaterIncarnation(t *testing.T) {
	for offset, want := range map[time.Duration]Finding{-time.Second: Disproved, time.Second: Overtaken} {
		m, _ := start(Facts{Record: logged(Closed)}, 1)
		m.Vouch()
		if got := m.Hear(unit.Mark{Incarnation: lineage.Dated(origin.Add(offset)), Run: 3, Pos: 1}); got != want {
			t.Errorf("an incarnation dated %v from the run's start is finding %d; want %d", offset, got, want)
		}
	}
}

func TestOnlyABackupThatRemembersCanVouchAlone(t *testing.T) {
	m, _ := start(Facts{Record: logged(Closed)}, 1)
	for _, c := range []struct {
		backups Backups
		want    unit.Mono
	}{
		{Backups{Unheard: 2}, unit.Never},
		{Backups{Heard: 1, Unheard: 1}, unit.Never},
		{Backups{Heard: 1, Unheard: 1, Witnessed: true}, unit.Mono(witnessWait)},
		{Backups{Heard: 2}, 0},
	} {
		if got := m.VouchAt(c.backups); got != c.want {
			t.Errorf("%+v: vouched for at %d; want %d", c.backups, got, c.want)
		}
	}
	if !m.Attest() || m.VouchAt(Backups{Unheard: 2}) != 0 {
		t.Error("an operator's word does not stand in for the backups")
	}
}

func TestDoubtLastsUntilAllThatWasLostHasExpired(t *testing.T) {
	m, advance := start(Facts{}, 1)
	m.Date(time.Minute)
	m.Vouch()
	m.CheckedIn(true)
	m.DoubtUntil(origin.Add(2 * time.Minute))
	if advance(119 * time.Second); m.Stage() != InDoubt {
		t.Errorf("before the fence's horizon the stage is %v", m.Stage())
	}
	if advance(2 * time.Second); m.Stage() != Serving {
		t.Errorf("after it the stage is %v", m.Stage())
	}
}

func TestALogWhoseProofWasNeverConfirmedMayHaveARival(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		m, _ := start(Facts{Record: logged(Closed), Reached: origin}, 1)
		m.Vouch()
		m.CheckedIn(confirmed)
		if m, _ = start(Facts{Record: new(m.Record()), Reached: origin.Add(time.Minute)}, 2); new(m.Record()).Covers(origin.Add(time.Second), origin.Add(time.Second)) != confirmed {
			t.Errorf("with its proof confirmed: %v, its extents are %+v", confirmed, m.Record().Extents)
		}
	}
}

func TestATriedRunThatAnOriginalWentOnWithIsNoFalseStart(t *testing.T) {
	for more, own := range map[unit.Position]bool{0: true, 1: false} {
		m, _ := start(Facts{Record: logged(Serving), Trusted: true}, 1)
		m.Reach(m.Head().Pos + 1)
		tried, original := m.Head(), m.Record()
		original.Lineage = slices.Clone(original.Lineage)
		original.Lineage.Reach(tried.Pos + more)

		m, _ = start(Facts{Record: new(m.Record()), Copied: true}, 2)
		m.Disprove("a backup has heard more")
		m.Merged(&original, origin)
		m.Inherit(logged(Closed), origin)
		if claimed := m.Record().Lineage.Includes(tried); claimed != own {
			t.Errorf("a copy has %d more frames of the run, and it is %v that the heir claims that run", more, claimed)
		}
	}
}
