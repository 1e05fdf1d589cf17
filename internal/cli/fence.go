package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/serve/operator"
)

// silencePatience outlasts the time that a steward may take to notice that an edge is gone.
const silencePatience = 30 * time.Second

const (
	runningStatement = `Each fence marked "ends" becomes its edge's quota again, and no reservation is dropped.
After a mere power loss, that is safe. After a lost, old or copied disk, do this first:
  1. Make sure that the machine that ran the edge before has been powered off or rebooted since.
  2. Run 'headroom list --edge EDGE'. Stop any traffic that is missing from the list, or that differs
     from it in rate, expiry, group or links.
The list may lack whatever happened after the end of the restored log. An edge that was cut off may have gone on
admitting long after it was last heard, and on a trusted disk even after a reboot, until its lease ended.
You attest that the earlier machine has been powered off or rebooted since, and that no traffic flows, or will,
under a reservation that the edge does not list, or with a higher rate, a later expiry, another group or other links.
`
	refoundingStatement = `A fence named "refounding" covers everything that the edge admitted before a steward was refounded, so check all of that.
`
	neverAgainStatement = `You also attest that no disk that held this quota will ever start again, except one that its edge now runs from.
`
	deadStatement = `The quota of each edge that does not answer is freed, and its reservations end. You attest that:
  - every machine that has run it is off;
  - no traffic flows, or will, under any reservation that it admitted.
To leave those edges alone, give --keep-restored.
`
)

func statementFor(found []frozen, neverAgain bool) (statement string) {
	if slices.ContainsFunc(found, func(f frozen) bool { return f.running != nil }) {
		statement += runningStatement
	}
	isRefounding := func(f *v1.Fence) bool { return f.Name == operator.RefoundingFence }
	if slices.ContainsFunc(found, func(f frozen) bool { return slices.ContainsFunc(f.running.GetFences(), isRefounding) }) {
		statement += refoundingStatement
	}
	if slices.ContainsFunc(found, func(f frozen) bool { return f.dead != nil }) {
		statement += deadStatement
	}
	if neverAgain {
		statement += neverAgainStatement
	}
	return statement + "If any of this is untrue, links can be overbooked."
}

func newFenceCommand() *cobra.Command {
	var (
		to     target
		choice operator.FenceChoice
		yes    bool
	)
	end := &cobra.Command{
		Use:   "end TARGET",
		Short: "Give fenced edges their quota back, or free that of dead ones",
		Long: `Make frozen quota usable now, instead of waiting for it to return. TARGET is an edge, region:NAME or all.

An edge's quota is the share of each link that it may give out. It is frozen in two cases:

  The edge has restarted after a lost disk, or a power loss on a disk that is not trusted. It may have
  forgotten reservations, so its old quota is "fenced". This command gives the quota back to the edge,
  which keeps every reservation that it lists.

  The edge does not answer. This command frees its quota, and ENDS ALL OF ITS RESERVATIONS.
  Give --keep-restored to leave such edges alone.

If traffic still flows under a reservation that is forgotten or ended, links can be overbooked. Headroom
cannot check that, so it shows what it knows, and asks you to confirm by typing the target.

Each such restart leaves a fence of its own. With --keep-restored only the latest is ended, because an
earlier one may cover reservations that were lost with a disk. --fence or --every-fence ends those too.

A machine with a trusted disk can boot while it is cut off, and admit until its lease is over. Until then
the command is refused, unless you promise with --never-again that the old disk will never start again.

The steps are in docs/operating/incidents/fenced-edge.md and docs/operating/incidents/dead-edge.md.`,
		Example: "  headroom fence end edge-003\n  headroom fence end region:north --keep-restored",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.endFences(args[0], choice, yes) })
		},
	}
	end.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(end, nodedir.AdminFile, anyEdgeUsage)
	end.Flags().BoolVar(&choice.KeepRestored, "keep-restored", false, "end no reservation: leave dead edges alone, and the fences of earlier starts")
	end.Flags().BoolVar(&choice.Every, "every-fence", false, "with --keep-restored, end the fences of earlier starts too")
	end.Flags().StringSliceVar(&choice.Named, "fence", nil, "end only the fence with this `name`, and leave dead edges alone; may be repeated")
	end.Flags().BoolVar(&choice.NeverAgain, "never-again", false, "attest that the old disks will never start again, and do not wait for their leases")
	end.MarkFlagsMutuallyExclusive("fence", "every-fence")
	end.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return commandGroup("fence", "Free frozen quota early", end)
}

// frozen is one edge for which quota is frozen. It either runs behind a fence or is dead.
type frozen struct {
	name    string
	running *v1.GetEdgeResponse
	order   *v1.EndFencesRequest // Set for an edge that runs.
	dead    *v1.EdgeSummary
	forfeit *v1.ForfeitRequest      // Set for one that is dead.
	record  *operator.ForfeitRecord // The answer to that fills it in.
}

func (a *admin) endFences(target string, choice operator.FenceChoice, yes bool) error {
	found, skipped, err := a.findFrozen(target, choice.KeepRestored || len(choice.Named) > 0)
	if err != nil {
		return err
	}
	found, unchosen := chooseFences(found, choice)
	skipped = errors.Join(skipped, unchosen)
	if len(found) == 0 {
		if skipped == nil {
			a.say("There is no fence for %s.\n", target)
		}
		return skipped
	}
	if err := printFrozen(a, found); err != nil {
		return err
	}
	if err := a.attest(yes, target, statementFor(found, choice.NeverAgain)); err != nil {
		return err
	}
	// All edges get their orders first, because a refounded steward lets none keep anything until it knows about all.
	ordered, err := forEach(found, func(f frozen) string { return f.name }, a.endFence)
	deadline := time.Now().Add(adminPatience)
	ended, unfinished := forEach(ordered, func(name string) string { return name }, func(name string) error {
		f := found[slices.IndexFunc(found, func(f frozen) bool { return f.name == name })]
		if f.running == nil {
			return nil
		}
		return a.awaitFenceEnd(f.order, deadline)
	})
	unrecorded := a.recordForfeits(found)
	for _, name := range ended {
		a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Remove, Kind: "fence", Name: name})
	}
	if a.result.Applied = len(ended) > 0; a.result.Applied {
		a.say("The fences of %s have ended.\n", someOf(ended))
	}
	if left := withFencesLeft(found); len(left) > 0 {
		a.say("The fences marked \"stays\" stand, for %s, because they are from earlier starts. --fence or --every-fence ends them.\n", someOf(left))
	}
	return errors.Join(skipped, err, unfinished, unrecorded)
}

// chooseFences drafts each running edge's order. The error is about the edges for which there is none.
func chooseFences(found []frozen, choice operator.FenceChoice) (chosen []frozen, err error) {
	var passed, names []string
	for _, f := range found {
		if f.running != nil {
			f.order = choice.Order(f.running)
		} else {
			f.forfeit.NeverAgain = choice.NeverAgain
		}
		if f.running == nil || f.order != nil {
			chosen, names = append(chosen, f), append(names, f.order.GetFences()...)
			continue
		}
		var has []string
		for _, fence := range f.running.Fences {
			has = append(has, fence.Name)
		}
		passed = append(passed, fmt.Sprintf("%s (%s)", f.name, cmp.Or(strings.Join(has, ", "), "no fence")))
	}
	for _, name := range choice.Named {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("no running edge of the target has a fence named %q; without --fence, the command lists them before it asks", name)
		}
	}
	if len(passed) > 0 && len(choice.Named) == 0 {
		err = fmt.Errorf("these edges have only fences from earlier starts, which may cover reservations that were lost then: %s; to end them, give --fence or --every-fence", someOf(passed))
	}
	return chosen, err
}

func withFencesLeft(found []frozen) (names []string) {
	for _, f := range found {
		if len(f.order.GetFences()) < len(f.running.GetFences()) {
			names = append(names, f.name)
		}
	}
	return names
}

// findFrozen looks at each edge of a target. The first error is about the edges that it had to skip.
func (a *admin) findFrozen(target string, keep bool) (found []frozen, skipped, err error) {
	// One running edge needs no look at the whole cluster, which dead machines can make slow.
	if isOneEdge(target) {
		edge, err := a.getReadyEdge(strings.TrimPrefix(target, topology.EdgePrefix))
		if status.Code(err) != codes.Unavailable {
			f, err := fencesOf(edge, err)
			return f, nil, err
		}
		if keep {
			return nil, nil, needsItRunning(err)
		}
	}
	cluster, edges, err := a.edgesOf(target)
	if err != nil {
		return nil, nil, err
	}
	edges = slices.DeleteFunc(edges, func(e *v1.EdgeSummary) bool { return e.StewardMachine || e.StandbyOf != "" })
	var p *plan.Plan
	if !keep { // The plan says where to look for an edge that seems dead. The folder may be old, or not at hand.
		if p, _, err = a.newestPlan(); err != nil {
			return nil, nil, err
		}
	}
	each := make(map[*v1.EdgeSummary]*[]frozen, len(edges))
	for _, e := range edges {
		each[e] = new([]frozen)
	}
	_, skipped = forEach(edges, (*v1.EdgeSummary).GetId, func(e *v1.EdgeSummary) (err error) {
		*each[e], err = a.lookAt(p, cluster, e, keep)
		return err
	})
	for _, e := range edges {
		found = append(found, *each[e]...)
	}
	return found, skipped, nil
}

func (a *admin) lookAt(p *plan.Plan, cluster *v1.GetClusterResponse, e *v1.EdgeSummary, keep bool) ([]frozen, error) {
	if keep && !e.Answers && !e.Unasked && (e.Health == v1.Health_HEALTH_SILENT || e.Health == v1.Health_HEALTH_STOPPED) && !e.Fenced {
		return nil, nil
	}
	// What a steward without a leader holds for the edge is not in its summary.
	unsure := slices.ContainsFunc(cluster.Stewards, func(s *v1.Steward) bool { return s.Leader == "" })
	edge, err := a.getReadyEdge(e.Id)
	switch {
	case status.Code(err) != codes.Unavailable:
		return fencesOf(edge, err)
	case keep && e.Fenced:
		return nil, needsItRunning(err)
	case keep:
		return nil, nil
	case a.answersDirectly(p, e.Id):
		return nil, errors.New("it is cut off from its peers, but running, so its quota may be in use")
	}
	var seen *v1.GetBasisResponse
	err = persist(a.cmd.Context(), silencePatience, func() (err error) {
		seen, err = a.getBasis(adminTimeout, &v1.GetBasisRequest{Forfeit: e.Id})
		return err
	}, codes.Unavailable)
	if err != nil || !seen.Held && e.QuotaKbps == 0 && !e.Fenced && !e.Awaited && !unsure {
		return nil, err
	}
	return []frozen{{name: e.Id, dead: e, forfeit: &v1.ForfeitRequest{Edge: e.Id, SilentSince: cluster.GatheredAt, Basis: seen.Basis}, record: new(operator.ForfeitRecord)}}, nil
}

func needsItRunning(err error) error {
	return fmt.Errorf("%w; --keep-restored needs it running", plainError(err))
}

// getReadyEdge gives an edge that has just started a while to check in, since only then is its fence known.
func (a *admin) getReadyEdge(name string) (edge *v1.GetEdgeResponse, err error) {
	_ = persist(a.cmd.Context(), adminPatience, func() error { // The caller explains an edge that is still not ready.
		if edge, err = a.getEdge(name); err == nil && !edge.Ready && !standsBy(edge) {
			return status.Error(codes.Aborted, edge.Waiting)
		}
		return nil
	}, codes.Aborted)
	return edge, err
}

func fencesOf(edge *v1.GetEdgeResponse, err error) ([]frozen, error) {
	switch {
	case err != nil:
		return nil, err
	case edge.StewardMachine: // It holds no quota, however it started.
		return nil, nil
	case standsBy(edge):
		return nil, fmt.Errorf("%s stands by, so any fence is with %s", edge.Id, edge.Pair.Leader)
	case !edge.Ready:
		return nil, fmt.Errorf("%s cannot tell yet what is fenced: it is waiting for %s", edge.Id, edge.Waiting)
	case edge.DoubtUntil == nil && len(edge.Fences) == 0:
		return nil, nil
	}
	return []frozen{{name: edge.Id, running: edge}}, nil
}

func printFrozen(a *admin, found []frozen) error {
	t := newTable(a.cmd.ErrOrStderr(), "EDGE", "STATE", "RESERVATIONS", "RESTORED LOG REACHES", "FENCE", "LAST HEARD BEFORE", "ENDS BY ITSELF", "NOW")
	for _, f := range found {
		e := f.running
		if e == nil {
			t.row(f.name, "does not answer", "-", "-", "all", pastMoment(f.dead.LastHeard), moment(f.dead.Horizon), "ends")
			continue
		}
		if len(e.Fences) == 0 {
			t.row(f.name, "fenced", fmt.Sprint(e.Reservations), pastMoment(e.RestoredTo), "none", "-", "-", "ends")
		}
		for _, fence := range e.Fences {
			fate := "stays"
			if slices.Contains(f.order.Fences, fence.Name) {
				fate = "ends"
			}
			t.row(f.name, "fenced", fmt.Sprint(e.Reservations), pastMoment(fence.RestoredTo), fence.Name, pastMoment(fence.LastHeard), moment(fence.Until), fate)
		}
	}
	err := t.end()
	a.cmd.PrintErrln()
	return err
}

func (a *admin) endFence(f frozen) error {
	if f.running != nil {
		_, err := adminCall[v1.EndFencesResponse](a, v1.AdminService_EndFences_FullMethodName, f.order)
		return err
	}
	return persist(a.cmd.Context(), silencePatience, func() error {
		answer, err := adminCall[v1.ForfeitResponse](a, v1.AdminService_Forfeit_FullMethodName, f.forfeit)
		if err != nil {
			return err
		}
		return codec.Unmarshal(answer.Record, f.record)
	}, codes.Unavailable)
}

// recordForfeits puts the orders for dead edges in the plan, so that they outlast their stewards' disks.
func (a *admin) recordForfeits(found []frozen) error {
	byEdge := map[unit.NodeID][]plan.Forfeit{}
	for _, f := range found {
		if f.record != nil && len(f.record.Forfeits) > 0 {
			byEdge[f.record.Edge] = f.record.Forfeits
		}
	}
	if len(byEdge) == 0 {
		return nil
	}
	now, err := a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		return placement.RecordForfeits(old, byEdge), nil
	})
	if err != nil {
		return fmt.Errorf("the dead edges' quota is freed, but a refounding could bring their reservations back, so run this again: %w", plainError(err))
	}
	fleet, _ := a.awaitSpread() // With neither a survey nor a folder, the check fails.
	return a.checkOutlasts(now, now, fleet)
}

func (a *admin) awaitFenceEnd(order *v1.EndFencesRequest, deadline time.Time) error {
	return persist(a.cmd.Context(), time.Until(deadline), func() error {
		edge, err := a.getEdge(order.Edge)
		if err != nil {
			return err
		}
		return operator.CheckEnded(order, edge)
	}, codes.Unavailable)
}
