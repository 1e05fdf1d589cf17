package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/serve/operator"
)

const aboutOutageTimes = `TIME is such as 2030-05-01T02:00:00Z, or "2030-05-01 02:00" in this machine's time zone, or a time from now, such as 90m.`

func newOutageCommand() *cobra.Command {
	return commandGroup("outage", "Take circuits, ducts and nodes out of service, now or at a planned time", newOutageAddCommand(), newOutageEndCommand(), newOutageListCommand())
}

func newOutageAddCommand() *cobra.Command {
	order := &v1.OutageOrder{}
	cmd := outageCommand(order, &cobra.Command{
		Use:   "add NAME",
		Short: "Route around a circuit, a duct or a node",
		Long: `Reroute every path that crosses NAME. Reservations follow, the most important class first. Outages add up,
and outlast an 'apply'. The cluster must have been given an inventory. It is safe to repeat.

A planned outage starts and ends by itself. Until then, a reservation that would outlast its start or its end
is admitted only if it will fit on the links that it will then have.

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
		Long: `End all of NAME's outages that are in force, those of alarms too. If none is, call off the next that is planned.
Paths go back as far as the other outages let them, and reservations follow.

` + aboutOutageTimes,
		Example: "  headroom outage end river",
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

// timeFlag reads a TIME.
type timeFlag struct{ into **timestamppb.Timestamp }

func (*timeFlag) Type() string   { return "TIME" }
func (*timeFlag) String() string { return "" }

func (f *timeFlag) Set(text string) error {
	if wait, err := time.ParseDuration(text); err == nil {
		*f.into = timestamppb.New(time.Now().Add(wait))
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if at, err := time.ParseInLocation(layout, strings.ToUpper(strings.Replace(strings.TrimSpace(text), " ", "T", 1)), time.Local); err == nil {
			*f.into = timestamppb.New(at)
			return nil
		}
	}
	return errors.New("it is neither a time such as 2030-05-01T02:00:00Z, nor a time from now such as 90m")
}

// aim makes an order to end an outage call off the next planned one, if none is in force. It is done once, or a repeat would end one more.
func aim(order *v1.OutageOrder, outages []*v1.Outage) {
	named := slices.DeleteFunc(slices.Clone(outages), func(o *v1.Outage) bool { return !slices.Contains(routing.Meanings(order.Name), o.Kind+":"+o.Name) })
	for _, o := range named {
		asListed := order.From != nil && o.From.Seconds == order.From.Seconds // A list shows whole seconds.
		if order.End && (asListed || order.From == nil && !named[0].InForce) {
			order.From = o.From
			return
		}
	}
}

func (a *admin) orderOutage(order *v1.OutageOrder) error {
	var first *v1.GetOutagesResponse
	var made *v1.ChangeOutagesResponse
	err := persist(a.cmd.Context(), a.patience, func() error {
		seen, err := adminCallWithin[v1.GetOutagesResponse](a, linkStateTimeout, v1.AdminService_GetOutages_FullMethodName, &v1.GetOutagesRequest{})
		if err != nil {
			return err
		}
		if first == nil {
			first = seen
			aim(order, seen.Outages)
		}
		request := &v1.ChangeOutagesRequest{Orders: []*v1.OutageOrder{order}, Basis: seen.Basis}
		made, err = adminCall[v1.ChangeOutagesResponse](a, v1.AdminService_ChangeOutages_FullMethodName, request)
		return err
	}, codes.Unavailable, codes.DeadlineExceeded, codes.Aborted)
	if err != nil {
		return err
	}
	a.result.Applied, a.result.Version, a.result.Hazards = made.Changed, plan.Version(made.PlanVersion), isolationWarning(made.Isolated)
	step := placement.Step{Verb: placement.Add, Kind: "outage", Name: order.Name, Detail: fmt.Sprintf("paths rerouted: %d", made.ReroutedPaths)}
	if order.End {
		step.Verb = placement.Remove
	}
	switch {
	case made.Changed:
		a.result.Changes = append(a.result.Changes, step)
		a.say("The topology is now version %d. Paths rerouted: %d.\n", made.PlanVersion, made.ReroutedPaths)
	case order.End:
		a.say("%s has no such outage, so nothing was changed.\n", order.Name)
	default:
		a.say("%s has this outage already.\n", order.Name)
	}
	a.cmd.PrintErr(strings.Join(append(a.result.Hazards, ""), "\n"))
	return printOutages(a.talk, made.Outages)
}

func isolationWarning(edges []string) []string {
	if len(edges) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("No circuits are left for some paths of %s, so their reservations are stranded, and new ones get LINK_DOWN.", someOf(edges))}
}

// rehearseOutage tries a planned outage with the reservations that are live now, and the other outages that will be in force at its start.
func (a *admin) rehearseOutage(order *v1.OutageOrder) error {
	p, err := a.survey()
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
	t := newTable(w, "OUTAGE", "KIND", "STATE", "FROM", "UNTIL", "BY", "ALARM")
	for _, o := range outages {
		t.row(o.Name, o.Kind, outageState(o), when(o.From), when(o.Until), o.Author, cmp.Or(o.Alarm, "-"))
	}
	return t.end()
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
