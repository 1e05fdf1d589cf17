// Package cli is the headroom command line, with one file for each subcommand.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"headroom/internal/core/view"
	"headroom/internal/host/daemon"
)

// Exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
	// exitForGood tells a supervisor not to start an edge again: deploy/headroom.service names it.
	exitForGood = 3
	// exitUnbacked says that an edge has stopped, and that its folder must be kept.
	exitUnbacked = 4
)

// addCommands lists the subcommands under the headings that help shows.
func addCommands(root *cobra.Command) {
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run a cluster:", newUpCommand(), newRouteCommand(), newCheckCommand(), newInitCommand(), newEdgeCommand(), newGatewayCommand(), newCertCommand())
	group("Reserve:", newReserveCommand(), newModifyCommand(), newExtendCommand(), newReleaseCommand(), newGetCommand(), newListCommand(), newEventsCommand(), newExportCommand(),
		newRejectionsCommand())
	group("See and change a cluster:", newStatusCommand(), newLinkCommand(), newTopologyCommand(), newHistoryCommand(), newApplyCommand(), newRetireCommand(),
		newTokenCommand(), newFinishUpgradeCommand())
	group("Answer a fault:", newOutageCommand(), newLinkDownCommand(), newLinkUpCommand(), newFenceCommand(), newAttestCommand(), newRefoundCommand(), newPutBackCommand(),
		newRescueCommand())
	group("Test and measure:", newFaultCommand(), newBenchCommand(), newSimCommand(), newScenarioCommand(), newJudgeCommand())
	root.AddCommand(newVersionCommand())
}

// commandGroup makes a command that only holds others.
func commandGroup(name, short string, commands ...*cobra.Command) *cobra.Command {
	var uses []string
	for _, cmd := range commands {
		uses = append(uses, fmt.Sprintf("'headroom %s %s'", name, cmd.Use))
	}
	group := &cobra.Command{
		Use: name, Short: short, Args: cobra.ArbitraryArgs,
		RunE: func(*cobra.Command, []string) error { return usagef("say %s", strings.Join(uses, " or ")) },
	}
	group.AddCommand(commands...)
	return group
}

// usageError is a mistake in the command line that only a command's handler can see.
type usageError struct{ error }

// usagef makes an error that is followed by a pointer to the command's help.
func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Run carries out one command line and returns its exit code. Cancelling ctx asks it to stop.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "headroom",
		Short:         "Admit bandwidth reservations at the edge without ever overbooking a link",
		Version:       view.Release,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommands(root)
	root.SetArgs(append([]string{}, args...)) // Cobra would take nil to mean os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)

	// Whatever fails before a handler starts is a mistake in the command line.
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		started = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	_, _ = fmt.Fprintf(stderr, "headroom: %v\n", err)
	if !started || errors.As(err, new(usageError)) {
		if !started && cmd != root && !cmd.HasSubCommands() {
			_, _ = fmt.Fprintf(stderr, "Usage: %s\n", cmd.UseLine())
		}
		_, _ = fmt.Fprintf(stderr, "Try '%s --help'.\n", cmd.CommandPath())
		return exitUsage
	}
	if errors.Is(err, daemon.ErrSuperseded) || errors.Is(err, daemon.ErrRetired) {
		return exitForGood
	}
	if errors.Is(err, daemon.ErrUnbacked) {
		return exitUnbacked
	}
	return exitFailed
}
