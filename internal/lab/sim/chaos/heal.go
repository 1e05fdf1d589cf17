package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

const (
	// patience is how long the healed cluster gets for each stage of coming back. It covers the
	// longest horizon twice over, and the replacement of several replicas one after another.
	patience = time.Minute
	// operatorWait is how long a steward has no leader before an operator looks into why.
	operatorWait = 4 * time.Second
	// backupPatience covers a message that straggles, and a lazy sync.
	backupPatience = maxStraggle + 5*time.Second
	// retryPatience covers a wait for a turn and two refills, on the slowest network and disks.
	retryPatience = 10 * time.Second
	poll          = 100 * time.Millisecond
	leastAdmits   = 3
)

// heal ends every fault, and demands that the cluster comes back whole.
func (t *trial) heal() {
	if t.Check.Violation() != nil {
		return
	}
	t.calm, t.calmAt = true, t.Now()
	t.Logf("the faults end")
	for _, m := range t.Originals {
		m.PowerOff()
	}
	if t.focus == trusted && t.mayStayDark() && t.chance(0.7) {
		t.leaveMinorityDark()
	}
	t.mendAll()
	drained := t.Net.LastArrival
	for _, m := range t.Machines {
		t.After(t.between(10*time.Millisecond, time.Second), func() { t.audit(m) })
	}
	t.Run(time.Second)
	t.quiet = true

	t.every(5*poll, new(false), t.rescue)
	t.every(5*poll, new(false), t.mendFibres)
	t.every(5*poll, new(false), t.mendAwaitedCopies)
	t.awaitOrder()
	if t.Now() <= drained { // A message that a fault has delayed may yet show an edge that its disk is old.
		t.RunUntil(drained + poll)
		t.awaitOrder()
	}
	if t.focus == trusted {
		t.demandNoBreak()
	}
	if !t.longTerms() && t.chance(0.1) {
		t.replaceAlone()
	}
	if !t.longTerms() && t.chance(0.15) && t.putRegionBack() {
		t.counts[regionBack]++
		t.awaitOrder()
	}
	if !t.longTerms() && t.chance(0.05) {
		t.forfeitAlone()
	}
	if t.focus == cabinets {
		t.rebootAlone()
		t.putBackAlone()
	}
	if t.pairs {
		t.takeTurns()
	}
	t.endOutages()
	if t.chance(0.08) {
		t.moveInTurn()
	}
	if t.Check.Counts.Admits < leastAdmits { // the faults left no room for the load, so it gets some now
		t.quiet = false
		t.startClients()
		t.Await(patience, poll, func() bool { return t.Check.Counts.Admits >= leastAdmits })
		t.quiet = true
	}
	if seen := t.Check.Counts; seen.Admits < leastAdmits || seen.Transfers == 0 {
		t.Check.Fail(check.EmptyPass, "there were only %d admits and %d transfers", seen.Admits, seen.Transfers)
	}
	t.auditVolumes()
	if t.uses(littleMemory) { // Filling the links takes more ids than would fit.
		t.Memory = 0
		for _, m := range t.Machines {
			m.Kill()
			t.StartOn(m)
		}
		t.awaitOrder()
	}
	t.ServeRetries(retryPatience, t.DrawCallers(2+t.rand.IntN(5)))
	if t.settles && t.longTerms() {
		t.releaseProtected()
	}
	t.FillEveryLink(patience)
	t.await(patience, "every answer", func() string {
		if id, r, owed := t.Check.Unanswered(); owed {
			return t.Plan().Nodes[id].Name + " has not answered for " + r.ID
		}
		return ""
	})
	const darkEdges, squeezes, comebacks, fastClocks = 0.3, 0.15, 0.15, 0.25 // Each is a share of the trials that the one before has left.
	switch {
	case t.longTerms():
	case t.uses(shortTTL) && t.chance(darkEdges):
		t.darken()
	case t.chance(squeezes):
		t.squeeze()
	case t.chance(comebacks):
		t.comeback()
	case t.chance(fastClocks):
		t.runFastAlike()
	}
}

// awaitOrder demands order, before and after the backups catch up, within one spell of patience. Stewards may change leaders
// and members meanwhile. An edge may be upset only by a quiet backup, which shows that it is superseded or that its disk is old.
func (t *trial) awaitOrder() {
	disorder := func() string {
		return cmp.Or(t.Disorder(), t.Weakness(), t.leaverAway(), t.doubtLeft(), t.stopUnderWay())
	}
	for left := patience; t.Check.Violation() == nil; {
		began := t.Now()
		t.await(left, "order", disorder)
		left -= t.Now() - began
		before, heard, since := t.incarnations(), t.unsilenced(), t.Now()
		t.AwaitBackups(backupPatience)
		heard = slices.DeleteFunc(heard, func(id unit.NodeID) bool { return t.nodes[id].hungUpAt > since })
		if upset := t.edgeUpset(heard); upset != "" && slices.Equal(before, t.incarnations()) {
			t.Check.Fail(check.Stuck, "order has not lasted: %s", upset)
		}
		if disorder() == "" {
			return
		}
	}
}

// unsilenced lists the nodes whose faults are over. One whose messages are still held up may yet lose its quota, although it seems in order.
func (t *trial) unsilenced() []unit.NodeID {
	return slices.DeleteFunc(t.Plan().Unretired(), func(id unit.NodeID) bool { return t.Now() < t.nodes[id].silentUntil })
}

// edgeUpset names one of the edges that is not ready, or a link that is fenced, or is empty.
func (t *trial) edgeUpset(edges []unit.NodeID) string {
	for _, id := range edges {
		if !t.InOrder(id) {
			return fmt.Sprintf("n%d is not ready: %s", id, t.Waiting(id))
		}
	}
	for id, l := range t.Plan().Links {
		if t.Books(unit.LinkID(id)).Fenced > 0 {
			return l.Name + " is fenced"
		}
	}
	return ""
}

// incarnations names that of each node, or has zero for one that has stopped.
func (t *trial) incarnations() (names []unit.IncarnationID) {
	for _, m := range t.Machines {
		if e := t.Check.View(m); e.Stage == view.Superseded {
			names = append(names, 0)
		} else {
			names = append(names, e.Saved.Incarnation)
		}
	}
	return names
}

// leaverAway names a leaving edge that has yet to check in, or is empty. Its check-in may still fence what it held.
func (t *trial) leaverAway() string {
	for id, n := range t.Plan().Nodes {
		if n.State == plan.Draining && !t.InOrder(unit.NodeID(id)) {
			return fmt.Sprintf("n%d is leaving, and is not ready: %s", id, t.Waiting(unit.NodeID(id)))
		}
	}
	return ""
}

// doubtLeft names an edge that is still in doubt, or is empty.
func (t *trial) doubtLeft() string {
	for _, id := range t.Active() {
		if t.Check.View(t.Serving(id)).InDoubt {
			return fmt.Sprintf("n%d is still in doubt", id)
		}
	}
	return ""
}

// stopUnderWay names a node that has been told to stop, or is empty. It serves for some seconds more, and then restarts.
func (t *trial) stopUnderWay() string {
	if id := slices.IndexFunc(t.Machines, (*world.Machine).Stopping); id >= 0 {
		return fmt.Sprintf("n%d is still stopping", id)
	}
	return ""
}

func (t *trial) mendAll() {
	t.HealAll()
	t.goodNetwork()
	for _, m := range t.Machines {
		t.mend(m)
	}
}

func (t *trial) mend(m *world.Machine) {
	m.Clock.Slew(0)
	m.Clock.Step = 0
	m.Lag, m.LagIn, m.Shuns = 0, 0, nil
	m.Widen(&m.In)
	m.Widen(&m.Out)
	t.mendReads(m, planLog)
	m.SetTrap(nil)
	m.Disk.SetHealth(world.Healthy)
	m.Resume()
	t.start(m.ID)
}

func (t *trial) await(limit time.Duration, what string, lacking func() string) {
	var last string
	if !t.Await(limit, poll, func() bool { last = lacking(); return last == "" }) {
		t.Check.Fail(check.Stuck, "%v after the faults ended, still waiting for %s: %s", limit, what, last)
	}
}

// rescue refounds the stewards that lost a majority of their voters' data by chance.
// One that did not must find a leader by itself.
func (t *trial) rescue() {
	if t.unaided {
		return
	}
	t.repeatRefounding()
	t.issueFolders()
	for id, st := range t.Plan().Stewards {
		s := unit.StewardID(id)
		watched := founding{s, st.Generation}
		if _, v, ok := t.Leader(s); ok && v.Generation == st.Generation || t.leaderless[watched] == 0 {
			t.leaderless[watched] = t.Now()
		}
		if t.Now()-t.leaderless[watched] < operatorWait || !t.lostData || t.hasMajority(s) {
			continue
		}
		t.Logf("s%d has lost its majority", s)
		t.counts[rescued]++
		t.leaderless[watched] = t.Now() + patience
		t.refound(s, st.Generation)
	}
}

// repeatRefounding refounds the Arbiter again, if that had reached only a machine that has been replaced.
func (t *trial) repeatRefounding() {
	p := t.Plan()
	if slices.ContainsFunc(t.nodes, func(n *machineState) bool { return n.plan.Arbiter == p.Rank().Arbiter }) {
		return
	}
	t.Order(p, p.Stewards[plan.Arbiter].Founders)
	for _, id := range t.Active() {
		t.proposeTo(t.Machines[id], p)
	}
}

// hasMajority reports whether most of a steward's voters have their data. If the leader died with
// the news of a change of members, the survivors can only go by the members that they know.
func (t *trial) hasMajority(s unit.StewardID) bool {
	holds := func(voters []unit.NodeID) bool {
		intact := slices.DeleteFunc(slices.Clone(voters), func(id unit.NodeID) bool {
			v, hosted := t.replica(id, s)
			onTrial := slices.Contains(v.WaitsFor, id)                      // Its folder is a copy, which may be old.
			outrun := t.loneCloned && len(voters) == 1 && v.Needs > v.Holds // Its original led later, and made promises that went with it.
			return t.Machines[id].Up() && !hosted || onTrial || outrun || t.harmed[replica{s, id}].rolledBack
		})
		return 2*len(intact) > len(voters)
	}
	var known view.Steward // by the survivor that is furthest on, and is not set aside
	for _, id := range t.voters(s) {
		if v, hosted := t.replica(id, s); hosted && !slices.Contains(v.WaitsFor, id) && (known.Voters == nil || v.Roster > known.Roster) {
			known = v
		}
	}
	return holds(t.voters(s)) && holds(known.Voters)
}
