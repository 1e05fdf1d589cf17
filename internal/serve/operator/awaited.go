package operator

import (
	"cmp"
	"fmt"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// This file advises on the edges that a start has left waiting or fenced.

// waitProblems are about the edges that answer nothing until other nodes do.
func waitProblems(c *v1.GetClusterResponse) []edgeProblem {
	var homes, backups, partners []string
	for _, e := range c.Edges {
		if awaitsPartner(e) {
			partners = append(partners, e.AwaitedBackups...)
		} else {
			backups = append(backups, e.AwaitedBackups...)
		}
		if e.AwaitedHome != "" {
			homes = append(homes, e.AwaitedHome)
		}
	}
	slices.Sort(homes)
	slices.Sort(backups)
	forHomes, homes := reachHomes(c, slices.Compact(homes))
	forBackups, backups := reachBackups(c, slices.Compact(backups))
	return []edgeProblem{{
		has:  func(e *v1.EdgeSummary) bool { return e.AwaitedHome != "" },
		text: "These edges have started, and wait for their home stewards", cost: "They admit and renew nothing meanwhile.", critical: true, page: noLeaderPage,
		remedy: fixed(forHomes + placement.SomeOf(homes) + "."), alsoNamed: labelled("steward", ifCutShort(homes)),
	}, {
		has:  func(e *v1.EdgeSummary) bool { return len(e.AwaitedBackups) > 0 && !awaitsPartner(e) },
		text: "These edges wait for their backups' copies of their logs", cost: "They admit and renew nothing meanwhile.", critical: true, page: backupPage,
		remedy: func(names []string) string {
			return fmt.Sprintf("%s%s. Otherwise give up each edge's copies, as with 'headroom attest %s'. Whatever only they have is lost, and the old quota is fenced.",
				forBackups, placement.SomeOf(backups), attestTarget(c, topology.EdgePrefix, edgeTarget(names[:1], ""))) // A wider target may vouch for members.
		},
		alsoNamed: labelled("backup", ifCutShort(backups)),
	}, {
		has:  awaitsPartner,
		text: "These halves of pairs wait for their other halves, which may have confirmed more", cost: "They admit and renew nothing meanwhile.", critical: true, page: lostStandbyPage,
		remedy: func(names []string) string {
			return fmt.Sprintf("Power up or reconnect %s. Otherwise 'headroom attest %s' goes on without what only the other half has, and the old quota is fenced.",
				placement.SomeOf(partners), attestTarget(c, topology.EdgePrefix, edgeTarget(names[:1], "")))
		},
		alsoNamed: labelled("backup", ifCutShort(partners)),
	}}
}

func awaitsPartner(e *v1.EdgeSummary) bool {
	return slices.Contains(e.AwaitedBackups, cmp.Or(e.StandbyOf, e.Pair.GetStandby()))
}

// reachHomes returns the start of a sentence, and the stewards with which it ends.
func reachHomes(c *v1.GetClusterResponse, homes []string) (string, []string) {
	isLed := func(name string) bool {
		return slices.ContainsFunc(c.Stewards, func(s *v1.Steward) bool { return s.Id == name && s.Leader != "" })
	}
	if unled := slices.DeleteFunc(slices.Clone(homes), isLed); len(unled) > 0 {
		return "They go on by themselves once these stewards have leaders: ", unled
	}
	return "If this lasts, mend the network between them and the members of ", homes
}

// reachBackups advises powering up only the backups that were asked and do not answer.
func reachBackups(c *v1.GetClusterResponse, backups []string) (string, []string) {
	if dark := slices.DeleteFunc(silent(c.Edges), func(name string) bool { return !slices.Contains(backups, name) }); len(dark) > 0 {
		return "Power up or reconnect ", dark
	}
	return "See that these backups run, reach them, and can read their disks: ", backups
}

// fenceProblems are about the running edges that have a fence. They need more than an edge's summary has.
func fenceProblems(p *plan.Plan, edges []standing, summaries []*v1.EdgeSummary) []edgeProblem {
	named := map[string]*standing{}
	for _, id := range p.Unretired() {
		named[p.Nodes[id].Name] = &edges[id]
	}
	needsOrder := func(e *v1.EdgeSummary) bool {
		fenced := e.Fenced || e.Awaited && (named[e.Id].InDoubt || named[e.Id].unvouched) || named[e.Id].unwitnessed
		runs := e.Answers || e.LastHeard == nil && e.Health != v1.Health_HEALTH_SILENT
		return fenced && runs && !named[e.Id].ordered
	}
	// One command serves every kind of fenced edge, and those whose start is about to meet a refounding's fence.
	var names []string
	for _, e := range summaries {
		if needsOrder(e) || e.Awaited && e.Health == v1.Health_HEALTH_WAITING {
			names = append(names, e.Id)
		}
	}
	// --keep-restored keeps the command away from the dead edges of a wide target.
	remedy := func([]string) string {
		command := edgeTarget(names, topology.AllEdges+" --keep-restored --every-fence")
		return "'headroom fence end " + command + "' gives the quota back, and stops no traffic. First make sure that the machine that ran the edge before has been " +
			"powered off or rebooted since, and that all of its traffic matches a reservation that the edge lists. After a mere power loss that is so."
	}
	return []edgeProblem{{
		has:  func(e *v1.EdgeSummary) bool { return needsOrder(e) && e.AdmitsNothing },
		text: "These edges admit nothing new, because their old quota is fenced", critical: true, remedy: remedy, page: fencedEdgePage,
		cost: "Reservations that their new quota does not cover are not renewed." + costOfBeingAlone(p, edges),
	}, {
		has:  func(e *v1.EdgeSummary) bool { return needsOrder(e) && !e.AdmitsNothing && named[e.Id].unvouched },
		text: "These edges reached no backup after a refounding, so other machines may have replaced them", critical: true, remedy: remedy, page: fencedEdgePage,
		cost: "They renew what they hold, but their old quota is fenced.",
	}, {
		has:  func(e *v1.EdgeSummary) bool { return needsOrder(e) && !e.AdmitsNothing && !named[e.Id].unvouched },
		text: "These edges started without proof that their disks are current", critical: true, remedy: remedy, page: fencedEdgePage,
		cost: "Their old quota is fenced, so they admit and renew only where a link has room beside it.",
	}, {
		has:  func(e *v1.EdgeSummary) bool { return named[e.Id].ordered },
		text: "These edges have an order to end their fences that is not carried out", critical: true,
		cost:   "Either a steward has no leader, or it was refounded and its edges' reservations add up to more than a link's capacity.",
		remedy: fixed("Give it a leader if it has none, and repeat the command. Otherwise 'headroom link LINK' shows the excess: release that much, or raise the capacity."),
	}}
}
