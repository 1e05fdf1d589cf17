package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/nodedir"
)

const (
	statusLinks = 10
	statusEdges = 20
)

const noLeaderAdvice = `A steward without a leader grants nothing, and its links are not shown. Bring back its members.
If most of them have lost their disks, or run from copies of them, see 'headroom refound --help'.`

var healthInWords = map[v1.Health]string{
	v1.Health_HEALTH_UNSPECIFIED: "unknown",
	v1.Health_HEALTH_OK:          "ok",
	v1.Health_HEALTH_SILENT:      "silent",
	v1.Health_HEALTH_FENCED:      "fenced",
	v1.Health_HEALTH_DRAINING:    "draining",
}

func newStatusCommand() *cobra.Command {
	var (
		to  target
		all bool
	)
	cmd := &cobra.Command{
		Use:   "status [EDGE]",
		Short: "Show the cluster's health and fullest links, or one edge's own view",
		Long: `Show the stewards, the edges (troubled ones first) and the fullest links.

Of a link's capacity, RESERVED is under reservations as edges last reported, SLACK is ready
at edges, POOL is held by none, and FROZEN is held by silent edges or fenced after a lost disk.

With EDGE, show what that edge holds of each link, and why it would reject a request there.`,
		Example: "  headroom status\n  headroom status edge-001",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return edgeStatus(cmd, &to, args[0])
			}
			return query(cmd, &to, v1.StatusServiceClient.GetCluster, &v1.GetClusterRequest{},
				func(w io.Writer, cluster *v1.GetClusterResponse) error { return printCluster(w, cluster, all) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(cmd, nodedir.ClientFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&all, "all", false, "list every edge and link")
	return cmd
}

func printCluster(w io.Writer, c *v1.GetClusterResponse, all bool) error {
	counts := map[v1.Health]int{}
	for _, e := range c.Edges {
		counts[e.Health]++
	}
	var healths []string
	for _, health := range slices.Sorted(maps.Keys(counts)) {
		healths = append(healths, fmt.Sprint(counts[health], " ", healthInWords[health]))
	}
	fmt.Fprintf(w, "Topology version %d, seen from %s.\n", c.PlanVersion, c.SeenFrom)
	fmt.Fprintf(w, "Edges: %s. Links: %d.\n", strings.Join(healths, ", "), c.LinkCount)
	fmt.Fprintf(w, "Rejects since edges started, as last reported: %s.\n\n", rejectsInWords(c.Rejects))

	stewards := newTable(w, "STEWARD", "LEADER", "MEMBERS")
	for _, s := range c.Stewards {
		members := strings.Join(s.Voters, ",")
		if len(s.Learners) > 0 {
			members += "; joining: " + strings.Join(s.Learners, ",")
		}
		stewards.row(s.Id, cmp.Or(s.Leader, "NONE IN REACH"), cmp.Or(members, "-"))
	}
	err := stewards.end()
	if slices.ContainsFunc(c.Stewards, func(s *v1.Steward) bool { return s.Leader == "" }) {
		fmt.Fprintln(w, "\n"+noLeaderAdvice)
	}
	fmt.Fprintln(w)

	edges, links := c.Edges, c.Links
	if !all {
		untroubled := func(e *v1.EdgeSummary) int {
			if e.Health == v1.Health_HEALTH_OK {
				return 1
			}
			return 0
		}
		slices.SortStableFunc(edges, func(a, b *v1.EdgeSummary) int { return untroubled(a) - untroubled(b) })
		edges, links = edges[:min(len(edges), statusEdges)], links[:min(len(links), statusLinks)]
	}
	err = errors.Join(err, printEdges(w, edges))
	fmt.Fprintln(w)
	err = errors.Join(err, printLinks(w, links))
	if len(edges) < len(c.Edges) || len(links) < len(c.Links) {
		fmt.Fprintf(w, "\nShowing %d of %d edges and the fullest %d of %d links; --all shows the rest.\n",
			len(edges), len(c.Edges), len(links), c.LinkCount)
	}
	return err
}

func printEdges(w io.Writer, edges []*v1.EdgeSummary) error {
	t := newTable(w, "EDGE", "REGION", "HEALTH", "REJECTS")
	for _, e := range edges {
		health := healthInWords[e.Health]
		if e.Health == v1.Health_HEALTH_SILENT && e.QuotaKbps > 0 {
			health += "; quota returns " + moment(e.Horizon)
		}
		t.row(e.Id, e.Region, health, rejectsInWords(e.Rejects))
	}
	return t.end()
}

func rejectsInWords(r *v1.Rejects) string {
	var parts []string
	for _, reason := range []struct {
		count float64
		name  string
	}{
		{r.GetLinkFull(), "link full"}, {r.GetQuotaOnItsWay(), "quota on its way"}, {r.GetCutOff(), "cut off"},
		{r.GetCatchingUp(), "catching up"}, {r.GetClockSuspect(), "clock suspect"},
	} {
		if reason.count > 0 {
			parts = append(parts, wholeNumber(reason.count)+" "+reason.name)
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
