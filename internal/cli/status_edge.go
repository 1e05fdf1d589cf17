package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/serve/operator"
)

// edgeStatus goes to the edge itself unless told otherwise, since one that is cut off from its
// peers can still say so.
func edgeStatus(cmd *cobra.Command, to *target, name string) error {
	ask := func(through target, id string) error {
		return query(cmd, &through, v1.StatusServiceClient.GetEdge, &v1.GetEdgeRequest{Id: id}, printEdge)
	}
	if to.namesEdge() {
		return ask(*to, name)
	}
	itself := *to
	itself.edge = name
	if to.hasSpare() && !to.hasSpareFor(name, "") && itself.refusesItsToken(cmd.Context()) { // A steward machine may be shown the spare.
		return ask(*to, name)
	}
	return ask(itself, "") // A standby that alone answers speaks for its edge, even before it leads.
}

func printEdge(w io.Writer, e *v1.GetEdgeResponse) error {
	state := "ready"
	switch {
	case standsBy(e):
		state = "standing by"
	case e.Alone && e.WhyItAdmitsNothing != "":
		state = printable(e.WhyItAdmitsNothing)
	case e.Alone:
		state = "going on alone: it is waiting for " + e.Waiting
	case !e.Ready:
		state = "not ready: it is waiting for " + e.Waiting
	case e.DiskStalled, e.LogFull:
		state = "running, but admits nothing new"
	case strings.HasPrefix(e.WhyItAdmitsNothing, "fenced"): // The fence is described below.
		state = "fenced, and admits nothing new"
	case e.WhyItAdmitsNothing != "":
		state = "running, but admits nothing new: " + printable(e.WhyItAdmitsNothing)
	}
	fmt.Fprintf(w, "%s is %s. Topology version %d. Release %s.\n%s", e.Id, state, e.PlanVersion, printable(e.Version), labelsInWords(e.Labels))
	if e.StewardMachine {
		return printMachine(w, e)
	}
	if printPair(w, e.Pair); standsBy(e) {
		return nil
	}
	printRecovery(w, e)
	if e.SpendsUntil != nil {
		fmt.Fprintf(w, "On the links of stewards that it has not reached yet, it admits and renews from the quota in its log until %s.\n", moment(e.SpendsUntil))
	}
	switch {
	case e.WhyItAdmitsNothing == operator.DiskNotSaving:
		fmt.Fprintln(w, "Its disk is not saving, so it confirms nothing.")
	case e.DiskStalled:
		fmt.Fprintln(w, "Its log has filled its disk, so it takes no new reservation until some end. Add space.")
	case e.LogFull:
		fmt.Fprintf(w, "Its log has reached copy_size, so it takes no new reservation until some end. Raise that well above %s.\n", roundedSize(e.CopySizeNeeded))
	}
	if e.ClockSuspect {
		fmt.Fprintf(w, "Its clock is not confirmed by its peers (offset %s), so it admits nothing.\n", e.ClockOffset.AsDuration().Round(time.Millisecond))
	}
	if e.ClockDriftPpm != nil {
		fmt.Fprintf(w, "Its oscillator drifts by %+d ppm, which it allows for.\n", *e.ClockDriftPpm)
	}
	if hasTakenALog := e.Ready || e.Proof != ""; !hasTakenALog {
		return nil
	}
	return printHoldings(w, e)
}

func printHoldings(w io.Writer, e *v1.GetEdgeResponse) error {
	fmt.Fprintf(w, "Reservations: %d", e.Reservations)
	if e.Restored > 0 {
		fmt.Fprintf(w, ", of which %d unconfirmed", e.Restored)
	}
	if e.Stranded > 0 {
		fmt.Fprintf(w, ", with %d stranded on a link that is down or off their path", e.Stranded)
	}
	if e.StrandedKbps > 0 {
		fmt.Fprintf(w, " (%s)", roundedRate(e.StrandedKbps))
	}
	fmt.Fprintf(w, ".\nAdmits since it started: %s. Rejects: %s.\n", wholeNumber(e.Admits), rejectsInWords(e.Rejects))
	if o := e.Overdue; o != nil {
		fmt.Fprintf(w, "Past their expiries: %d, which keep up to %s until they are released, or until %s. No stopwatch, or clock that cannot be set, measured how long the edge was down.\n",
			o.Reservations, roundedRate(o.Kbps), moment(o.Until))
	}
	var backups []string
	for _, b := range e.Backups {
		if b.CaughtUp {
			backups = append(backups, b.Edge)
		} else {
			backups = append(backups, b.Edge+" (behind)")
		}
	}
	fmt.Fprintf(w, "Backups: %s.\n\n", cmp.Or(strings.Join(backups, ", "), "none"))

	t := newTable(w, "LINK", "STEWARD", "QUOTA", "RESERVED", "SLACK", "STATE")
	row := func(name, steward string, quota, reserved float64, state string) {
		t.row(name, steward, roundedRate(quota), roundedRate(reserved), roundedRate(max(quota-reserved, 0)), state)
	}
	for _, s := range e.Shares {
		row(s.Link, s.Steward, s.QuotaKbps, s.ReservedKbps, shareState(s))
		for _, limit := range s.Limits {
			state := ""
			if limit.Full {
				state = "limit reached: admits this class and later ones only from slack"
			}
			row("  class "+limit.Class, "", limit.QuotaKbps, limit.ReservedKbps, state)
		}
	}
	return t.end()
}

func printMachine(w io.Writer, e *v1.GetEdgeResponse) error {
	if e.DiskStalled {
		fmt.Fprintln(w, "Its disk is not saving, so it commits nothing.")
	}
	if e.ClockSuspect {
		fmt.Fprintf(w, "Its clock is not confirmed by its peers (offset %s).\n", e.ClockOffset.AsDuration().Round(time.Millisecond))
	}
	_, err := fmt.Fprintln(w, "It is a steward machine, and takes no requests. 'headroom status' shows the stewards that it leads.")
	return err
}

func printRecovery(w io.Writer, e *v1.GetEdgeResponse) {
	if e.Verdict != "" {
		fmt.Fprintf(w, "Its start: %s.\n", e.Verdict)
	}
	command := "headroom fence end " + topology.TargetOf(e.Id)
	if len(e.AwaitedBackups) > 0 {
		fmt.Fprintf(w, "Power up or reconnect %s. Otherwise 'headroom attest %s' gives up whatever only they have.\n"+
			"If such a backup is running, its disk may be failing to read the copy. Its log would say so.\n", someOf(e.AwaitedBackups), topology.TargetOf(e.Id))
	}
	if e.AwaitedHome != "" {
		fmt.Fprintf(w, "It goes on by itself once it reaches a leader of steward %s. 'headroom status' says whether that has one.\n", e.AwaitedHome)
	}
	if e.NoNewIdsUntil != nil && e.Ready {
		fmt.Fprintf(w, "It admits nothing new until %s, since no other node can say that its disk is current. Renewals go on only where a link has room beside the fence, with no raise or move. After a mere power loss, run '%s'.\n",
			moment(e.NoNewIdsUntil), command)
	}
	if e.DatesWantedUntil != nil {
		fmt.Fprintf(w, "Until %s it rejects a new Reserve that has no madeAt, since it may have lost a Release. The Go client, the gate and Rx add that by themselves.\n", moment(e.DatesWantedUntil))
	}
	if e.FencedPaths > 0 {
		fmt.Fprintf(w, "It admits nothing on %d of its %d paths, whose links have no room beside its fence.\n", e.FencedPaths, e.Paths)
	}
	if e.FencedUntil != nil && e.DoubtUntil == nil {
		fmt.Fprintf(w, "A refounding has fenced its old quota until %s; '%s' gives it back sooner.\n", moment(e.FencedUntil), command)
	} else if e.FencedUntil != nil {
		fmt.Fprintf(w, "Its old quota is fenced until %s; '%s' gives it back sooner. Until then, an id that it does not know may be that of a reservation which it has lost.\n", moment(e.FencedUntil), command)
		fmt.Fprintf(w, "Its restored log reaches %s. Before this start it was last heard at about %s.\n", pastMoment(e.RestoredTo), pastMoment(e.LastHeard))
	}
	for _, f := range slices.Backward(e.Fences) {
		if f.LeasedUntil != nil {
			fmt.Fprintf(w, "The old disk could boot cut off and admit until %s. Before then that command needs --never-again, with which you promise that the old disk will never start again.\n", moment(f.LeasedUntil))
			break
		}
	}
	for _, f := range slices.Backward(e.Fences) {
		if f.ShrinksAt != nil {
			fmt.Fprintf(w, "Its fence shrinks to what its long reservations could use at %s.\n", moment(f.ShrinksAt))
			break
		}
	}
	if slices.ContainsFunc(e.Fences, (*v1.Fence).GetEarlier) {
		fmt.Fprintln(w, "It has a fence of an earlier start, which may cover reservations that it has forgotten, if a disk was lost then.")
	}
	switch {
	case e.PowerLoss == v1.PowerLoss_POWER_LOSS_FREE:
		fmt.Fprintln(w, "A power loss would cost nothing, because its disk is trusted.")
	case e.Pair.GetPaired():
		fmt.Fprintf(w, "A power loss of one half would cost nothing. One of both would fence its quota, because %s.\n", e.WhyPowerLossFences)
	default:
		fmt.Fprintf(w, "A power loss would fence its quota, because %s.\n", e.WhyPowerLossFences)
	}
	if e.SyncsOnce {
		fmt.Fprintln(w, "Its drive is trusted never to drop a sync, so each write takes only one.")
	}
	if !e.KeepsMark {
		fmt.Fprintln(w, "A crash of its process would count as a power loss, because it has no place for its boot mark; its log says why.")
	}
}

func shareState(s *v1.Share) string {
	state, shrinks := "ok", s.ShortHorizon != nil && s.ShortHorizon.AsTime().Before(s.Horizon.AsTime())
	switch {
	case s.Down:
		state = "down: admits and extends nothing"
	case !s.CheckedIn && s.Horizon == nil: // An edge that goes on alone has a horizon.
		state = "catching up: admits nothing"
	case s.CutOff && shrinks && time.Now().After(s.ShortHorizon.AsTime()):
		state = "cut off past its short horizon: admits only within its long allowance, to expire by " + moment(s.Horizon)
	case s.CutOff && shrinks:
		state = "cut off: admits only from slack, to expire by " + moment(s.ShortHorizon) + ", or within its long allowance by " + moment(s.Horizon)
	case s.CutOff:
		state = "cut off: admits only from slack, to expire by " + moment(s.Horizon)
	case s.Full:
		state = "link full: admits only from slack"
	}
	if s.FencedKbps > 0 {
		state += "; " + roundedRate(s.FencedKbps) + " of old quota is fenced"
	}
	return state
}

func (t *target) refusesItsToken(ctx context.Context) bool {
	c, err := t.oneEdge()
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer c.Close()
	ctx, cancel := probeContext(ctx, c.address)
	defer cancel()
	_, err = c.edgeOnceStarted(ctx)
	return refusesToken(err)
}
