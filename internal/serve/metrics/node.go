package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/serve/operator"
)

var reasonNames = [call.Reasons]string{
	call.LinkFull: "link_full", call.QuotaOnItsWay: "quota_on_its_way", call.CutOff: "cut_off",
	call.CatchingUp: "catching_up", call.ClockSuspect: "clock_suspect", call.LinkDown: "link_down", call.Kept: "kept",
	call.OverLimit: "over_limit",
}

var (
	info           = gauge("edge_info", "Always 1; names this edge and its release.", "edge", "region", "version")
	features       = gauge("feature_version", "The feature version in force at this node.")
	diskTrusted    = gauge("disk_trusted", "1 if a start after a power loss would believe the disk, and so fence nothing.")
	keepsMark      = gauge("keeps_mark", "1 if a start after a crash of the process would go on at once.")
	stranded       = gauge("reservations_stranded", "Live reservations that lie on a link that is down, or off their path.")
	strandedRate   = gauge("stranded_kbps", "The bandwidth of the stranded reservations.")
	planVersion    = gauge("plan_version", "Version of the topology that this node follows.")
	ready          = gauge("ready", "1 once the edge has checked in with all of its stewards, and while it stands by for the other half of its pair.")
	diskStalled    = gauge("disk_stalled", "1 while the edge's disk is not saving, or its log has filled the disk.")
	logFull        = gauge("log_full", "1 while the edge's log needs more than copy_size, so that it takes no new reservation.")
	copySizeNeeded = gauge("copy_size_needed_bytes", "The copy_size that the edge's log needs.")
	clockTrusted   = gauge("clock_trusted", "1 while the clock agrees with the peers'.")
	clockSuspect   = gauge("clock_suspect", "1 while the peers dispute the clock, or it has jumped and none has confirmed that. It is 0 on a node that has only not heard the time.")
	overdueRate    = gauge("overdue_kbps", "Bandwidth that reservations keep past their expiries, because no stopwatch measured a downtime.")
	clockDrift     = gauge("clock_drift_ratio", "How much this node's oscillator gains in a second, in seconds. Absent until measured.")
	clockOffset    = gauge("clock_offset_seconds", "The peers' time less this node's.")
	reservations   = gauge("reservations", "Live reservations.")
	restored       = gauge("reservations_restored", "Live reservations that read as unconfirmed, since the edge's quota is not known to cover them.")
	overdrawn      = gauge("links_overdrawn", "Links on which restored reservations wait for quota, of the link or of a class's limit.")
	fencedPaths    = gauge("paths_fenced", "Paths that admit nothing until the edge's fence ends.")
	admitsNothing  = gauge("admits_nothing", "1 while the edge can admit nothing new on any path, for this cause.", "cause")
	admits         = counter("admits_total", "Requests admitted.")
	rejects        = counter("rejects_total", "Requests rejected.", "reason")
	lapsed         = counter("reservations_lapsed_total", "Reservations that expired, or were released, after their last renewal was refused.")
	hintsStanding  = gauge("hints", "Hints that await their request.")
	hintsEnded     = counter("hints_ended_total", "Hints that were followed by their request, lapsed without one, or were ignored.", "outcome")
	admitted       = counter("admitted_kbps_total", "Sum of the rates admitted.")
	moved          = counter("quota_moved_kbps_total", "Sum of the quota received and returned.")
	backups        = gauge("backups", "Nodes that should keep a copy of this edge's log.")
	backupsOK      = gauge("backups_caught_up", "Those among them that are up to date.")

	cutOff  = gauge("account_cut_off", "1 while the steward does not answer this edge.", "steward")
	fenced  = gauge("account_fenced", "1 while the steward holds a fence for this edge.", "steward")
	runway  = gauge("account_lease_seconds", "Time left in which this edge may grant max_ttl without hearing from the steward.", "steward")
	leading = gauge("steward_leading", "1 if this node's replica leads the steward.", "steward")

	voters       = gauge("steward_voters", "Voting members. From the leader only.", "steward")
	silentEdges  = gauge("steward_silent_edges", "Edges that do not answer. From the leader only.", "steward")
	linkCapacity = gauge("link_capacity_kbps", "Capacity in the topology. From the steward's leader only.", "link")
	linkState    = gauge("link_kbps", "Capacity that is reserved, slack, pool or frozen. From the steward's leader only.", "link", "state")
	linkExcess   = gauge("link_excess_kbps", "Held above a lowered capacity. From the steward's leader only.", "link")
	linkRefused  = gauge("link_refused_kbps", "Sum of the rates refused in the minute before each edge last reported, with each id counted once. From the steward's leader only.", "link")
	classLimit   = gauge("link_class_limit_kbps", "What a class and all later ones may hold of a link. From the steward's leader only.", "link", "class")
	classState   = gauge("link_class_kbps", "The part of that limit which is reserved or frozen. From the steward's leader only.", "link", "class", "state")
	linkDown     = gauge("link_down", "1 while the link is declared cut. From the steward's leader only.", "link")
)

// nodeCollector reads the node's views. Which families it has depends on what the node leads,
// so it describes none in advance.
type nodeCollector struct {
	node     operator.Node
	refusals *refusals
}

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (n nodeCollector) Collect(out chan<- prometheus.Metric) {
	var (
		p      *plan.Plan
		edge   view.Edge
		hosted []unit.StewardID
	)
	n.node.Do(func(c operator.Core) { p, edge, hosted = c.Plan(), c.Edge(), c.Hosted() })
	collectEdge(out, p, &edge)
	n.refusals.collectCounts(out)
	// One turn for each steward, so that requests get in between.
	for _, id := range hosted {
		var books view.Steward
		var ok bool
		n.node.Do(func(c operator.Core) { books, ok = c.Steward(id, false) })
		if ok {
			collectSteward(out, p, &books)
		}
	}
}

func collectEdge(out chan<- prometheus.Metric, p *plan.Plan, e *view.Edge) {
	emit(out, info, 1, p.Nodes[e.Node].Name, p.Nodes[e.Node].Region, view.Release)
	emit(out, features, int(p.FeatureVersion()))
	emit(out, diskTrusted, bit(e.DiskTrusted))
	emit(out, keepsMark, bit(e.BootMark))
	emit(out, stranded, e.Stranded)
	emit(out, strandedRate, e.StrandedRate)
	emit(out, planVersion, p.Version)
	emit(out, ready, bit(e.Ready || e.StandsBy()))
	emit(out, diskStalled, bit(operator.DiskFails(e)))
	emit(out, logFull, bit(e.OutgrowsCopies))
	emit(out, copySizeNeeded, e.CopySizeNeeded)
	emit(out, clockTrusted, bit(e.Clock.Trusted))
	emit(out, clockSuspect, bit(e.ClockSuspect()))
	emit(out, overdueRate, e.Overdue.Rate)
	emit(out, clockOffset, e.Clock.Offset.Seconds())
	if e.Clock.Measured {
		emit(out, clockDrift, float64(e.Clock.GainPPM)/1e6)
	}
	emit(out, reservations, e.Live)
	emit(out, restored, e.Unconfirmed)
	emit(out, overdrawn, e.Overdrawn)
	emit(out, fencedPaths, e.FencedPaths)
	if !p.Nodes[e.Node].StewardMachine {
		for _, cause := range operator.Hindrances {
			emit(out, admitsNothing, bit(operator.HindranceOf(e) == cause), string(cause))
		}
	}
	collectPair(out, p, e)
	emit(out, admits, e.Admits)
	for reason := call.LinkFull; reason < call.Reasons; reason++ {
		emit(out, rejects, e.Rejects[reason], reasonNames[reason])
	}
	emit(out, lapsed, e.Lapsed)
	emit(out, hintsStanding, e.Hints.Standing)
	emit(out, hintsEnded, e.Hints.Followed, "followed")
	emit(out, hintsEnded, e.Hints.Lapsed, "lapsed")
	emit(out, hintsEnded, e.Hints.Ignored, "ignored")
	emit(out, admitted, e.Admitted)
	emit(out, moved, e.Moved)
	collectTenants(out, p, e.Tenants)
	collectRefills(out, &e.Refills)
	caughtUp := 0
	for _, b := range e.Backups {
		caughtUp += bit(b.CaughtUp)
	}
	emit(out, backups, len(e.Backups))
	emit(out, backupsOK, caughtUp)
	for _, a := range e.Accounts {
		steward := p.Stewards[a.Steward].Name
		emit(out, cutOff, bit(a.CutOff), steward)
		emit(out, fenced, bit(a.Fenced), steward)
		if a.CheckedIn {
			emit(out, runway, (a.Horizon.Sub(e.Clock.Now) - p.MaxTTL).Seconds(), steward)
		}
	}
}

func collectSteward(out chan<- prometheus.Metric, p *plan.Plan, s *view.Steward) {
	steward := p.Stewards[s.Steward].Name
	emit(out, leading, bit(s.Leading), steward)
	if !s.Leading {
		return
	}
	silent := 0
	for _, e := range operator.OpenAccounts(p, s) {
		silent += bit(e.Silent)
	}
	emit(out, voters, len(s.Voters), steward)
	emit(out, silentEdges, silent, steward)
	for _, l := range operator.DescribeLinks(p, s) {
		emit(out, linkRefused, l.RefusedKbps, l.Id)
		emit(out, linkDown, bit(l.Down), l.Id)
		emit(out, linkCapacity, l.CapacityKbps, l.Id)
		emit(out, linkState, l.ReservedKbps, l.Id, "reserved")
		emit(out, linkState, l.SlackKbps, l.Id, "slack")
		emit(out, linkState, l.PoolKbps, l.Id, "pool")
		emit(out, linkState, l.FrozenKbps, l.Id, "frozen")
		emit(out, linkExcess, l.ExcessKbps, l.Id)
	}
	for _, c := range operator.DescribeClasses(p, s) {
		link := p.Links[c.Link].Name
		emit(out, classLimit, c.Limit, link, c.Class)
		emit(out, classState, c.Reserved, link, c.Class, "reserved")
		emit(out, classState, c.Frozen, link, c.Class, "frozen")
	}
}
