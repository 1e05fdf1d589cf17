package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// unheardTimeout is short, because every look at a cluster with a dead edge waits for it.
const unheardTimeout = askTimeout / 2

// timeToAsk allows for a first connection to each of many nodes, since handshakes take turns.
func timeToAsk(nodes int) time.Duration {
	const each, most = 2 * time.Millisecond, 2 * askTimeout
	return min(unheardTimeout+time.Duration(max(nodes-maxParallel, 0))*each, most)
}

// standing is all that is known of one edge: its accounts taken together, and its own word if it was asked.
type standing struct {
	view.Condition
	quota                   unit.Kbps
	horizon                 unit.Time
	accounts, closed        int
	fenced, silent, awaited bool
	silentFor               time.Duration
	leaderless              bool // One of its stewards has no leader, so the others cannot tell whether it admits.

	asked bool
	own   *view.Edge // Set if the edge answered.

	fencesKnown, earlierFence bool // Only the edge can tell whether --keep-restored alone would leave a fence.
	unwitnessed               bool // It is in doubt, and is the only voter of some steward.
	unreadCopy, ordered       bool // It has a backup yet to read, and an order to end fences that is not carried out.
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
	return edges
}

func (s *standing) add(e view.Standing) {
	s.accounts++
	if e.Closed {
		s.closed++
	}
	s.quota += e.Quota
	s.horizon = max(s.horizon, e.Horizon)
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
func (s *standing) answers() bool { return s.own != nil || s.accounts > 0 && !s.silent && !s.asked }

// askUnheard asks the nodes that some steward does not hear from, to tell the dark from the stuck.
func (s *Service) askUnheard(ctx context.Context, p *plan.Plan, edges []standing) {
	var nodes, others []unit.NodeID
	for _, id := range p.Unretired() {
		if e := &edges[id]; e.accounts == 0 || e.silent {
			nodes = append(nodes, id)
		} else if e.leaderless {
			others = append(others, id)
		}
	}
	// Some steward hears from these, so they are known to run. The health of those that are not asked is shown as unknown.
	nodes = append(nodes, others[:min(len(others), maxParallel)]...)
	ctx, cancel := context.WithTimeout(ctx, timeToAsk(len(nodes)))
	defer cancel()
	var group sync.WaitGroup
	for _, id := range nodes {
		e := &edges[id]
		e.asked = true
		group.Go(func() {
			if r, err := s.ask(ctx, id, question{Topic: topicEdge}); err == nil {
				e.own = r.Edge
				e.Release, e.Rejects = r.Release, r.Edge.Rejects
				e.DiskStalled, e.DiskTrusted, e.ClockSuspect = r.Edge.DiskStalled, r.Edge.DiskTrusted, !r.Edge.Clock.Trusted
				if !p.Nodes[id].StewardMachine {
					e.hearDoubt(r.Edge)
				}
			}
		})
	}
	group.Wait()
}

// askDoubters asks some of the edges that are fenced or in doubt, and that askUnheard did not, about their fences.
func (s *Service) askDoubters(ctx context.Context, edges []standing) {
	ctx, cancel := context.WithTimeout(ctx, unheardTimeout)
	defer cancel()
	var group sync.WaitGroup
	asked := 0
	for id := range edges {
		e := &edges[id]
		if asked == maxParallel || e.asked || e.silent || !e.doubted() {
			continue
		}
		asked++
		group.Go(func() {
			if r, err := s.ask(ctx, unit.NodeID(id), question{Topic: topicEdge}); err == nil {
				e.hearDoubt(r.Edge)
			}
		})
	}
	group.Wait()
}

func (s *standing) hearDoubt(e *view.Edge) {
	s.InDoubt, s.fencesKnown = e.DoubtUntil > e.Clock.Now, !e.FencesUnheard
	s.unwitnessed = e.Unwitnessed
	s.unreadCopy, s.ordered = len(e.Unread) > 0, e.EndingFences && len(e.Fences) > 0
	s.earlierFence = slices.ContainsFunc(e.Fences, func(f view.Fence) bool { return f.Earlier })
}

// doubted reports whether the edge has a fence of any kind, or is in doubt without one.
func (s *standing) doubted() bool { return s.fenced || s.accounts > 0 && (s.awaited || s.InDoubt) }

func (s *standing) describe(p *plan.Plan, id unit.NodeID, now time.Time) *v1.EdgeSummary {
	n := &p.Nodes[id]
	out := &v1.EdgeSummary{
		Id: n.Name, Region: n.Region, Labels: describeLabels(n.Labels), Health: s.health(n), Version: s.Release,
		QuotaKbps: float64(s.quota), Fenced: s.fenced, Awaited: s.awaited, Horizon: timestamp(s.horizon), Rejects: describeRejects(s.Rejects),
		StewardMachine: n.StewardMachine,
	}
	if s.Release != "" && !n.StewardMachine { // Such a machine has no quota to fence.
		out.PowerLoss = describePowerLoss(s.DiskTrusted)
	}
	if s.own != nil {
		out.Answers, out.Waiting, out.AwaitedBackups = true, s.own.Waiting, awaitedBackups(p, id, s.own)
	}
	if s.silent && s.silentFor > 0 {
		out.LastHeard = timestamppb.New(now.Add(-s.silentFor))
	}
	return out
}

// awaitedBackups names the backups of a node that waits for one of them.
func awaitedBackups(p *plan.Plan, id unit.NodeID, e *view.Edge) []string {
	if e.Clock.Trusted && (e.Stage == recovery.Restoring.String() || e.Stage == recovery.Unvouched.String()) {
		return nodeNames(p, p.Nodes[id].Backups)
	}
	return nil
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
	case current && s.DiskStalled:
		return v1.Health_HEALTH_DISK_STALLED
	case s.own != nil && !s.own.Ready:
		return v1.Health_HEALTH_WAITING
	case current && s.ClockSuspect:
		return v1.Health_HEALTH_CLOCK_SUSPECT
	case s.own == nil && s.accounts > 0 && s.closed == s.accounts:
		return v1.Health_HEALTH_STOPPED
	case s.silent || s.asked && s.own == nil:
		return v1.Health_HEALTH_SILENT
	case s.doubted():
		return v1.Health_HEALTH_FENCED
	case s.leaderless && s.own == nil:
	case s.accounts > 0:
		return v1.Health_HEALTH_OK
	case s.own != nil && len(s.own.Accounts) == 0:
		return v1.Health_HEALTH_OK // It has no paths, and so no stewards.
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
