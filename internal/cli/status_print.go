package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
)

func printProblem(w io.Writer, p *v1.Problem, all bool) {
	heading := "Note"
	if p.Critical {
		heading = "CRITICAL"
	}
	fmt.Fprintf(w, "%s: %s\n  %s\n", heading, p.Text, p.Remedy)
	switch {
	case len(p.AllNamed) == 0:
	case all:
		fmt.Fprintf(w, "  All of them: %s.\n", strings.Join(p.AllNamed, ", "))
	default:
		fmt.Fprintln(w, "  --all shows every name.")
	}
	fmt.Fprintln(w)
}

// printCutOff leaves out the tables, which would show a healthy cluster as dead.
func printCutOff(w io.Writer, c *v1.GetClusterResponse, all bool) error {
	printProblem(w, c.Problems[0], all)
	t := newTable(w, "NOT IN ITS REACH", "API")
	for i, n := range c.Unreached {
		if all || i < statusLinks {
			t.row(n.Id, n.Url)
		}
	}
	return t.end()
}

// healthOf keeps the word "silent" for a node that does not answer at all.
func healthOf(n *v1.EdgeSummary) string {
	if n.Health == v1.Health_HEALTH_SILENT && n.Answers {
		return "out of touch"
	}
	if n.Health == v1.Health_HEALTH_FENCED && n.AdmitsNothing {
		return "fenced and admitting nothing"
	}
	return healthInWords[n.Health]
}

func healthsInWords(nodes []*v1.EdgeSummary) string {
	healths := map[string]int{}
	for _, n := range nodes {
		healths[healthOf(n)]++
	}
	return tally(healths, func(health string) string { return health })
}

func printCluster(w io.Writer, c *v1.GetClusterResponse, all bool) error {
	fmt.Fprintf(w, "Topology version %d, seen from %s.\n", c.PlanVersion, c.SeenFrom)
	if c.CutOff {
		return printCutOff(w, c, all)
	}
	var edges, machines, standbys []*v1.EdgeSummary
	releases, costs := map[string]int{}, map[v1.PowerLoss]int{}
	for _, e := range c.Edges {
		releases[e.Version]++
		switch {
		case e.StewardMachine:
			machines = append(machines, e)
		case e.StandbyOf != "":
			standbys = append(standbys, e)
		default:
			edges = append(edges, e)
			costs[e.PowerLoss]++
		}
	}
	fmt.Fprintf(w, "Edges: %s. Links: %d.\n", healthsInWords(edges), c.LinkCount)
	if len(machines) > 0 {
		fmt.Fprintf(w, "Steward machines: %s.\n", healthsInWords(machines))
	}
	if len(standbys) > 0 {
		fmt.Fprintf(w, "Standbys: %s.\n", healthsInWords(standbys))
	}
	printTotals(w, c)
	fmt.Fprintf(w, "Versions: %s. Feature version %d.\n", tally(releases, releaseInWords), c.FeatureVersion)
	if fencing := costs[v1.PowerLoss_POWER_LOSS_FENCES]; fencing > 0 {
		count := wholeNumber(float64(fencing))
		if costs[v1.PowerLoss_POWER_LOSS_UNSPECIFIED] > 0 {
			count = "at least " + count
		}
		fmt.Fprintf(w, "A power loss would fence the quota of %s of the edges for up to %s, or until 'headroom fence end'.\n",
			count, topology.FormatDuration(c.LongestFreeze.AsDuration()))
	}
	fmt.Fprintf(w, "Rejects since edges started, as last reported: %s.\n", rejectsInWords(c.Rejects))
	if len(c.Problems) == 0 {
		fmt.Fprintln(w, "No problems were found.")
	}
	fmt.Fprintln(w)

	var hidden []string
	// show returns how many of n things to print, and notes the rest.
	show := func(n, limit int, things string) int {
		if all || n <= limit {
			return n
		}
		hidden = append(hidden, fmt.Sprintf("%d of %d %s", limit, n, things))
		return limit
	}
	for _, p := range c.Problems[:show(len(c.Problems), statusProblems, "problems")] {
		printProblem(w, p, all)
	}
	if !all {
		troubledFirst(c.Stewards, func(s *v1.Steward) bool { return s.Leader == "" })
		troubledFirst(edges, isTroubled)
		troubledFirst(machines, isTroubled)
	}
	var err error
	if len(c.Outages) > 0 {
		err = printOutages(w, c.Outages[:show(len(c.Outages), statusLinks, "outages")])
		fmt.Fprintln(w)
	}
	err = errors.Join(err, printStewards(w, c.Stewards[:show(len(c.Stewards), statusStewards, "stewards")]))
	fmt.Fprintln(w)
	if len(machines) > 0 {
		err = errors.Join(err, printMachines(w, machines[:show(len(machines), statusEdges, "steward machines")], c.Stewards))
		fmt.Fprintln(w)
	}
	err = errors.Join(err, printEdges(w, edges[:show(len(edges), statusEdges, "edges")], len(releases) > 1))
	fmt.Fprintln(w)
	err = errors.Join(err, printLinks(w, c.Links[:show(int(c.MatchingLinks), statusLinks, "links")]))
	if len(c.MostRefused) > 0 {
		fmt.Fprintln(w)
		err = errors.Join(err, printRefusing(w, c.MostRefused[:show(len(c.MostRefused), statusLinks, "refusing links")]))
		if slices.ContainsFunc(edges, func(e *v1.EdgeSummary) bool { return e.Health == v1.Health_HEALTH_SILENT }) {
			fmt.Fprintln(w, "This leaves out what the edges that are silent or out of touch refuse.")
		}
	}
	if len(hidden) > 0 {
		fmt.Fprintf(w, "\nShowing %s; --all shows the rest.\n", strings.Join(hidden, ", "))
	}
	return err
}

// printTotals says how much is frozen or stranded, and for how many links or edges that is not known.
func printTotals(w io.Writer, c *v1.GetClusterResponse) {
	line := func(heading string, some bool, amount string, unknown int, of string) {
		var parts []string
		if some {
			parts = append(parts, amount)
		}
		if unknown > 0 {
			parts = append(parts, fmt.Sprintf("unknown for %d of the %s", unknown, of))
		}
		if parts != nil {
			fmt.Fprintf(w, "%s: %s.\n", heading, strings.Join(parts, "; "))
		}
	}
	line("Frozen", c.FrozenLinks > 0, fmt.Sprintf("%s, on %d of the links", roundedRate(c.FrozenKbps), c.FrozenLinks), int(c.LinkCount)-int(c.MatchingLinks), "links")
	s := c.GetStranded()
	stranded := wholeNumber(s.GetReservations()) + " of the reservations"
	if !slices.ContainsFunc(c.Edges, func(e *v1.EdgeSummary) bool { return e.Stranded > 0 && e.StrandedKbps == 0 }) { // An edge of 0.8.0 gives only the count.
		stranded += ", with " + roundedRate(s.GetKbps())
	}
	line("Stranded", s.GetReservations() > 0, stranded, int(s.GetUnknownEdges()), "edges")
}

func releaseInWords(release string) string {
	if release == "" {
		return "not reported yet"
	}
	return "on " + printable(release)
}

// tally writes counts as in "5 ok, 1 silent".
func tally[K cmp.Ordered](counts map[K]int, words func(K) string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[key], " ", words(key)))
	}
	return strings.Join(parts, ", ")
}

func isTroubled(e *v1.EdgeSummary) bool { return e.Health != v1.Health_HEALTH_OK || e.Stranded > 0 }

func troubledFirst[T any](list []T, troubled func(T) bool) {
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(list, func(a, b T) int { return rank[troubled(a)] - rank[troubled(b)] })
}

func printStewards(w io.Writer, stewards []*v1.Steward) error {
	t := newTable(w, "STEWARD", "LEADER", "MEMBERS")
	for _, s := range stewards {
		members := strings.Join(s.Voters, ",")
		for _, part := range []struct {
			state string
			names []string
		}{{"joining", s.Learners}, {"dark", s.Dark}, {"waiting", s.Waiting}, {"lost", s.Lost}} {
			if len(part.names) > 0 {
				members += "; " + part.state + ": " + strings.Join(part.names, ",")
			}
		}
		t.row(s.Id, cmp.Or(s.Leader, "NONE IN REACH"), cmp.Or(members, "-"))
	}
	return t.end()
}

func printMachines(w io.Writer, machines []*v1.EdgeSummary, stewards []*v1.Steward) error {
	leads, members := map[string]int{}, map[string]int{}
	for _, s := range stewards {
		leads[s.Leader]++
		for _, name := range s.Voters {
			members[name]++
		}
	}
	t := newTable(w, "STEWARD MACHINE", "REGION", "HEALTH", "LEADS", "MEMBER OF", "RELEASE")
	for _, m := range machines {
		t.row(m.Id, m.Region, healthOf(m), fmt.Sprint(leads[m.Id]), fmt.Sprint(members[m.Id]), cmp.Or(m.Version, "unknown"))
	}
	return t.end()
}

var powerLossInWords = map[v1.PowerLoss]string{
	v1.PowerLoss_POWER_LOSS_UNSPECIFIED: "unknown",
	v1.PowerLoss_POWER_LOSS_FREE:        "costs nothing",
	v1.PowerLoss_POWER_LOSS_FENCES:      "fences its quota",
}

// printEdges leaves out the releases unless they differ.
func printEdges(w io.Writer, edges []*v1.EdgeSummary, releases bool) error {
	columns := func(release string, others ...string) []string {
		if releases {
			return slices.Insert(others, 3, release)
		}
		return others
	}
	t := newTable(w, columns("RELEASE", "EDGE", "REGION", "HEALTH", "POWER LOSS", "REJECTS")...)
	for _, e := range edges {
		health := healthOf(e) + pairInWords(e.Pair)
		if e.Health == v1.Health_HEALTH_SILENT && e.QuotaKbps > 0 {
			health += "; " + quotaReturns(e)
		}
		if e.Stranded > 0 {
			health += fmt.Sprintf("; %d stranded", e.Stranded)
		}
		rejects := "unknown"
		if e.Version != "" {
			rejects = rejectsInWords(e.Rejects)
		}
		powerLoss := powerLossInWords[e.PowerLoss]
		if e.PowerLoss == v1.PowerLoss_POWER_LOSS_FENCES && e.Pair.GetPaired() {
			powerLoss = "of both halves " + powerLoss
		}
		t.row(columns(cmp.Or(e.Version, "unknown"), e.Id, e.Region, health, powerLoss, rejects)...)
	}
	return t.end()
}

func printRefusing(w io.Writer, links []*v1.Link) error {
	t := newTable(w, "REFUSES MOST", "IN THE LAST REPORTED MINUTE", "CAPACITY", "RESERVED")
	for _, l := range links {
		t.row(l.Id, roundedRate(l.RefusedKbps), capacityInWords(l), partOf(l, l.ReservedKbps))
	}
	return t.end()
}

// labelsInWords ends with a line break, unless it is empty.
func labelsInWords(labels map[string]string) string {
	if len(labels) == 0 {
		return ""
	}
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		parts = append(parts, printable(key)+"="+printable(labels[key]))
	}
	return "Labels: " + strings.Join(parts, ", ") + "\n"
}

func rejectsInWords(r *v1.Rejects) string {
	var parts []string
	for _, reason := range []struct {
		count float64
		name  string
	}{
		{r.GetLinkFull(), "link full"}, {r.GetQuotaOnItsWay(), "quota on its way"}, {r.GetCutOff(), "cut off"},
		{r.GetCatchingUp(), "catching up"}, {r.GetClockSuspect(), "clock suspect"}, {r.GetLinkDown(), "link down"}, {r.GetKept(), "room kept"},
		{r.GetOverLimit(), "over limit"},
	} {
		if reason.count > 0 {
			parts = append(parts, wholeNumber(reason.count)+" "+reason.name)
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func quotaReturns(e *v1.EdgeSummary) string {
	if e.ShortHorizon == nil {
		return "quota returns " + moment(e.Horizon)
	}
	return "slack and short sessions return " + moment(e.ShortHorizon) + ", the rest " + moment(e.Horizon)
}
