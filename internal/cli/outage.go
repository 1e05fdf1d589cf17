package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/serve/operator"
)

func newOutageCommand() *cobra.Command {
	return commandGroup("outage", "Take circuits, ducts and nodes out of service, now or at a planned time", newOutageAddCommand(), newOutageEndCommand(), newOutageListCommand(),
		newOutageRankCommand())
}

func newOutageAddCommand() *cobra.Command {
	order := &v1.OutageOrder{}
	cmd := outageCommand(order, &cobra.Command{
		Use:   "add NAME",
		Short: "Route around a circuit, a duct or a node",
		Long: `Reroute every path that crosses NAME. Reservations follow their paths. One that does not fit is
"stranded": it keeps its expiry, and moves when there is room. Paths avoid all outages at once, and
outages stay in force after an 'apply'. The cluster must have been given an inventory. It is safe to repeat.

A planned outage starts and ends by itself. A request that would last past its start must also fit
the links that its path will have then. Reservations that were made before it was planned may be stranded.
--dry-run shows how much of what is live now would be stranded.

The steps for a cut are in docs/operating/incidents/fibre-cut.md.

` + aboutOutageTimes,
		Example: "  headroom outage add river\n  headroom outage add CKT-1 --from 2030-05-01T02:00:00Z --until 2030-05-01T04:00:00Z --dry-run",
	})
	cmd.Flags().Var(&timeFlag{&order.From}, "from", "when it starts (default: now)")
	cmd.Flags().Var(&timeFlag{&order.Until}, "until", "when it ends (default: at 'headroom outage end')")
	return cmd
}

func newOutageEndCommand() *cobra.Command {
	order := &v1.OutageOrder{End: true}
	cmd := outageCommand(order, &cobra.Command{
		Use:   "end NAME",
		Short: "End an outage, or call a planned one off",
		Long: `End all of NAME's outages that are in force, those of alarms and of link-down too. Paths go back as far as
the other outages let them, and reservations follow. It is safe to repeat.

To call off a planned outage, give its start with --from, as 'headroom outage list' shows it.

` + aboutOutageTimes,
		Example: "  headroom outage end river\n  headroom outage end CKT-1 --from 2030-05-01T02:00:00Z",
	})
	cmd.Flags().Var(&timeFlag{&order.From}, "from", "end only the outage that was planned to start then")
	return cmd
}

func outageCommand(order *v1.OutageOrder, cmd *cobra.Command) *cobra.Command {
	var to target
	var dryRun bool
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		order.Name = args[0]
		return withAdmin(cmd, &to, func(a *admin) error {
			if dryRun {
				return a.rehearseOutage(order)
			}
			return a.orderOutage(order)
		})
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show the new paths and what would not fit, and change nothing")
	return cmd
}

func named(order *v1.OutageOrder, outages []*v1.Outage) []*v1.Outage {
	return slices.DeleteFunc(slices.Clone(outages), func(o *v1.Outage) bool { return !slices.Contains(routing.Meanings(order.Name), o.Kind+":"+o.Name) })
}

// aim gives an order that calls off an outage its exact start, of which a list shows whole seconds.
func aim(order *v1.OutageOrder, outages []*v1.Outage) {
	for _, o := range named(order, outages) {
		if order.End && order.From != nil && o.From.Seconds == order.From.Seconds {
			order.From = o.From
			return
		}
	}
}

// sendOutageOrder looks again after a lost race. After an unknown outcome it gives the order again only while the plan
// has not moved, since the order may have been taken and then undone by a later one.
func (a *admin) sendOutageOrder(order *v1.OutageOrder) (made *v1.ChangeOutagesResponse, _ error) {
	var last *v1.GetOutagesResponse
	unsure := false
	err := persist(a.cmd.Context(), a.patience, func() error {
		seen, err := adminCallWithin[v1.GetOutagesResponse](a, linkStateTimeout, v1.AdminService_GetOutages_FullMethodName, &v1.GetOutagesRequest{})
		switch {
		case err != nil:
			return err
		case last == nil:
			aim(order, seen.Outages)
		case unsure && seen.PlanVersion != last.PlanVersion:
			if isObeyed(order, seen.Outages) {
				made = &v1.ChangeOutagesResponse{Outages: seen.Outages, PlanVersion: seen.PlanVersion, Changed: true}
				return nil
			}
			return fmt.Errorf("another change came first, or has replaced this one (version %d); see 'headroom outage list', and give the order again if it still holds", seen.PlanVersion)
		}
		last = seen
		request := &v1.ChangeOutagesRequest{Orders: []*v1.OutageOrder{order}, Basis: seen.Basis}
		made, err = throughAny(a.cmd.Context(), a.lines, outageTimeout, func(ctx context.Context, l *line) (*v1.ChangeOutagesResponse, error) {
			answer, err := callOn[v1.ChangeOutagesResponse](ctx, l, a.options.Token, v1.AdminService_ChangeOutages_FullMethodName, request)
			unsure = unsure || !slices.Contains(refusals, status.Code(err))
			return answer, err
		})
		return err
	}, codes.Unavailable, codes.DeadlineExceeded, codes.Aborted)
	return made, err
}

// outageTimeout gives up on a leader that has been cut off while there is patience left to find the next.
const outageTimeout = 6 * time.Second

// isObeyed reports whether a list of outages is as an order would leave it.
func isObeyed(order *v1.OutageOrder, outages []*v1.Outage) bool {
	return order.End != slices.ContainsFunc(named(order, outages), func(o *v1.Outage) bool {
		if !order.End && (o.Alarm != "" || o.Link != "" || !proto.Equal(o.Until, order.Until)) {
			return false
		}
		return proto.Equal(o.From, order.From) || o.InForce && (order.From == nil || !order.End && order.From.AsTime().Before(o.From.AsTime()))
	})
}

func (a *admin) orderOutage(order *v1.OutageOrder) error {
	made, err := a.sendOutageOrder(order)
	if err != nil {
		return err
	}
	a.result.Applied, a.result.Version = made.Changed, plan.Version(made.PlanVersion)
	step := placement.Step{Verb: placement.Add, Kind: "outage", Name: order.Name}
	if order.End {
		step.Verb = placement.Remove
	}
	switch {
	case made.Changed:
		if order.End && order.From != nil {
			a.say("The outage of %s from %s is off.\n", order.Name, order.From.AsTime().Format(time.RFC3339))
		}
		a.say("The topology is now version %d.\n", made.PlanVersion)
		if made.ReroutedPaths > 0 {
			step.Detail = fmt.Sprintf("paths rerouted: %d", made.ReroutedPaths)
			a.say("Paths rerouted: %d.\n", made.ReroutedPaths)
		}
		a.result.Changes = append(a.result.Changes, step)
	case order.End && order.From == nil && len(named(order, made.Outages)) > 0:
		a.say("No outage of %s is in force, so nothing was changed. To call off a planned one, give its start with --from.\n", order.Name)
	case order.End:
		a.say("%s has no such outage, so nothing was changed.\n", order.Name)
	default:
		a.say("%s has this outage already.\n", order.Name)
	}
	a.warn(isolationWarning(made.Isolated)...)
	if err := printOutages(a.talk, made.Outages); err != nil {
		return err
	}
	_, err = a.secureReroute()
	return err
}

func (a *admin) warn(warnings ...string) {
	for _, w := range warnings {
		a.result.Hazards = append(a.result.Hazards, w)
		a.cmd.PrintErrln(w)
	}
}

// secureReroute does for a plan that the cluster has made what apply does for its own. It names the edges that lack the plan,
// and sees that a refounding would find it. It returns the newest plan, if it could fetch that.
func (a *admin) secureReroute() (*plan.Plan, error) {
	fleet := a.reportStragglers("go on admitting on their old paths until they hear of it")
	if fleet == nil {
		return nil, nil // reportStragglers has said so.
	}
	p, err := a.fetched.decode(fleet.Plan)
	if err != nil {
		return nil, err
	}
	if err := a.record(p); err != nil {
		return p, err
	}
	return p, a.checkOutlasts(p, p, fleet)
}

func isolationWarning(edges []string) []string {
	if len(edges) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("No circuits are left for some paths of %s, so their reservations are stranded, and new ones get LINK_DOWN.", someOf(edges))}
}

// rehearseOutage tries a planned outage with the reservations that are live now, and the other outages that will be in force at its start.
func (a *admin) rehearseOutage(order *v1.OutageOrder) error {
	p, err := a.surveyBooks()
	if err != nil {
		return err
	}
	aim(order, operator.DescribeOutages(p.old))
	orders, err := operator.ReadOutageOrders([]*v1.OutageOrder{order})
	if err != nil {
		return err
	}
	next, refused, err := placement.OrderOutages(p.old, orders, "", unit.TimeOf(time.Now()))
	if err := cmp.Or(err, errors.Join(refused...)); err != nil {
		return err
	}
	if !order.End && orders[0].From > next.RoutedAt {
		if next, err = placement.Advance(next, orders[0].From); err != nil {
			return err
		}
	}
	p.next = next
	if p.frozen, err = a.frozenIn(p.old); err != nil {
		return err
	}
	if a.result.WhatIf, err = a.rehearse(p); err != nil {
		return err
	}
	a.result.Changes, a.result.Version = append(a.result.Changes, placement.Compare(p.old, next)...), p.old.Version
	a.result.Hazards = isolationWarning(placement.Isolated(next))
	a.say("%s%s%sDry run: nothing was changed.\n", a.result.Changes, a.result.WhatIf, strings.Join(append(a.result.Hazards, ""), "\n"))
	return nil
}

func newOutageListCommand() *cobra.Command {
	var to target
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the outages that are in force or planned, and who made them",
		Example: "  headroom outage list --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p, err := runningPlan(cmd, &to)
			if err != nil {
				return err
			}
			if to.json {
				return printMessage(cmd.OutOrStdout(), &v1.GetOutagesResponse{Outages: operator.DescribeOutages(p), PlanVersion: uint32(p.Version)})
			}
			return printOutages(cmd.OutOrStdout(), operator.DescribeOutages(p))
		},
	}
	to.register(cmd, nodedir.AdminFile, anyEdgeUsage)
	return cmd
}

func printOutages(w io.Writer, outages []*v1.Outage) error {
	if len(outages) == 0 {
		_, err := fmt.Fprintln(w, "No outage is in force or planned.")
		return err
	}
	when := func(t *timestamppb.Timestamp) string {
		if t == nil {
			return "-"
		}
		return t.AsTime().Format(time.RFC3339)
	}
	t := newTable(w, "OUTAGE", "KIND", "STATE", "FROM", "UNTIL", "BY", "CAUSE")
	for _, o := range outages {
		t.row(o.Name, o.Kind, outageState(o), when(o.From), when(o.Until), o.Author, causeOf(o))
	}
	return t.end()
}

func causeOf(o *v1.Outage) string {
	switch {
	case o.Alarm != "":
		return "alarm " + o.Alarm
	case o.Link != "":
		return "link-down " + o.Link
	}
	return "-"
}

func outageState(o *v1.Outage) string {
	switch {
	case !o.InForce:
		return "planned"
	case o.Alarm != "" && o.Until != nil:
		return "held down"
	}
	return "in force"
}
