package operator

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// standing is all that is known of one edge: its accounts taken together, and its own word if it was asked.
type standing struct {
	view.Condition
	quota                   unit.Kbps
	horizon, soon           unit.Time
	accounts, closed        int
	fenced, silent, awaited bool
	silentFor               time.Duration
	forfeited               bool // Some steward has yet to tell it that its quota was freed.
	leaderless              bool // One of its stewards has no leader, so the others cannot tell whether it admits.

	pathless bool // It can book no path, whatever else is so of it.

	spoke        bool // It was asked for any reason, and answered.
	asked        bool
	own          *view.Edge // Set if the edge answered.
	otherRelease bool       // It could not, for that reason.

	unwitnessed bool // It is fenced, and is the only voter of some steward.
	unvouched   bool // It has lost nothing, but has heard that a refounded steward keeps its fence.
	ordered     bool // It has an order to end fences that is not carried out.

	leader     *view.Edge // Set if it has a standby, and the half that leads has answered.
	unled      bool       // The half that the stewards last heard lead was asked, and has not said that it does.
	standby    bool       // It is one, and so has no accounts.
	vouchedFor bool       // It is a standby that need not be asked.
}

func standingsOf(p *plan.Plan, stewards []heard) []standing {
	edges := make([]standing, len(p.Nodes))
	for _, h := range stewards {
		if h.Books == nil {
			continue
		}
		for _, e := range OpenAccounts(p, h.Books) {
			if int(e.Node) < len(edges) {
				edges[e.Node].add(e)
			}
		}
		for _, f := range h.Books.Forfeits {
			if int(f.Node) < len(edges) {
				edges[f.Node].forfeited = true
			}
		}
		for _, id := range h.Books.Awaited {
			if int(id) < len(edges) {
				edges[id].awaited = true
			}
		}
	}
	for i := range p.Links {
		if link := &p.Links[i]; int(link.Steward) < len(stewards) && stewards[link.Steward].Books == nil {
			for _, id := range link.Sharers {
				edges[id].leaderless = true
			}
		}
	}
	markPathless(p, stewards, edges)
	vouchForStandbys(p, edges)
	return edges
}

func (s *standing) add(e view.Standing) {
	s.accounts++
	if e.Closed {
		s.closed++
	}
	s.quota += e.Quota
	s.horizon, s.soon = max(s.horizon, e.Horizon), max(s.soon, e.Soon)
	s.fenced = s.fenced || e.Fenced
	s.silent = s.silent || e.Silent
	if e.SilentFor > 0 {
		s.silentFor = min(cmp.Or(s.silentFor, e.SilentFor), e.SilentFor)
	}
	// Each steward is told the edge's whole condition, at its own times. The latest word counts.
	rejects := s.Rejects
	if e.Condition.Release != "" && (s.Release == "" || e.SilentFor <= s.silentFor) {
		s.Condition = e.Condition
	}
	for reason, n := range e.Condition.Rejects {
		s.Rejects[reason] = max(rejects[reason], n)
	}
}

// answers reports whether the node is known to run.
func (s *standing) answers() bool {
	mayBeDead := s.OnStandby && s.Unpaired // The stewards hear only from the other half.
	return !mayBeDead && (s.own != nil || s.accounts > 0 && !s.silent && !s.asked)
}

// isUnclear reports whether the stewards' word leaves it open whether the node runs, or whether it admits.
func (s *standing) isUnclear() bool {
	return s.accounts == 0 && !s.vouchedFor || s.silent || s.leaderless || s.unled
}

// worthAsking lists the nodes whose own word would add to the stewards', with those first of which least is known.
func worthAsking(p *plan.Plan, edges []standing) []unit.NodeID {
	var machines, unheard, fenced, unsure, pairs []unit.NodeID
	for _, id := range mixed(p.Unretired()) {
		switch e := &edges[id]; {
		case p.Nodes[id].StewardMachine:
			machines = append(machines, id)
		case e.vouchedFor:
		case e.standby:
			pairs = append(pairs, p.Halves(id)...)
		case e.accounts == 0, e.silent:
			unheard = append(unheard, id)
		case e.isFenced():
			fenced = append(fenced, id)
		case e.leaderless, e.Stranded > 0, e.Overdue.Count > 0: // A report may have caught reservations that were about to move or end.
			unsure = append(unsure, id)
		}
	}
	return slices.Concat(machines, unheard, fenced, pairs, unsure)
}

// addOwnWords adds what a search has heard from the nodes themselves, which tells the dark from the stuck.
func addOwnWords(f *search, edges []standing) {
	doubtLeaders(f.p, f.words, edges)
	for id, h := range leadersWords(f.p, f.words, edges) {
		e := &edges[id]
		e.asked, e.otherRelease = e.isUnclear(), h.isOtherRelease()
		if h.err != nil {
			continue
		}
		e.unwitnessed, e.ordered = h.Edge.Unwitnessed, h.Edge.EndingFences && len(h.Edge.Fences) > 0
		e.unvouched = !h.Edge.InDoubt && len(h.Edge.Fences) > 0
		e.InDoubt, e.Paths, e.FencedPaths = h.Edge.InDoubt, h.Edge.Paths, h.Edge.FencedPaths
		e.Overdue = h.Edge.Overdue
		e.spoke, e.Stranded, e.StrandedRate = true, h.Edge.Stranded, h.Edge.StrandedRate
		if h.leadsPair() {
			e.leader = h.Edge
		}
		if e.asked {
			e.own = h.Edge
			e.Release, e.Rejects = h.Release, h.Edge.Rejects
			e.DiskStalled, e.DiskTrusted, e.ClockSuspect = h.Edge.DiskStalled, h.Edge.DiskTrusted, h.Edge.ClockSuspect()
			e.OutgrowsCopies, e.MemoryFull = h.Edge.OutgrowsCopies && !DiskFails(h.Edge), h.Edge.MemoryFull
		}
	}
}

// isFenced reports whether the edge has a fence of any kind, or has yet to hear that it has none.
func (s *standing) isFenced() bool { return s.fenced || s.accounts > 0 && (s.awaited || s.InDoubt) }

func (s *standing) holdsNothing() bool {
	return s.quota == 0 && !s.fenced && !s.awaited && !s.leaderless
}

func (s *standing) describe(p *plan.Plan, id unit.NodeID, now time.Time) *v1.EdgeSummary {
	n := &p.Nodes[id]
	out := &v1.EdgeSummary{
		Id: n.Name, Region: n.Region, Labels: describeLabels(n.Labels), Health: s.health(n), Version: s.Release,
		QuotaKbps: float64(s.quota), Fenced: s.fenced, Awaited: s.awaited, Horizon: timestamp(s.horizon), ShortHorizon: timestamp(s.soon), Rejects: describeRejects(s.Rejects),
		StewardMachine: n.StewardMachine, Unasked: s.isUnclear() && !s.asked, Forfeited: s.forfeited && s.holdsNothing(),
	}
	if out.Pair = s.describePair(p, id); n.IsStandby() {
		out.StandbyOf = p.Nodes[*n.StandbyOf].Name
	} else if out.Health == v1.Health_HEALTH_OK && (p.WantsPair(id) || s.OnStandby) && out.Pair != nil && !out.Pair.Paired {
		out.Health = v1.Health_HEALTH_UNPAIRED
	}
	if s.Release != "" && n.IsEdge() { // No other node has quota to fence.
		out.PowerLoss = describePowerLoss(s.DiskTrusted)
	}
	if s.own != nil {
		out.Answers, out.Waiting, out.AwaitedBackups, out.AwaitedHome = true, s.own.Waiting, nodeNames(p, s.own.Awaited), awaitedHome(p, s.own)
		out.AdmitsNothing = n.IsEdge() && HindranceOf(s.own) != Unhindered
		if s.own.Stage == view.Alone {
			out.AloneUntil = timestamp(s.own.SpendsUntil)
		}
	} else if !s.silent {
		out.AdmitsNothing = s.DiskStalled || s.ClockSuspect || s.MemoryFull || s.unwitnessed || s.pathless || isAll(s.FencedPaths, s.Paths)
	}
	if s.spoke || !s.silent {
		out.Overdue = describeOverdue(s.Overdue)
	}
	if s.silent && s.silentFor > 0 {
		out.LastHeard = timestamppb.New(now.Add(-s.silentFor))
	}
	return out
}

func (s *standing) health(n *plan.Node) v1.Health {
	if n.State == plan.Draining {
		return v1.Health_HEALTH_DRAINING
	}
	return s.condition()
}

// condition is the health of a node, whether or not it is draining.
func (s *standing) condition() v1.Health {
	current := s.own != nil || !s.silent // What a silent edge last said may no longer be so.
	switch {
	case s.asked && s.otherRelease:
		return v1.Health_HEALTH_OTHER_RELEASE
	case current && s.OutgrowsCopies:
		return v1.Health_HEALTH_LOG_FULL
	case current && s.DiskStalled:
		return v1.Health_HEALTH_DISK_STALLED
	case s.own != nil && !s.own.Ready && !s.own.StandsBy():
		return v1.Health_HEALTH_WAITING
	case current && s.ClockSuspect:
		return v1.Health_HEALTH_CLOCK_SUSPECT
	case s.own == nil && s.accounts > 0 && s.closed == s.accounts:
		return v1.Health_HEALTH_STOPPED
	case s.silent || s.asked && s.own == nil:
		return v1.Health_HEALTH_SILENT
	case s.isFenced():
		return v1.Health_HEALTH_FENCED
	case s.MemoryFull:
		return v1.Health_HEALTH_MEMORY_FULL
	case s.leaderless && s.own == nil:
	case s.accounts > 0, s.vouchedFor, s.standby && s.own != nil, s.own != nil && len(s.own.Accounts) == 0: // A node with no paths has no stewards.
		if s.pathless {
			return v1.Health_HEALTH_NO_PATH
		}
		return v1.Health_HEALTH_OK
	case s.own != nil:
		return v1.Health_HEALTH_SILENT
	}
	return v1.Health_HEALTH_UNSPECIFIED
}

func describePowerLoss(diskTrusted bool) v1.PowerLoss {
	if diskTrusted {
		return v1.PowerLoss_POWER_LOSS_FREE
	}
	return v1.PowerLoss_POWER_LOSS_FENCES
}
