package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/clock"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

// newDiskWait outlasts the clocks' errors. A disk founds a steward only if it is surely the older of
// the two, and the founders' may have been replaced a moment ago.
const newDiskWait = 2 * (clock.MaxLead + clock.Accuracy)

// mostFoundings bounds how often one command refounds a steward whose founders keep restarting.
const mostFoundings = 3

func newRefoundCommand() *cobra.Command {
	var (
		to  target
		yes bool
	)
	cmd := &cobra.Command{
		Use:   "refound STEWARD",
		Short: "Start a steward afresh after it has lost most of its members for good",
		Long: `Rebuild a steward, the Raft group that deals out the quota of some links, after it has lost most of its
members for good. This starts it afresh on the nodes that answer, and rebuilds its records from the edges'
reports. If the old members are only cut off, and still running, links can be overbooked.

The edges keep the quota that they hold. But a link grants no more while any of its edges is silent or
fenced. That lasts until all that the edge could have admitted has expired, or until 'headroom fence end'.

The command is refused while the steward has a leader. The steward core-s1 commits all changes to the
cluster, so if that one is lost too, rebuild it first. If the cluster's folder has a newer topology than
any edge that answers, core-s1 gets that one, with its tokens. To use the edges' instead, give --api and no --dir.

The steps are in docs/operating/incidents/no-leader.md.`,
		Example: "  headroom refound north-s1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			to.awaitStart(cmd.Context())
			return withAdmin(cmd, &to, func(a *admin) error { return a.refound(args[0], yes) })
		},
	}
	cmd.ValidArgsFunction = complete(&to.dir, stewardNames)
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&yes, "yes", false, "attest without being asked")
	return cmd
}

// refounding is one run of the command.
type refounding struct {
	*admin
	id      unit.StewardID
	name    string
	carried *plan.Plan // This plan is newer than any that the node in use can get.
	dropped []string   // Each names an edge and the links on which it may have admitted, and the carried plan cannot fence it.

	tried unit.Generation // The last order named this one, and nodes promise none twice.
}

func (a *admin) refound(name string, yes bool) error {
	var (
		seen  *plan.Plan
		fleet *v1.GetPlanResponse
	)
	// Steward machines that have all lost their disks take no token until the edges have given them the plan.
	err := persist(a.cmd.Context(), movePatience, func() (err error) {
		seen, fleet, err = a.fetchPlan(&v1.GetPlanRequest{Survey: true})
		return err
	}, codes.Unavailable)
	if err != nil {
		return err
	}
	names := stewardNames(seen)
	id := slices.Index(names, name)
	if id < 0 {
		return fmt.Errorf("the cluster has no steward %q; it has %s", name, someOf(names))
	}
	// The cluster checks this too. Doing it here spares the operator a needless attestation.
	// The Arbiter may have been refounded a moment ago, so it gets the time for an election.
	err = persist(a.cmd.Context(), adminPatience, func() error { return a.checkRefoundable(name, names[plan.Arbiter], fleet.Unreachable) }, codes.Aborted)
	if err != nil {
		return err
	}
	r := &refounding{admin: a, id: unit.StewardID(id), name: name}
	newest := seen
	seen, fleet = r.turnToOlder(seen, fleet)
	if err := r.carry(newest, seen, fleet); err != nil {
		return err
	}
	if kept := cmp.Or(r.carried, seen).Version; plan.Version(fleet.AheadVersion) > kept {
		a.cmd.PrintErrf("Warning: these edges claim version %d of the topology, which no steward machine has, and this goes on from version %d: %s. "+
			"If a copy of the cluster's folder has it, run this with that.\n", fleet.AheadVersion, kept, someOf(fleet.Ahead))
	}
	err = a.attest(yes, name, fmt.Sprintf(`This discards the books of steward %s and rebuilds them from its edges' reports.
Edges that do not answer: %s.
A link that one of them shares, or that a fenced edge does, grants nothing more until
that edge has reported or its fence has ended, or for max_ttl plus the lease.
You attest that:
  - most of the steward's members are gone for good, and not merely cut off from here;
  - every machine that another has replaced has been powered off or rebooted since, and so have both
    machines of an edge that ran on two at once;
  - nobody is refounding it from the other side of a partition;
  - no edge that does not answer, and no lost or replaced disk, had a newer topology than version %d%s.
If the old steward is still granting somewhere, links can be overbooked.`, name, cmp.Or(someOf(fleet.Unreachable), "none"), cmp.Or(r.carried, seen).Version, r.droppedClause()))
	if err != nil {
		return err
	}
	for tries := 1; ; tries++ {
		if seen, err = r.replace(seen.Stewards[id].Generation); err != nil {
			return err
		}
		steward, err := r.awaitLeader()
		switch {
		case err != nil:
			return fmt.Errorf("steward %s is refounded, but whether it has a leader is unknown: %w", name, plainError(err))
		case steward.Leader != "":
			a.say("Steward %s is refounded, and %s leads it.\n", name, steward.Leader)
			return nil
		case 2*(len(steward.Dark)+len(steward.Lost)) < len(steward.Voters):
			a.say("Steward %s is refounded. Its members wait for other nodes before they elect a leader, and 'headroom status' says which.\n", name)
			return nil
		case tries == mostFoundings || !neverFounded(steward):
			return fmt.Errorf("the order to refound steward %s is given, but most of its new members have not started it yet; 'headroom status' says what it needs", name)
		}
		a.say("Some of its new members restarted before they could start it, so it is refounded again.\n")
	}
}

// neverFounded reports whether a refounded steward's members all answer, and too few have a replica for it to be granting anywhere.
// The operator's word about the old members would not cover a new one that is merely cut off.
func neverFounded(s *v1.Steward) bool {
	return len(s.Voters) > 0 && len(s.Dark) == 0 && 2*len(s.Lost) >= len(s.Voters)
}

// carry has a refounding of the Arbiter keep the changes that only the cluster's folder still knows of, or only the nodes that have newest.
func (r *refounding) carry(newest, seen *plan.Plan, fleet *v1.GetPlanResponse) error {
	if r.id != plan.Arbiter {
		return nil
	}
	holder := "the node that was asked first"
	if r.hasFolder() {
		folder, err := nodedir.OpenCluster(r.to.dir)
		if err != nil {
			return err
		}
		if folder.Plan.Supersedes(newest) {
			newest, holder = folder.Plan, r.to.dir
		}
	}
	if !newest.Supersedes(seen) {
		return nil
	}
	newer := fmt.Sprintf("%s has version %d of the topology, and the nodes in reach only version %d", holder, newest.Version, seen.Version)
	if err := newest.Follows(seen); err != nil {
		return fmt.Errorf("%s, which it cannot replace: %w; to go on from theirs, give --api and no --dir", newer, err)
	}
	if err := r.checkDropped(seen, newest, fleet.Unreachable); err != nil {
		return fmt.Errorf("%s; %w", newer, err)
	}
	r.carried = newest
	r.cmd.PrintErrf("%s. The refounding keeps these changes:\n%s\n", newer, placement.Compare(seen, r.carried))
	return nil
}

// replace commits a plan with a later generation of the steward, unless there is one, and returns the plan then in force.
func (r *refounding) replace(lost unit.Generation) (*plan.Plan, error) {
	select {
	case <-time.After(newDiskWait):
	case <-r.cmd.Context().Done():
		return nil, r.cmd.Context().Err()
	}
	ahead, err := r.clusterAhead()
	if err != nil {
		return nil, err
	}
	return r.change(true, func(old *plan.Plan, unreachable []string) (*plan.Plan, error) {
		if int(r.id) >= len(old.Stewards) {
			return nil, fmt.Errorf("the edges that know of steward %s no longer answer", r.name)
		}
		if old.Stewards[r.id].Generation > lost {
			return old, nil
		}
		answers := func(id unit.NodeID) bool {
			return int(id) < len(old.Nodes) && !slices.Contains(unreachable, old.Nodes[id].Name)
		}
		now := unit.TimeOf(time.Now().Add(ahead))
		if r.carried != nil && r.carried.Supersedes(old) {
			return r.countOn(placement.RefoundCarrying(old, r.carried, slices.DeleteFunc(r.carried.Unretired(), answers), now))
		}
		return r.countOn(placement.Refound(old, r.id, slices.DeleteFunc(old.Unretired(), answers), now))
	})
}

// countOn gives an order a generation that the command has not tried, if its own is ahead of the date and so would not change by waiting.
// One that is dated is tried again in the next second, which leaves a rival order the time to take effect.
func (r *refounding) countOn(next *plan.Plan, err error) (*plan.Plan, error) {
	if err != nil {
		return nil, err
	}
	s := &next.Stewards[r.id]
	if int64(s.Generation) > s.FoundedAt.Std().Unix() {
		s.Generation = max(s.Generation, r.tried+1)
	}
	r.tried = s.Generation
	return next, nil
}

// clusterAhead is the least correction that makes this machine's clock fit the cluster's. A generation is named for its date, and must outrank
// those of histories that were undone. A time that no peer has confirmed counts for nothing, since edges wait out a date that is too late.
func (r *refounding) clusterAhead() (time.Duration, error) {
	asked := time.Now()
	cluster, err := r.getCluster()
	if err != nil || !cluster.TimeConfirmed {
		return 0, err
	}
	gathered := cluster.GatheredAt.AsTime()
	return min(max(0, time.Until(gathered)), gathered.Sub(asked)), nil
}

// awaitLeader returns the steward once it has a leader, or as it is after the time for a few elections.
func (r *refounding) awaitLeader() (steward *v1.Steward, _ error) {
	err := persist(r.cmd.Context(), r.patience, func() error {
		cluster, err := r.getCluster()
		if err != nil {
			return err
		}
		if int(r.id) >= len(cluster.Stewards) {
			return status.Error(codes.Unavailable, "the edge that was asked does not know of it")
		}
		if steward = cluster.Stewards[r.id]; steward.Leader == "" {
			return status.Error(codes.Aborted, "it has no leader")
		}
		return nil
	}, codes.Aborted, codes.Unavailable)
	if status.Code(err) == codes.Aborted {
		return steward, nil
	}
	return steward, err
}

// checkRefoundable fails with codes.Aborted if all that is missing is the Arbiter's leader, or if the
// steward's own has lost its majority. That one takes a moment to notice, and then resigns.
func (a *admin) checkRefoundable(name, arbiter string, unreachable []string) error {
	cluster, err := a.getCluster()
	if err != nil {
		return err
	}
	stewards := map[string]*v1.Steward{}
	for _, s := range cluster.Stewards {
		stewards[s.Id] = s
	}
	leader, voters := stewards[name].GetLeader(), stewards[name].GetVoters()
	answering := slices.DeleteFunc(slices.Clone(voters), func(v string) bool { return slices.Contains(unreachable, v) })
	switch {
	case leader != "" && 2*len(answering) <= len(voters):
		return status.Errorf(codes.Aborted, "steward %s still has a leader, %s, although too few of its members answer here, so it needs no refounding", name, leader)
	case leader != "":
		return fmt.Errorf("steward %s has a leader, %s, so it needs no refounding", name, leader)
	case name != arbiter && stewards[arbiter].GetLeader() == "":
		return status.Errorf(codes.Aborted, "steward %s orders all changes and has no leader either; bring it back or refound it first", arbiter)
	}
	return nil
}
