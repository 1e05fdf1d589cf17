package edge_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func wish(sequence call.Sequence, path string, rate unit.Kbps, edits ...func(*call.Request)) call.Request {
	r := call.Request{Op: call.Ensure, ID: "box", Sequence: sequence, Path: path, Rate: rate, TTL: 90 * time.Second, Wait: time.Second}
	for _, edit := range edits {
		edit(&r)
	}
	return r
}

func hasty(r *call.Request) { r.Wait = 0 }

func switchOff(sequence call.Sequence) call.Request {
	return call.Request{Op: call.Release, ID: "box", Sequence: sequence}
}

func (c *cluster) expectOvertaken(r call.Request, by call.Sequence, live bool) {
	c.t.Helper()
	if a := c.expect(call.Overtaken, r); a.Sequence != by || (a.Standing != nil) != live {
		c.t.Fatalf("sequence %d is answered %+v; want it outdated by %d, and live to be %t", r.Sequence, a, by, live)
	}
}

func TestEnsureAdmitsRenewsAndChangesWithOneEventEach(t *testing.T) {
	c := newCluster(t, network{})
	first := c.atOnce(0, wish(1, "bare", 8*mbps, inGroup("one")))
	c.Run(time.Second)
	renewed := c.atOnce(0, wish(1, "bare", 8*mbps, inGroup("one")))
	c.Run(time.Second)
	changed := c.atOnce(0, wish(2, "alt", 3*mbps))
	if renewed.Revision != first.Revision || renewed.Expires <= first.Expires {
		t.Errorf("%+v is renewed as %+v", first, renewed)
	}
	if !changed.Revision.SameLife(first.Revision) || !first.Revision.Before(changed.Revision) || changed.Group != "" || changed.Expires <= renewed.Expires {
		t.Errorf("%+v is changed to %+v", renewed, changed)
	}
	if brief := c.atOnce(0, wish(3, "alt", 2*mbps, lasting(time.Second))); brief.Expires != changed.Expires {
		t.Errorf("the expiry has moved by %v", brief.Expires.Sub(changed.Expires))
	}
	c.uses(0, 0, 0, 2*mbps)
	if events, _ := c.events(call.EventCursor{}); len(events) != 4 {
		t.Errorf("the events are %+v", events)
	}
}

func TestOfQuickChannelChangesTheLastWinsInAnyOrder(t *testing.T) {
	channels := []string{1: "one", 2: "two", 3: "three"}
	for _, order := range [][]call.Sequence{{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}} {
		c := newCluster(t, network{})
		var changes []call.Request
		for _, s := range order {
			changes = append(changes, wish(s, "bare", 600*mbps, inGroup(channels[s]))) // Each has to wait for quota.
		}
		answers := c.askAll(0, changes...)
		if last := answers[slices.Index(order, 3)]; last.Outcome != call.OK || c.get(0, "box").Group != "three" {
			t.Errorf("in the order %v the answers are %+v", order, answers)
		}
	}
}

func TestARejectedChangeRenewsTheOldTermsAndItsRepeatMovesNothing(t *testing.T) {
	c := newCluster(t, network{})
	old := c.atOnce(0, wish(1, "bare", 8*mbps))
	others, _ := c.fill(0, "alt", 100*mbps)
	change := wish(5, "alt", 200*mbps)
	for _, reason := range []call.Reason{call.LinkFull, call.RejectedBefore} {
		c.Run(time.Second)
		a := c.expect(call.Rejected, change)
		if a.Reason != reason || a.Standing == nil || a.Standing.Revision != old.Revision || a.Standing.Expires <= old.Expires || a.Left < 89*time.Second {
			t.Fatalf("%+v is left as %+v by %+v", old, a.Standing, a)
		}
		old = *a.Standing
		c.release(0, others...)
	}
	c.expectOvertaken(wish(4, "bare", mbps), 5, true)
	c.expect(call.Exists, wish(5, "alt", mbps))
	c.Run(2 * time.Second)
	c.expect(call.OK, wish(6, "alt", 200*mbps))
}

func TestAViewerWhoChangesChannelOnAFullLogIsRenewedEitherWay(t *testing.T) {
	c := newCluster(t, network{edges: 3})
	fitted := c.limitDisk(3 << 20)
	on := func(group string) func(*call.Request) { return func(r *call.Request) { r.Group = group } }
	c.must(0, wish(1, "tv", 1, on("channel-7")))
	c.fillDisk(fitted, hour)
	c.Run(time.Second)
	old := c.must(0, wish(2, "tv", 1, on("channel-8")))
	for _, reason := range []call.Reason{call.OverLimit, call.RejectedBefore} {
		c.Run(time.Second)
		a := c.expect(call.Rejected, wish(3, "tv", 1, on("a channel with a longer name")))
		if a.Reason != reason || a.Standing == nil || a.Standing.Group != old.Group || a.Standing.Expires <= old.Expires {
			t.Fatalf("%+v is left as %+v by %+v", old, a.Standing, a)
		}
		old = *a.Standing
	}
}

func TestARepeatRaisesAnAdaptiveStreamButNeverMovesIt(t *testing.T) {
	c := newCluster(t, network{})
	adaptive := wish(1, "bare", 0, hasty, atRates(600*mbps, 1))
	adaptive.Options = slices.Insert(adaptive.Options, 0, call.Option{Path: "alt", Rate: 700 * mbps}, call.Option{Rate: 650 * mbps, Group: "hd"})
	c.must(0, c.reserve("bare", mbps))
	if low := c.atOnce(0, adaptive); low.Rate != 1 {
		t.Fatalf("it begins as %+v", low)
	}
	c.Run(time.Minute) // The quota that the first call fetched has gone back.
	if low := c.atOnce(0, adaptive); low.Rate != 1 {
		t.Fatalf("with no quota it is raised to %+v", low)
	}
	c.Run(50 * time.Millisecond)
	if raised := c.atOnce(0, adaptive); raised.Rate != 600*mbps || raised.Path != "bare" || raised.Group != "" {
		t.Errorf("it goes on as %+v", raised)
	}
}

func TestAnEnsureHasNoEffectWhileItWaits(t *testing.T) {
	for name, change := range map[string]call.Request{"alone": wish(3, "alt", 600*mbps), "in an atomic batch": patiently(atomically(wish(3, "alt", 600*mbps)))} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			old := c.atOnce(0, wish(1, "bare", mbps))
			c.Run(time.Second)
			answers := c.askAll(0, change, call.Request{Op: call.Get, ID: "box"}, wish(1, "bare", mbps), switchOff(2))
			if read := answers[1].Reservation; read.Path != "bare" || read.Expires != old.Expires {
				t.Errorf("while it waits it reads as %+v", read)
			}
			if a := answers[0]; a.Outcome != call.OK || !a.Waited || c.get(0, "box").Path != "alt" {
				t.Errorf("lower sequences have ended its wait: %+v", answers)
			}
		})
	}
}

func TestAWaitingEnsureThatEndsInAnErrorHasHadNoEffect(t *testing.T) {
	c := newCluster(t, network{})
	old := c.atOnce(0, wish(1, "bare", mbps))
	c.Run(time.Second)
	change := wish(2, "alt", 600*mbps, lasting(hour))
	c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { _, asks := m.(*wire.Report); return asks && from == 0 }
	answer := c.send(0, change)
	shorter := network{}.parse(t)
	shorter.MaxTTL = 30 * time.Minute
	c.applyTopology(shorter)
	c.within(2*time.Second, "the wait ends", func() bool { return answer[0].Outcome != 0 })
	if got := c.get(0, "box"); answer[0].Outcome != call.Invalid || got.Expires != old.Expires {
		t.Fatalf("the answer %+v leaves %+v as %+v", answer[0], old, got)
	}
	c.atOnce(0, wish(2, "bare", mbps))
}

func TestAWaitEndsBeforeItsIDExpires(t *testing.T) {
	c := newCluster(t, network{})
	old := c.atOnce(0, wish(1, "bare", mbps, lasting(time.Second)))
	c.Run(800 * time.Millisecond)
	c.cutOff[0] = true
	a := c.expect(call.Rejected, wish(2, "alt", 600*mbps))
	if !a.Waited || a.Standing == nil || a.Standing.Revision != old.Revision || a.Left < 89*time.Second {
		t.Errorf("%+v is left as %+v by %+v", old, a.Standing, a)
	}
}

func TestARepeatedBatchRenewsWhatItCannotRaise(t *testing.T) {
	for name, edit := range map[string]func(*call.Request){"at once": hasty, "with a wait": waiting} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{main: "100Mbps"})
			films := c.must(1, c.reserve("bare", 85*mbps))
			both := atomically(wish(1, "bare", 0, atRates(25*mbps, 4*mbps), withID("down")), wish(1, "bare", 0, atRates(25*mbps, 4*mbps), withID("up")))
			c.Run(2 * time.Second)
			c.expectRates(patiently(both), 4*mbps, 4*mbps)
			edit(&both)
			for range 3 {
				c.Run(time.Minute)
				c.expectRates(both, 4*mbps, 4*mbps)
			}
			c.release(1, films)
			c.within(20*time.Second, "a repeat raises both", func() bool {
				c.Run(100 * time.Millisecond)
				a := c.expect(call.OK, both)
				return a.Part(0).Reservation.Rate+a.Part(1).Reservation.Rate == 50*mbps
			})
		})
	}
}

func TestARepeatInABatchForgoesItsRaiseForALaterPart(t *testing.T) {
	c := foundCluster(t, letting{ownerLimit: 10 * mbps}.parse(t), 0, 1)
	home := ownedBy("home")
	other, adaptive := c.must(0, c.reserve("bare", 5*mbps, home)), wish(1, "bare", 0, home, atRates(8*mbps, 2*mbps))
	c.atOnce(0, adaptive)
	c.release(0, other)
	c.expectRates(patiently(atomically(adaptive, c.reserve("bare", 4*mbps, home))), 2*mbps, 4*mbps)
}

func TestAnOptionThatThePlanHasLostHoldsUpNoRepeat(t *testing.T) {
	c := newCluster(t, network{})
	stated := wish(1, "", 8*mbps, withOptions(call.Option{Path: "bare"}, call.Option{Links: []string{"spare"}}))
	c.atOnce(0, stated)
	c.must(0, call.Request{Op: call.Modify, ID: "box", Rate: mbps})
	renamed := network{}.parse(t)
	renamed.Edges[0].Paths = slices.DeleteFunc(slices.Clone(renamed.Edges[0].Paths), func(p topology.Path) bool { return p.Name != "bare" })
	c.applyTopology(renamed)
	c.Run(2 * time.Second)
	c.expect(call.Invalid, wish(1, "", 8*mbps, withID("other"), withOptions(stated.Options...)))
	if raised := c.atOnce(0, stated); raised.Rate != 8*mbps {
		t.Errorf("a repeat leaves %+v", raised)
	}
}

func TestABoxThatTriesAgainDoesNotProlongItsOwnBar(t *testing.T) {
	c := newCluster(t, network{})
	c.atOnce(0, wish(1, "bare", mbps))
	c.expect(call.OK, switchOff(0))
	sequence := call.Sequence(2)
	for ended := c.Time(); c.Time().Sub(ended) < call.DeadTime-time.Second; sequence++ {
		c.expect(call.Ended, wish(sequence, "bare", mbps))
		c.expect(call.OK, switchOff(sequence))
		if c.Run(5 * time.Second); sequence == 6 {
			c.reboot()
		}
	}
	c.Run(2 * time.Second)
	c.expectOvertaken(wish(sequence-1, "bare", mbps), sequence-1, false)
	c.atOnce(0, wish(sequence, "bare", mbps))
}

func TestAReleaseEndsAWaitWhichThenTakesNothing(t *testing.T) {
	c := newCluster(t, network{})
	sent := c.Time()
	if answers := c.askAll(0, wish(1, "bare", 600*mbps), switchOff(1)); answers[0].Outcome != call.Overtaken {
		t.Errorf("the answers are %+v", answers)
	}
	if took := c.Time().Sub(sent); took >= 4*tick {
		t.Errorf("it has waited %v, which is enough for its quota to come", took)
	}
	c.Run(2 * time.Second)
	c.uses(0, 0, 0, 0)
}

func TestSequencesOutlastRestartsCompactionsAndLostDisks(t *testing.T) {
	named := func(id string, r call.Request) call.Request { r.ID = id; return r }
	compact := func(c *cluster) {
		for !c.compacting() {
			c.restateOften()
		}
		for c.compacting() {
			c.restateOften()
		}
		c.reboot()
	}
	for name, fault := range map[string]func(*cluster){"none": func(*cluster) {}, "a reboot": (*cluster).reboot, "a compaction": compact, "a lost disk": func(c *cluster) { c.wipe(0); c.reboot() }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			for _, id := range []string{"live", "refused", "released"} {
				c.atOnce(0, named(id, wish(4, "bare", mbps)))
			}
			c.atOnce(0, named("live", wish(5, "bare", mbps, lasting(time.Second)))) // It changes only the sequence.
			c.expect(call.Rejected, named("refused", wish(5, "bare", 2000*mbps)))
			c.expect(call.OK, named("released", switchOff(5)))
			c.expect(call.Rejected, named("rejected", wish(5, "bare", 2000*mbps)))
			c.atOnce(0, named("expired", wish(5, "bare", mbps, lasting(time.Second))))
			c.Run(2 * time.Second)

			fault(c)
			for id, live := range map[string]bool{"live": true, "refused": true, "released": false, "rejected": false, "expired": false} {
				c.expectOvertaken(named(id, wish(4, "bare", mbps)), 5, live)
			}
			c.expectOvertaken(named("released", wish(5, "bare", mbps)), 5, false)
			c.expect(call.Exists, named("rejected", wish(5, "bare", mbps)))
			c.atOnce(0, named("expired", wish(5, "bare", mbps, lasting(time.Second))))
			c.atOnce(0, named("released", wish(6, "bare", mbps)))
		})
	}
}

// restateOften makes the log longer, and leaves it with little that lasts.
func (c *cluster) restateOften() {
	renewals := make([]call.Request, 200)
	for i := range renewals {
		renewals[i] = call.Request{Op: call.Ensure, ID: "churn", Sequence: call.Sequence(c.Time()) + call.Sequence(i), Path: "bare", Rate: 1, TTL: time.Second}
	}
	c.askAll(0, renewals...)
}

func TestAnIDIsForgottenAMinuteAfterItsRelease(t *testing.T) {
	c := newCluster(t, network{})
	c.expect(call.OK, switchOff(5))
	c.Run(call.DeadTime - time.Second)
	c.expectOvertaken(wish(1, "bare", mbps), 5, false)
	c.Run(3 * time.Second)
	c.atOnce(0, wish(1, "bare", mbps))
}

func TestAnIDThatIsUsedAgainAtOnceGetsARevisionOfItsOwn(t *testing.T) {
	c := newCluster(t, network{})
	c.must(0, c.reserve("bare", mbps))
	answers := c.askAll(0, wish(1, "bare", 1), switchOff(1), wish(2, "bare", 1), switchOff(2), wish(3, "bare", 1))
	for _, earlier := range []call.Answer{answers[0], answers[2]} {
		c.expect(call.OK, call.Request{Op: call.Release, ID: "box", Revision: earlier.Reservation.Revision})
	}
	c.expect(call.OK, switchOff(2))
	if got := c.get(0, "box"); got.Revision != answers[4].Reservation.Revision {
		t.Errorf("it reads as %+v", got)
	}
}

// An expired reservation keeps its room for a moment, in case the edge's clock is ahead.
func TestAnIDIsAdmittedAgainAtAnyMomentAfterItsExpiry(t *testing.T) {
	c := newCluster(t, network{})
	whole := wish(1, "bare", 900*mbps, lasting(time.Second))
	held := c.atOnce(0, whole)
	for _, late := range []time.Duration{2 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond} {
		c.Run(held.Expires.Add(late).Sub(c.node(0).Edge().Clock.Now))
		next := c.atOnce(0, whole)
		if next.Revision.SameLife(held.Revision) {
			t.Errorf("%v after its expiry it is revived", late)
		}
		held = next
		c.uses(0, 0, 900*mbps, 0)
	}
}

func TestEnsureAndTheOtherCallsKeepToTheirOwnIDs(t *testing.T) {
	c := newCluster(t, network{classes: "[{id: call}, {id: tv}]"})
	reserve := func(r *call.Request) { r.Op, r.Sequence = call.Reserve, 0 }
	c.expect(call.Rejected, wish(1, "bare", 2000*mbps))
	c.atOnce(0, wish(0, "bare", mbps, reserve)) // A rejection does not end the id.
	c.expect(call.Exists, wish(2, "bare", mbps))
	c.expect(call.OK, switchOff(2))
	c.expect(call.Ended, wish(0, "bare", mbps, reserve))

	c.atOnce(0, wish(3, "bare", mbps))
	c.expect(call.Exists, wish(0, "bare", mbps, reserve))
	c.expect(call.Exists, wish(4, "bare", mbps, inClass("call")))
	c.expect(call.Exists, wish(4, "bare", mbps, ownedBy("next door")))
	c.atOnce(0, wish(4, "bare", mbps, inClass("tv")))
	c.expect(call.OK, switchOff(0))
	c.reboot()
	c.expect(call.Ended, wish(5, "bare", mbps))
}

func TestAnEnsureMustStateAllOfItsTerms(t *testing.T) {
	c := newCluster(t, network{})
	c.atOnce(0, wish(1, "bare", mbps))
	withRevision := switchOff(2)
	withRevision.Revision = 7
	for _, r := range []call.Request{
		wish(0, "bare", mbps), wish(9, "", mbps), wish(9, "bare", 0), wish(9, "bare", 0, atRates(mbps, 0)), wish(9, "nowhere", mbps),
		wish(9, "bare", mbps, lasting(0)), wish(9, "bare", mbps, lasting(3*hour)), withRevision,
	} {
		c.expect(call.Invalid, r)
	}
	c.atOnce(0, wish(1, "bare", mbps))
}

func TestAnAtomicBatchThatFailsRecordsNoSequence(t *testing.T) {
	c := newCluster(t, network{})
	old := c.atOnce(0, wish(1, "bare", mbps))
	c.Run(time.Second)
	c.expectParts(atomically(wish(2, "bare", 2*mbps), c.reserve("alt", 2000*mbps)), call.Aborted, call.Rejected)
	c.expectParts(atomically(switchOff(2), wish(2, "bare", mbps)), call.Aborted, call.Overtaken)
	if got := c.get(0, "box"); got.Revision != old.Revision || got.Expires != old.Expires {
		t.Errorf("%+v reads as %+v", old, got)
	}
	c.atOnce(0, wish(1, "bare", mbps))
	c.expectParts(patiently(atomically(switchOff(1), wish(2, "alt", mbps), wish(3, "alt", mbps))), call.OK, call.OK, call.OK)
	c.reboot()
	c.expectOvertaken(wish(2, "alt", mbps), 3, true)
}

func TestAnEnsureGivesWayAsAnExtendDoesUnlessItLeavesTheLink(t *testing.T) {
	c := newCluster(t, network{})
	old := c.atOnce(0, wish(1, "bare", 600*mbps))
	c.apply(network{main: "100Mbps"})
	c.Run(5 * time.Second)
	for _, r := range []call.Request{wish(1, "bare", 600*mbps), wish(2, "bare", 600*mbps, inGroup("other")), wish(3, "bare", 500*mbps)} {
		if a := c.expect(call.Rejected, r); a.Standing == nil || a.Standing.Expires != old.Expires || a.Standing.Revision != old.Revision {
			t.Fatalf("sequence %d leaves %+v as %+v", r.Sequence, old, a.Standing)
		}
	}
	if moved := c.atOnce(0, wish(4, "alt", 500*mbps)); moved.Expires <= old.Expires {
		t.Errorf("it has moved as %+v", moved)
	}
}

func TestAnEnsureNeedsNoDateAfterALostDisk(t *testing.T) {
	c := newCluster(t, network{})
	c.loseDiskAfter(func() call.Reservation { return c.atOnce(0, wish(1, "bare", mbps, hasty)) })
	c.atOnce(0, wish(1, "bare", mbps))
	if a := c.expect(call.Rejected, wish(2, "bare", 2000*mbps)); !a.EarlierMayBeLive() {
		t.Errorf("a fenced edge answers %+v", a)
	}
}

func TestSequencesAreRefusedUntilEveryNodeCanReadThem(t *testing.T) {
	c := foundClusterAt(t, plan.BaseFeatures, network{}.parse(t), 0, 1)
	c.expect(call.Unsupported, wish(1, "bare", mbps))
	c.expect(call.Unsupported, switchOff(1))
	c.uses(0, 0, 0, 0)
}

func TestAnEnsureThatMustGiveWayTakesALaterOptionOffTheLink(t *testing.T) {
	for name, together := range map[string]bool{"alone": false, "in an atomic batch": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{})
			either := wish(1, "", 600*mbps)
			either.Options = []call.Option{{Path: "bare"}, {Path: "bare", Rate: 500 * mbps}, {Path: "alt"}}
			old := c.atOnce(0, either)
			c.apply(network{main: "100Mbps"})
			c.Run(5 * time.Second)
			c.expect(call.Rejected, either)
			if either.Sequence++; together {
				either = patiently(atomically(either, c.reserve("alt", mbps)))
			}
			c.expect(call.OK, either)
			if moved := c.get(0, "box"); moved.Path != "alt" || moved.Expires <= old.Expires {
				t.Errorf("it goes on as %+v", moved)
			}
		})
	}
}

// An Ensure changes nothing that it cannot also renew, and what has been refused stays so while its link lacks room.
func TestABoxThatMustGiveWayStepsDownWithATTLThatRenewsNothing(t *testing.T) {
	c := newCluster(t, network{})
	c.atOnce(0, wish(1, "bare", 600*mbps))
	c.apply(network{main: "100Mbps"})
	c.Run(5 * time.Second)
	if a := c.expect(call.Rejected, wish(2, "bare", 50*mbps)); a.Standing.Rate != 600*mbps {
		t.Fatalf("it stands as %+v", a.Standing)
	}
	lowered := c.atOnce(0, wish(3, "bare", 50*mbps, lasting(time.Second)))
	c.Run(time.Second)
	if renewed := c.atOnce(0, wish(4, "bare", 50*mbps)); renewed.Expires <= lowered.Expires {
		t.Errorf("%+v is renewed as %+v", lowered, renewed)
	}
}

// blackOutPastExpiry leaves the box's id in doubt, since no stopwatch has measured the gap.
func (c *cluster) blackOutPastExpiry() {
	c.atOnce(0, wish(5, "bare", 900*mbps))
	for _, m := range c.Machines {
		m.PowerOff()
	}
	c.Run(10 * time.Minute)
	for _, m := range c.Machines {
		c.start(m.ID)
	}
	c.ready(0)
	c.Run(2 * time.Second)
}

func TestKnownIssueAnEnsureIsUnavailableForATTLAfterABlackout(t *testing.T) {
	c := newCluster(t, network{})
	c.blackOutPastExpiry()
	for _, r := range []call.Request{wish(5, "bare", 900*mbps), wish(6, "bare", mbps)} {
		if a := c.ask(0, r); a.Outcome != call.Unavailable {
			t.Errorf("sequence %d is answered %+v, so this is no longer a known issue", r.Sequence, a)
		}
	}
	c.Run(90 * time.Second)
	c.atOnce(0, wish(5, "bare", 900*mbps))
}

func TestABoxTakesItsRoomBackAfterABlackoutWithOneAtomicBatch(t *testing.T) {
	c := newCluster(t, network{})
	c.blackOutPastExpiry()
	c.expect(call.Unavailable, atomically(switchOff(4), wish(6, "bare", mbps)))
	c.expectParts(atomically(switchOff(5), wish(6, "bare", 2000*mbps)), call.Aborted, call.Rejected)
	c.uses(0, 0, 900*mbps, 0)
	c.expectParts(patiently(atomically(switchOff(6), wish(7, "bare", 900*mbps))), call.OK, call.OK)
	c.Run(89 * time.Second)
	c.get(0, "box")
	c.uses(0, 0, 900*mbps, 0)
}

func TestARepeatIsAdmittedOnlyWhileTheIDHasOneOfItsOptions(t *testing.T) {
	c := newCluster(t, network{})
	stated := wish(1, "bare", 0, atRates(8*mbps, 2*mbps), inGroup("news"))
	c.atOnce(0, stated)
	c.must(0, call.Request{Op: call.Modify, ID: "box", Path: "alt"})
	c.reboot()
	if a := c.expect(call.Rejected, stated); a.Standing == nil || a.Standing.Path != "alt" || a.Left < 89*time.Second {
		t.Errorf("an operator has moved it, and a repeat leaves %+v for %v", a.Standing, a.Left)
	}
	c.must(0, call.Request{Op: call.Modify, ID: "box", Path: "bare"})
	c.atOnce(0, stated)
	c.must(0, call.Request{Op: call.Modify, ID: "box", Rate: mbps})
	if raised := c.atOnce(0, stated); raised.Rate != 8*mbps {
		t.Errorf("an operator has lowered it, and a repeat leaves %+v", raised)
	}
}

func TestTheHighestSequenceIsKeptLikeAnyOther(t *testing.T) {
	const highest = math.MaxUint64
	c := newCluster(t, network{})
	c.atOnce(0, wish(1, "bare", mbps))
	c.Run(time.Second)
	c.atOnce(0, wish(highest, "bare", mbps)) // Its event is a mere renewal.
	c.reboot()
	c.expectOvertaken(wish(highest-1, "bare", mbps), highest, true)
	c.expect(call.OK, switchOff(highest))
	c.reboot()
	c.expectOvertaken(wish(highest, "bare", mbps), highest, false)
}

// An earlier release reads only the id's own tombstone.
func TestBeforeTheUpgradeIsFinishedAClosedIDIsClosedByItsOwnTombstone(t *testing.T) {
	c := foundClusterAt(t, plan.MendedFeatures-1, network{}.parse(t), 0, 1)
	c.atOnce(0, wish(1, "bare", mbps))
	c.expect(call.OK, switchOff(0))
	c.Run(call.DeadTime / 2)
	c.expect(call.OK, switchOff(2))
	c.Run(call.DeadTime * 3 / 4)
	c.expect(call.Ended, wish(3, "bare", mbps))
}
