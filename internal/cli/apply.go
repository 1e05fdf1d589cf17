package cli

import (
	"context"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
)

// spreadPatience is how long apply waits for stewards to take a change up, and slack to return.
const spreadPatience = 3 * time.Second

// applyGarbage is how far the heap may outgrow what is in use, in percent. A change holds the file's topology, two plans
// and their difference at once. With Go's 100 that passes 600 MiB in the largest fleet.
const applyGarbage = 50

func newApplyCommand() *cobra.Command {
	var (
		to          target
		dryRun, yes bool
	)
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Change the running cluster's topology to that in a file",
		Long: `Compare FILE with the running cluster's topology, and make the difference in one step. FILE describes the
whole network, so whatever it leaves out is removed. It may be - for standard input. It may also be an
inventory, which the cluster then keeps, so that it can route around outages.

The command is safe to interrupt and to repeat. If someone else's change comes first, it does nothing.

It asks first if the change removes something, would end sessions, or looks like a mistake, such as a link
that is renamed without 'was'. Without a terminal it refuses such a change, unless you give --yes.
--dry-run shows the difference, and which of the live reservations would no longer fit.

No reservation is ever evicted:
  - When a path changes, its reservations move to its new links.
  - A link that is lowered or removed drains as its reservations end. Until it fits, the least important
    class is refused renewals.
  - A removed edge admits nothing more, and waits for 'headroom retire'.

A new node gets a folder in DIR/nodes, for you to start. 'headroom up' starts it by itself. If machines
have moved, the command also looks for them at the addresses in FILE.

See docs/operating/changing-the-network.md.`,
		Example: "  headroom apply network.yaml\n  headroom apply inventory.yaml --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			defer debug.SetGCPercent(debug.SetGCPercent(applyGarbage))
			name, text, err := readText(cmd, args[0])
			if err != nil {
				return err
			}
			wanted, err := routing.Parse(name, text)
			if err != nil {
				return err
			}
			to.moving = wanted
			return withAdmin(cmd, &to, func(a *admin) error { return a.apply(wanted, dryRun, yes) })
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the difference and what would not fit, and change nothing")
	cmd.Flags().BoolVar(&yes, "yes", false, "go on without asking")
	return cmd
}

// proposal is a change of topology as the operator is shown it.
type proposal struct {
	admin     *admin
	wanted    *topology.Topology
	old, next *plan.Plan
	drained   []unit.LinkID // These are true only of old.
	down      []unit.LinkID
	unheard   []unit.StewardID // Their links may be down too.
	frozen    map[unit.LinkID]unit.Kbps
}

// derive returns old itself if it already describes the topology.
func (p *proposal) derive(old *plan.Plan, _ []string) (*plan.Plan, error) {
	if p.next != nil && old.Rank() == p.old.Rank() && old.Seal == p.old.Seal {
		return p.next, nil
	}
	if p.next != nil {
		p.drained = nil
	}
	var running []topology.Edge
	for _, id := range old.Unretired() {
		running = append(running, topology.Edge{ID: old.Nodes[id].Name, Region: old.Nodes[id].Region})
	}
	if err := p.wanted.CheckNewNames(running); err != nil {
		return nil, err
	}
	next, err := p.admin.placeOnRunning(old, placement.Survey{Drained: p.drained}, func(s placement.Survey) (*plan.Plan, error) {
		next, _, err := s.Change(old, p.wanted, unit.TimeOf(time.Now()))
		return next, err
	})
	if err != nil || next == old {
		return next, err
	}
	if p.admin.isTrial(old) {
		loopback.Confine(old, next)
	}
	if err := loopback.AssignAddresses(old, next); err != nil {
		return nil, err
	}
	if err := placement.Topology(next).CheckNewPairs(placement.Topology(old)); err != nil {
		return nil, err
	}
	if len(placement.Compare(old, next)) == 0 && placement.SameTopology(old, next) {
		return old, nil // Only addresses differed, which a local cluster ignores.
	}
	if p.next != nil && !placement.SameTopology(p.old, old) { // The file states everything, so it would undo that change.
		return nil, errCameFirst(old)
	}
	return next, placement.CheckSize(next)
}

// surveyBooks returns a proposal that has only the cluster as it stands.
func (a *admin) surveyBooks() (*proposal, error) {
	p := &proposal{admin: a}
	err := persist(a.cmd.Context(), a.patience, func() error {
		old, answer, err := a.fetchPlan(&v1.GetPlanRequest{Drained: true})
		p.old = old
		p.drained, p.down = numbered[unit.LinkID](answer.GetDrainedLinks()), numbered[unit.LinkID](answer.GetDownLinks())
		p.unheard = numbered[unit.StewardID](answer.GetUnheardStewards())
		return err
	}, codes.Unavailable)
	return p, err
}

func (a *admin) propose(wanted *topology.Topology) (*proposal, error) {
	p, err := a.surveyBooks()
	if p.wanted = wanted; err == nil {
		p.next, err = p.derive(p.old, nil)
	}
	return p, err
}

func numbered[ID ~uint32](numbers []uint32) (ids []ID) {
	for _, n := range numbers {
		ids = append(ids, ID(n))
	}
	return ids
}

func (a *admin) apply(wanted *topology.Topology, dryRun, yes bool) error {
	stop, err := a.suggestAddresses(wanted)
	defer stop()
	if err != nil {
		return err
	}
	p, err := a.propose(wanted)
	if err != nil {
		return err
	}
	p.noteIgnoredAddresses()
	defer a.remindOfTrial(p.next)
	switch {
	case p.next != p.old:
	case dryRun:
		a.result.Version = p.old.Version
		a.say(alreadyApplied, p.old.Version)
		return nil
	default:
		return a.commit(p, placement.Diff{})
	}
	diff := placement.Compare(p.old, p.next)
	a.result.Hazards = slices.Concat(placement.Hazards(p.old, p.next, wanted), loopbackHazards(p.old, p.next), trustHazards(p.old, p.next), p.returningDown(), p.outgrownCopies())
	effect, heirs := "", placement.Replacements(p.old, p.next)
	if dryRun || len(heirs) > 0 || !yes && p.needsRehearsal() {
		if p.frozen, err = a.frozenIn(p.old); err != nil {
			return err
		}
		if a.result.WhatIf, err = a.rehearse(p); err != nil {
			return err
		}
		if err := p.checkReplacements(heirs, a.result.WhatIf); err != nil {
			return err
		}
		effect = a.result.WhatIf.String()
		unheard := a.result.WhatIf.Unheard
		a.result.Hazards = slices.Concat(a.result.Hazards, a.result.WhatIf.hazards(), p.blindLimits(unheard), p.crampedRenewals(unheard))
	}
	warning := strings.Join(append(a.result.Hazards, ""), "\n")
	switch unsigned := a.checkSigner(p.old, p.next); {
	case dryRun:
		a.result.Changes, a.result.Version = diff, p.old.Version
		a.say("%s%s%sDry run: nothing was changed.\n", diff, effect, warning)
		return nil
	case unsigned != nil:
		return unsigned
	case warning != "" && !yes:
		a.cmd.PrintErrf("%s%s\n%s", diff, effect, warning)
		if err := a.confirm(); err != nil {
			return err
		}
	default:
		a.cmd.PrintErr(warning)
	}
	return a.commit(p, diff)
}

const alreadyApplied = "The cluster already has this topology (version %d).\n"

// commit makes the difference that the operator has seen, which may be none.
func (a *admin) commit(p *proposal, diff placement.Diff) error {
	a.shown = diff
	now, err := a.change(false, p.deriveWithDetours)
	if err == nil && a.result.Applied {
		a.say("The topology is now version %d.\n", now.Version)
	} else if err == nil {
		a.say(alreadyApplied, now.Version)
	}
	return a.finish(p.old, now, err)
}

// finish says what is left to do after a change, unless it has failed.
func (a *admin) finish(old, now *plan.Plan, err error) error {
	if err != nil {
		return err
	}
	var moved []string
	for id, n := range now.Nodes {
		if n.State == plan.Draining {
			a.say("%s is draining; 'headroom retire %[1]s' finishes its removal.\n", n.Name)
		}
		if id < len(old.Nodes) && hostOf(n.APIAddr) != hostOf(old.Nodes[id].APIAddr) {
			moved = append(moved, n.Name)
		}
	}
	if len(moved) > 0 {
		a.say("Callers that check the host's name need new certificates for %s: see 'headroom cert renew'.\n", someOf(moved))
	}
	a.reportSpread(now.Version)
	fleet, _ := a.awaitSpread()
	if len(fleet.GetBehind()) > 0 { // reportSpread has said so if the cluster cannot be asked.
		a.result.Stragglers = fleet.Behind
		a.say("These nodes run, but have not saved the change: %s. 'headroom status' shows whether their disks are stalled.\n", someOf(fleet.Behind))
	}
	if err := a.checkOutlasts(old, now, fleet); err != nil {
		return err
	}
	return a.dateReach(now, fleet)
}

// reportSpread says what a committed change still waits for.
func (a *admin) reportSpread(version plan.Version) {
	var cluster *v1.GetClusterResponse
	behind := func(s *v1.Steward) bool { return plan.Version(s.PlanVersion) < version }
	draining := func(l *v1.Link) bool { return l.ExcessKbps > 0 || len(l.DrainingClasses) > 0 }
	err := persist(a.cmd.Context(), spreadPatience, func() error {
		ctx, cancel := context.WithTimeout(a.cmd.Context(), callTimeout)
		defer cancel()
		now, err := widestView(ctx, a.lines, &v1.GetClusterRequest{})
		if err != nil {
			return err
		}
		cluster = now
		if plan.Version(now.PlanVersion) < version || slices.ContainsFunc(now.Stewards, behind) || slices.ContainsFunc(now.Links, draining) {
			return status.Error(codes.Unavailable, "the edge that was asked has not heard of it yet")
		}
		return nil
	}, codes.Unavailable)
	if plan.Version(cluster.GetPlanVersion()) < version {
		a.say("Cannot tell how far the change has spread: %v.\n", plainError(err))
		return
	}
	for _, s := range cluster.Stewards {
		if behind(s) {
			a.say("Steward %s has not confirmed it yet. Until it does, its links keep their old capacities.\n", s.Id)
		}
	}
	for _, l := range cluster.Links {
		if draining(l) {
			a.reportUnfit(l)
		}
	}
}

// reportUnfit names a link that is not known to be within its capacity and limits.
func (a *admin) reportUnfit(l *v1.Link) {
	a.result.Draining = append(a.result.Draining, l.Id)
	if l.Unknown {
		a.say("The refounded steward of %s does not know yet what edges hold of it. If it has been lowered, do not reduce the real link before 'headroom link %s' shows that it fits.\n",
			l.Id, topology.ShellWord(l.Id))
		return
	}
	excess := roundedRate(l.ExcessKbps) + " more than its new capacity"
	if l.ExcessKbps == 0 {
		excess = "more than its new limit for " + someOf(l.DrainingClasses)
	}
	a.say("%s is still draining: edges hold %s. It drains as reservations end. 'headroom link %s' follows it.\n", l.Id, excess, topology.ShellWord(l.Id))
}
