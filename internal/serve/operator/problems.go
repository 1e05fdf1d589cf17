package operator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
)

// findProblems turns a cluster's state into what an operator should do, most urgent first. The
// command line and the live page both show these sentences.
func findProblems(c *v1.GetClusterResponse, more ...edgeProblem) (problems []*v1.Problem) {
	dark := silent(c.Edges)
	for _, s := range c.Stewards {
		if s.Leader == "" {
			problem := leaderless(s, c, dark)
			problem.Remedy += noLeaderPage.see()
			problems = append(problems, problem)
		}
	}
	// A steward without a leader may hold quota for any edge.
	unsure := slices.ContainsFunc(c.Stewards, func(s *v1.Steward) bool { return s.Leader == "" })
	for _, kind := range slices.Concat(waitProblems(c), silentProblems(unsure), more, edgeProblems, []edgeProblem{overdueProblem(c)}, machineProblems) {
		var names []string
		var horizon, short time.Time
		for _, e := range c.Edges {
			// A standby's other faults cost callers nothing, and show as its edge's being unpaired.
			spared := e.StandbyOf != "" && len(e.AwaitedBackups) == 0 && e.Health != v1.Health_HEALTH_DRAINING
			if e.StewardMachine != kind.machines || spared || !kind.has(e) {
				continue
			}
			names = append(names, e.Id)
			if e.Horizon.AsTime().After(horizon) && e.QuotaKbps > 0 {
				horizon = e.Horizon.AsTime()
			}
			if e.ShortHorizon.AsTime().After(short) && e.ShortHorizon != nil && e.QuotaKbps > 0 {
				short = e.ShortHorizon.AsTime()
			}
		}
		if len(names) == 0 {
			continue
		}
		names = slices.Compact(names) // A draining node may be listed twice.
		problem := &v1.Problem{Text: kind.text + ": " + placement.SomeOf(names) + ". " + kind.cost, Remedy: kind.remedy(names) + kind.page.see(), Critical: kind.critical, AllNamed: slices.Concat(ifCutShort(names), kind.alsoNamed)}
		if kind.freezes && !horizon.IsZero() {
			problem.Text += " " + whenQuotaReturns(short, horizon)
		}
		problems = append(problems, problem)
	}
	problems = append(problems, linkProblems(c.Links)...)
	slices.SortStableFunc(problems, func(a, b *v1.Problem) int { return falseLast(a.Critical) - falseLast(b.Critical) })
	return problems
}

func whenQuotaReturns(short, last time.Time) string {
	if short.IsZero() {
		return "It returns by itself soon after " + last.Format(time.RFC3339) + "."
	}
	return "The slack and the room of short sessions return by themselves soon after " + short.Format(time.RFC3339) + ", and the rest after " + last.Format(time.RFC3339) + "."
}

// ifCutShort returns the names of which a problem's text has only some, or else nil.
func ifCutShort(names []string) []string {
	if placement.SomeOf(names) == strings.Join(names, ", ") {
		return nil
	}
	return names
}

// labelled tells a remedy's names from those of the edges that its problem is about.
func labelled(kind string, names []string) (all []string) {
	for _, name := range names {
		all = append(all, kind+" "+name)
	}
	return all
}

// falseLast is a key for sorting.
func falseLast(b bool) int {
	if b {
		return 0
	}
	return 1
}

// silent names the nodes that were asked and do not answer, with the steward machines first.
func silent(nodes []*v1.EdgeSummary) []string {
	var machines, edges []string
	for _, n := range nodes {
		switch {
		case n.Answers, n.Unasked, n.Health == v1.Health_HEALTH_OK, n.Health == v1.Health_HEALTH_FENCED, n.Health == v1.Health_HEALTH_MEMORY_FULL, n.Health == v1.Health_HEALTH_NO_PATH:
		case n.StandbyOf != "", n.Pair.GetLeader() == n.Id:
		case n.StewardMachine:
			machines = append(machines, n.Id)
		default:
			edges = append(edges, n.Id)
		}
	}
	return append(machines, edges...)
}

// unfound is about a steward whose search did not get to every node that may hold it.
func unfound(s *v1.Steward) *v1.Problem {
	p := &v1.Problem{
		Text:     fmt.Sprintf("No leader of steward %s was found, so its links are not shown. It may well have one, since %d of the nodes that can hold it were not asked in time.", s.Id, s.Unasked),
		Remedy:   "Look again, from a steward machine if there is one.",
		Critical: true,
	}
	if len(s.Dark) > 0 {
		p.Remedy = "Power up or reconnect the members that do not answer: " + placement.SomeOf(s.Dark) + ". " + p.Remedy
	}
	return p
}

// leaderless says what would give a steward its leader back.
func leaderless(s *v1.Steward, c *v1.GetClusterResponse, silent []string) *v1.Problem {
	if s.Unasked > 0 && len(s.Waiting) == 0 {
		return unfound(s)
	}
	p := &v1.Problem{Text: "Steward " + s.Id + " has no leader, so no quota moves on its links and they are not shown.", Critical: true}
	for _, part := range []struct {
		members []string
		state   string
	}{{s.Dark, "Members that do not answer"}, {s.Waiting, "Members that have rebooted or been moved, and wait for more of the others"}, {s.Lost, "Members that have lost their replica"}} {
		if len(part.members) > 0 {
			p.Text += " " + part.state + ": " + placement.SomeOf(part.members) + "."
		}
	}
	// A steward has too few members for those lists to be cut short.
	powerUp := func(nodes []string) string {
		p.AllNamed = ifCutShort(nodes)
		return placement.SomeOf(nodes)
	}
	missing := len(s.Voters)/2 + 1 - (len(s.Voters) - len(s.Dark) - len(s.Lost))
	refound := fmt.Sprintf("'headroom refound %s' starts it afresh. Run that only if most of its members are gone for good.", topology.ShellWord(s.Id))
	attest := fmt.Sprintf("'headroom attest %s' lets the waiting members go on. Run that only if their disks lost nothing and were not cloned.", attestTarget(c, topology.StewardPrefix, topology.ShellWord(s.Id)))
	const oldCopy = " Never attest an old copy: stop it, and start its original. If too many originals are lost for that"
	// The replica that named the members may itself have been replaced while it was down.
	// Even beside steward machines an edge may be a member, until they have taken over or once they are draining.
	others := slices.DeleteFunc(slices.Clone(silent), func(name string) bool { return slices.Contains(s.Voters, name) })
	unlessReplaced := func() string {
		if len(others) == 0 {
			return refound
		}
		return fmt.Sprintf("power up or reconnect %s, which may have replaced those members and be leading it. If it has no leader even then, or they are gone for good too, %s",
			powerUp(others), refound)
	}
	lastResort := func() string { return "make sure that their machines are off. Then " + unlessReplaced() }
	switch dark := placement.SomeOf(s.Dark); {
	case len(s.Voters) == 0 && len(others) == 0:
		p.Remedy = "No replica is left. " + refound
	case len(s.Voters) == 0:
		p.Text += " No node that answers holds a replica of it."
		p.Remedy = fmt.Sprintf("Power up or reconnect the nodes that may: %s. If their disks are lost, %s", powerUp(others), refound)
	case s.Forgetful && missing <= 0:
		p.Text += " Other nodes remember decisions that none of its replicas has, as when disks are restored from a snapshot or cloned."
		p.Remedy = refound
		if away := slices.Concat(s.Dark, others); len(away) > 0 {
			p.Remedy = fmt.Sprintf("Power up or reconnect %s, which may have them. If that does not help, %s", powerUp(away), refound)
		}
	case missing > len(s.Dark) && len(others) > 0:
		p.Remedy = fmt.Sprintf("Power up or reconnect %s, which may have replaced those members. If too few replicas are left even then, %s",
			powerUp(slices.Concat(others, s.Dark)), refound)
	case missing > len(s.Dark):
		p.Remedy = "Too few replicas are left. " + refound
	case missing > 0:
		p.Remedy = fmt.Sprintf("Power up at least %d of %s, or reconnect %s to them. If they run, see whether the log of %s says that they are on another release. "+
			"If their disks are lost, %s", missing, dark, c.SeenFrom, c.SeenFrom, unlessReplaced())
	case len(s.Waiting) > 0 && len(s.Dark) > 0:
		p.Remedy = fmt.Sprintf("Power up %s; one may be enough. Otherwise %s%s, and the members that do not answer are gone for good too (%s), %s", dark, attest, oldCopy, dark, lastResort())
	case len(s.Waiting) > 0:
		reach, otherwise := "check that they reach each other's peer ports.", lastResort()
		if (len(s.Lost) > 0 || len(s.Voters) == 1) && len(silent) > 0 {
			reach = fmt.Sprintf("power up or reconnect %s: with so few replicas left, they ask every node.", powerUp(silent)) // These include the others.
		}
		p.Remedy = "After a planned move, 'headroom attest all' finishes it. If they have only rebooted and this lasts, " + reach + " Otherwise " + attest + oldCopy + ", " + otherwise
	case len(s.Dark) > 0:
		p.Remedy = fmt.Sprintf("Power up %s. Enough others run for an election, so check their disks too, and that they reach each other's peer ports.", dark)
	default:
		p.Remedy = "Enough members run for an election. If this lasts, check their disks, and that they reach each other's peer ports."
	}
	return p
}

func fixed(remedy string) func([]string) string { return func([]string) string { return remedy } }

// target is what to type for a command that takes one edge, or many.
func target(names []string, many string) string {
	if len(names) == 1 {
		return topology.ShellWord(names[0])
	}
	return many
}

// attestTarget puts a prefix before a name that both a node and a steward have.
func attestTarget(c *v1.GetClusterResponse, prefix, name string) string {
	if slices.ContainsFunc(c.Stewards, func(s *v1.Steward) bool { return s.Id == name }) && slices.ContainsFunc(c.Edges, func(e *v1.EdgeSummary) bool { return e.Id == name }) {
		return prefix + name
	}
	return name
}

// edgeTarget is target for the commands that take a TARGET.
func edgeTarget(names []string, many string) string {
	if len(names) == 1 {
		return topology.TargetOf(names[0])
	}
	return many
}

func is(health v1.Health) func(*v1.EdgeSummary) bool {
	return func(e *v1.EdgeSummary) bool { return e.Health == health }
}

// edgeProblem is something that can be wrong with several edges at once.
type edgeProblem struct {
	has               func(*v1.EdgeSummary) bool
	text, cost        string
	remedy            func(names []string) string
	page              incidentPage
	alsoNamed         []string // The remedy has only some of these.
	critical, freezes bool
	machines          bool // It is about steward machines, and not edges.
}

// silentProblems tells the dark edges that freeze quota from those whose quota has returned or been freed.
func silentProblems(unsure bool) []edgeProblem {
	dark := func(e *v1.EdgeSummary) bool { return e.Health == v1.Health_HEALTH_SILENT && !e.Answers && !e.Unasked }
	holds := func(e *v1.EdgeSummary) bool { return unsure || e.QuotaKbps > 0 || e.Fenced || e.Awaited }
	return []edgeProblem{{
		has:  func(e *v1.EdgeSummary) bool { return dark(e) && holds(e) },
		text: "These edges are silent", cost: "Their quota is frozen.", critical: true, freezes: true, page: deadEdgePage,
		remedy: func(names []string) string {
			return fmt.Sprintf("Power up or reconnect them, or replace a lost disk or machine. If one stays down, you can free its quota with 'headroom fence end %s'. That ends its reservations, "+
				"so first make sure that its machine is off and that its traffic has stopped.", edgeTarget(names, "EDGE"))
		},
	}, {
		has:  func(e *v1.EdgeSummary) bool { return dark(e) && !holds(e) },
		text: "These edges are silent", cost: "No quota is held for them, and their callers cannot reserve.", critical: true, page: deadEdgePage,
		remedy: fixed("Power up or reconnect them, or remove them with 'headroom retire'."),
	}, {
		has:  func(e *v1.EdgeSummary) bool { return e.Health == v1.Health_HEALTH_SILENT && e.Unasked },
		text: "A steward does not hear from these edges, which were too many to ask", cost: "Their quota is frozen, but they may be running.", critical: true, freezes: true,
		remedy: fixed("'headroom status EDGE' asks one of them."),
	}}
}

const upgradeRemedy = "Install the same release on every node, and restart those that had another. The changelog has the steps."

var edgeProblems = []edgeProblem{{
	has:  (*v1.EdgeSummary).GetAwaited,
	text: "A refounded steward does not know what these edges hold", cost: "Their links grant nothing, and may be above a lowered capacity.", critical: true,
	remedy: fixed("Start those that are down. For those that are fenced or dead, run the 'headroom fence end' that is given for them. If you do nothing, the links grant again once max_ttl plus lease has passed since the refounding."),
}, {
	has: is(v1.Health_HEALTH_DISK_STALLED), text: "These edges' disks are not saving, or their logs are full", cost: "They admit nothing new.", critical: true, page: fullDiskPage,
	remedy: func(names []string) string {
		return fmt.Sprintf("'headroom status %s' says which. Free space, raise copy_size, or mend the disk. "+
			"To replace it, stop the edge cleanly first, and nothing is fenced.", target(names, "EDGE"))
	},
}, {
	has: is(v1.Health_HEALTH_LOG_FULL), text: "These edges' logs have reached copy_size", cost: "They admit nothing new.", critical: true, page: fullDiskPage,
	remedy: func(names []string) string {
		return fmt.Sprintf("Raise copy_size. 'headroom status %s' says how much it needs.", target(names, "EDGE"))
	},
}, {
	has: is(v1.Health_HEALTH_MEMORY_FULL), text: "These edges' memory is full", cost: "They admit nothing new.", critical: true,
	remedy: fixed("Give them more memory, or have their callers release some reservations."),
}, {
	has: is(v1.Health_HEALTH_OTHER_RELEASE), text: "These edges run a release that cannot talk to this one", critical: true, freezes: true,
	cost: "They may still admit from the quota that they hold, which is frozen.", remedy: fixed(upgradeRemedy),
}, {
	has: is(v1.Health_HEALTH_CLOCK_SUSPECT), text: "No peer confirms the clocks of these edges", cost: "They admit nothing.", critical: true,
	remedy: fixed("Mend their time synchronisation."),
}, {
	has:  func(e *v1.EdgeSummary) bool { return e.AloneUntil != nil },
	text: "These edges have rebooted, and go on alone without their home steward", cost: "They admit only from the quota that they held, and only until its lease ends.", critical: true,
	remedy: fixed("See that most members of that steward are running, and that these edges can reach them."), page: noLeaderPage,
}, {
	has: func(e *v1.EdgeSummary) bool {
		return e.Health == v1.Health_HEALTH_WAITING && len(e.AwaitedBackups) == 0 && e.AwaitedHome == "" && e.AloneUntil == nil
	},
	text: "These edges run, but are not ready", cost: "They reject on some or all paths.", critical: true,
	remedy: func(names []string) string {
		return fmt.Sprintf("'headroom status %s' says what it waits for.", target(names, "EDGE"))
	},
}, {
	has:  func(e *v1.EdgeSummary) bool { return e.Health == v1.Health_HEALTH_SILENT && e.Answers },
	text: "These edges run, but are out of touch with a steward", cost: "They admit only from the quota that they hold.", critical: true,
	remedy: fixed("Mend the network, or give the steward its leader back."),
}, lostPair, {
	has: is(v1.Health_HEALTH_STOPPED), text: "These edges have been stopped", cost: "Their reservations stand, and their slack has been offered back.",
	remedy: fixed("Start them, or remove them with 'headroom retire'."),
}, {
	has: isDraining(false), text: "These edges are draining", cost: "They admit nothing.",
	remedy: finishRemoval,
}, {
	has: isDraining(true), text: "These standbys are being removed", cost: "Keep each running until it is retired, since it may still lead its edge.",
	remedy: finishRemoval,
}}

func isDraining(standby bool) func(*v1.EdgeSummary) bool {
	return func(e *v1.EdgeSummary) bool {
		return e.Health == v1.Health_HEALTH_DRAINING && (e.StandbyOf != "") == standby
	}
}

var machineProblems = []edgeProblem{{
	has: is(v1.Health_HEALTH_SILENT), text: "These steward machines do not answer", machines: true, critical: true,
	cost:   "A steward goes on while most of its members run.",
	remedy: fixed("Power up or reconnect them, or replace them. No edge takes their place."),
}, {
	has: is(v1.Health_HEALTH_OTHER_RELEASE), text: "These steward machines run a release that cannot talk to this one", machines: true, critical: true,
	cost: "A steward goes on while most of its members run this one.", remedy: fixed(upgradeRemedy),
}, {
	has: is(v1.Health_HEALTH_DISK_STALLED), text: "These steward machines' disks are not saving", machines: true, critical: true,
	cost: "They commit nothing.", remedy: fixed("Free space or mend the disk."),
}, {
	has: func(e *v1.EdgeSummary) bool {
		return e.Health == v1.Health_HEALTH_WAITING || e.Health == v1.Health_HEALTH_CLOCK_SUSPECT
	},
	text: "These steward machines run, but are not ready", machines: true, cost: "They may not be able to lead.",
	remedy: func(names []string) string {
		return fmt.Sprintf("'headroom status %s' says why.", target(names, "MACHINE"))
	},
}, {
	has: is(v1.Health_HEALTH_DRAINING), text: "These steward machines are draining", machines: true, cost: "They hand over their replicas.",
	remedy: finishRemoval,
}}

func finishRemoval(names []string) string {
	return fmt.Sprintf("'headroom retire %s' finishes the removal.", target(names, "EDGE"))
}

// drainRemedy promises no end, because renewals can keep a link overfull for good.
const drainRemedy = "To make room, renewals of the least important class are refused for as much as is needed. Nothing ends before its expiry, and the most important of several classes is always renewed. 'headroom link LINK' shows which edges hold it."

func linkProblems(links []*v1.Link) (problems []*v1.Problem) {
	var down, over, limited, full []string
	for _, l := range links {
		if l.Down && !l.Out {
			down = append(down, l.Id)
		}
		switch {
		case l.Unknown: // The edges that its steward awaits are the problem.
		case l.ExcessKbps > 0:
			over = append(over, l.Id)
		case len(l.DrainingClasses) > 0:
			limited = append(limited, fmt.Sprintf("%s (%s)", l.Id, strings.Join(l.DrainingClasses, ", ")))
		case len(l.FullClasses) > 0:
			full = append(full, fmt.Sprintf("%s (%s)", l.Id, strings.Join(l.FullClasses, ", ")))
		}
	}
	if len(down) > 0 {
		problems = append(problems, &v1.Problem{
			Text:     "These links have been declared down: " + placement.SomeOf(down) + ". They admit and extend nothing, and what is still reserved on them is stranded.",
			Remedy:   fmt.Sprintf("Once the fibre is mended, run 'headroom link-up %s'.", target(down, "LINK")),
			Critical: true, AllNamed: ifCutShort(down),
		})
	}
	if len(over) > 0 {
		problems = append(problems, &v1.Problem{
			Text:   "These links hold more than their lowered capacity: " + placement.SomeOf(over) + ". They admit nothing new until they fit.",
			Remedy: drainRemedy + " Do not reduce the real link before then.", AllNamed: ifCutShort(over),
		})
	}
	if len(limited) > 0 {
		problems = append(problems, &v1.Problem{
			Text:   "These links hold more of a class than its lowered limit: " + placement.SomeOf(limited) + ". That class and later ones are rejected until it fits.",
			Remedy: drainRemedy, AllNamed: ifCutShort(limited),
		})
	}
	if len(full) > 0 {
		problems = append(problems, &v1.Problem{
			Text:   "These links have a class at its limit: " + placement.SomeOf(full) + ". That class and later ones may be rejected although the link has room.",
			Remedy: "Frozen quota counts towards the limit, so free any first. Otherwise raise the class's up_to, or add capacity.", AllNamed: ifCutShort(full),
		})
	}
	return problems
}
