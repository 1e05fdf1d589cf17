package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// silencePatience outlasts the time that a steward may take to notice that an edge is gone.
const silencePatience = 30 * time.Second

const (
	keepStatement = `The restored reservations will stand, and the rest of each fence will be freed. You attest that:
  - the machine that ran each edge before has been powered off or rebooted since;
  - no traffic flows under any reservation but those that the edge lists.
After a mere power loss, both are so. After a lost disk, any admit later than the restored log may be missing,
and an edge that was cut off may have gone on admitting long after it was last heard.
If either is untrue, links can be overbooked.`
	dropStatement = `All of this quota will be freed, and the reservations that it was held for will end. You attest that:
  - the machine that ran each edge before has been powered off or rebooted since, and a dead edge's is off;
  - no traffic flows under any reservation that it admitted, listed or not.
If either is untrue, links can be overbooked. To keep the traffic of running edges, give --keep-restored.`
)

func newFenceCommand() *cobra.Command {
	var (
		to        target
		keep, yes bool
	)
	end := &cobra.Command{
		Use:   "end TARGET",
		Short: "Free the quota that is frozen for edges in doubt, or for dead ones",
		Long: `An edge that starts without proof that its disk is current cannot know how its quota was last spent.
That quota is fenced until all that it could have admitted has expired. This ends the fence now.
TARGET is an edge, region:NAME or all.

With --keep-restored no traffic stops: the reservations that the edge lists take their bandwidth from
the fence, and the rest is freed. Without it they are dropped, and the quota of the target's dead
edges is freed too.

Headroom cannot check that this is safe, so it shows what it knows and asks you to attest it.
It ends only the fence of the start that it shows.`,
		Example: "  headroom fence end edge-003 --keep-restored\n  headroom fence end region:north",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withAdmin(cmd, &to, func(a *admin) error { return a.endFences(args[0], keep, yes) })
		},
	}
	end.ValidArgsFunction = complete(&to.dir, edgeNames)
	to.register(end, nodedir.AdminFile, anyEdgeUsage)
	end.Flags().BoolVar(&keep, "keep-restored", false, "let the restored reservations stand, and leave dead edges alone")
	end.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return commandGroup("fence", "Free frozen quota early", end)
}

// frozen is one edge for which quota is frozen. It either runs in doubt or is dead.
type frozen struct {
	name    string
	running *v1.GetEdgeResponse
	dead    *v1.EdgeSummary
	seenAt  *timestamppb.Timestamp
}

func (a *admin) endFences(target string, keep, yes bool) error {
	found, skipped, err := a.findFrozen(target, keep)
	if err != nil {
		return err
	}
	if len(found) == 0 {
		if skipped == nil {
			a.say("There is no fence for %s.\n", target)
		}
		return skipped
	}
	if err := printFrozen(a, found); err != nil {
		return err
	}
	statement := dropStatement
	if keep {
		statement = keepStatement
	}
	if err := a.attest(yes, target, statement); err != nil {
		return err
	}
	// All edges get their orders first, because a refounded steward ends its fence only for all at once.
	ordered, err := forEach(found, func(f frozen) string { return f.name }, func(f frozen) error { return a.endFence(f, keep) })
	deadline := time.Now().Add(adminPatience)
	ended, unfinished := forEach(ordered, func(name string) string { return name }, func(name string) error {
		if f := found[slices.IndexFunc(found, func(f frozen) bool { return f.name == name })]; f.running == nil {
			return nil
		}
		return a.awaitFenceEnd(name, deadline)
	})
	for _, name := range ended {
		a.result.Changes = append(a.result.Changes, placement.Step{Verb: placement.Remove, Kind: "fence", Name: name})
	}
	if a.result.Applied = len(ended) > 0; a.result.Applied {
		a.say("The fences of %s have ended.\n", someOf(ended))
	}
	return errors.Join(skipped, err, unfinished)
}

// findFrozen looks at each edge of a target. The first error is about the edges that it had to skip.
func (a *admin) findFrozen(target string, keep bool) (found []frozen, skipped, err error) {
	// One running edge needs no look at the whole cluster, which dead machines can make slow.
	if isOneEdge(target) {
		edge, err := a.getReadyEdge(target)
		if status.Code(err) != codes.Unavailable {
			f, err := inDoubt(edge, err)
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
	if keep && !e.Answers && (e.Health == v1.Health_HEALTH_SILENT || e.Health == v1.Health_HEALTH_STOPPED) && !e.Fenced {
		return nil, nil
	}
	// What a steward without a leader holds for the edge is not in its summary.
	unsure := slices.ContainsFunc(cluster.Stewards, func(s *v1.Steward) bool { return s.Leader == "" })
	edge, err := a.getReadyEdge(e.Id)
	switch {
	case status.Code(err) != codes.Unavailable:
		return inDoubt(edge, err)
	case keep && e.Fenced:
		return nil, needsItRunning(err)
	case keep:
		return nil, nil
	case a.answersDirectly(p, e.Id):
		return nil, errors.New("it is cut off from its peers, but running, so its quota may be in use")
	case e.QuotaKbps == 0 && !e.Fenced && !e.Awaited && !unsure:
		return nil, nil
	}
	return []frozen{{name: e.Id, dead: e, seenAt: cluster.GatheredAt}}, nil
}

func needsItRunning(err error) error {
	return fmt.Errorf("%w; --keep-restored needs it running", plainError(err))
}

// getReadyEdge gives an edge that has just started a while to check in, since only then is its fence known.
func (a *admin) getReadyEdge(name string) (edge *v1.GetEdgeResponse, err error) {
	_ = persist(a.cmd.Context(), adminPatience, func() error { // The caller explains an edge that is still not ready.
		if edge, err = a.getEdge(name); err == nil && !edge.Ready {
			return status.Error(codes.Aborted, edge.Waiting)
		}
		return nil
	}, codes.Aborted)
	return edge, err
}

func inDoubt(edge *v1.GetEdgeResponse, err error) ([]frozen, error) {
	switch {
	case err != nil:
		return nil, err
	case !edge.Ready:
		return nil, fmt.Errorf("%s cannot tell yet what is fenced: it is waiting for %s", edge.Id, edge.Waiting)
	case edge.Restored == 0 && edge.DoubtUntil == nil && !slices.ContainsFunc(edge.Shares, (*v1.Share).GetFenced):
		return nil, nil
	}
	return []frozen{{name: edge.Id, running: edge}}, nil
}

// answersDirectly reports whether an edge that its peers cannot reach still serves callers.
func (a *admin) answersDirectly(p *plan.Plan, name string) bool {
	id, ok := placement.NodeNamed(p, name)
	if !ok {
		return false
	}
	edge, err := a.to.dial(name, p.Nodes[id].APIAddr)
	if err != nil {
		return false
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(a.cmd.Context(), probeTimeout)
	defer cancel()
	answer, err := edge.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
	return err == nil && answer.Id == name
}

func printFrozen(a *admin, found []frozen) error {
	t := newTable(a.cmd.ErrOrStderr(), "EDGE", "STATE", "RESTORED", "RESTORED LOG REACHES", "LAST HEARD BEFORE", "FREED ANYWAY")
	for _, f := range found {
		if e := f.running; e != nil {
			t.row(f.name, "in doubt", fmt.Sprint(e.Restored), pastMoment(e.RestoredTo), pastMoment(e.LastHeard), moment(e.FencedUntil))
		} else {
			t.row(f.name, "does not answer", "-", "-", pastMoment(f.dead.LastHeard), moment(f.dead.Horizon))
		}
	}
	err := t.end()
	a.cmd.PrintErrln()
	return err
}

func (a *admin) endFence(f frozen, keep bool) error {
	if f.running != nil {
		request := &v1.EndFencesRequest{Edge: f.name, KeepRestored: keep, Start: f.running.Start, NoWait: true}
		_, err := adminCall[v1.EndFencesResponse](a, v1.AdminService_EndFences_FullMethodName, request)
		return err
	}
	return persist(a.cmd.Context(), silencePatience, func() error {
		_, err := adminCall[v1.ForfeitResponse](a, v1.AdminService_Forfeit_FullMethodName, &v1.ForfeitRequest{Edge: f.name, SilentSince: f.seenAt})
		return err
	}, codes.Unavailable)
}

func (a *admin) awaitFenceEnd(name string, deadline time.Time) error {
	return persist(a.cmd.Context(), time.Until(deadline), func() error {
		edge, err := a.getEdge(name)
		if err == nil && (edge.Restored > 0 || slices.ContainsFunc(edge.Shares, (*v1.Share).GetFenced)) {
			return status.Error(codes.Unavailable, "the order stands, but a steward has not carried it out yet. It needs a leader, and after "+
				"a refounding an order for every edge that it awaits; 'headroom status' names them")
		}
		return err
	}, codes.Unavailable)
}
