// Package cli is the headroom command line, with one file for each subcommand.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
)

func commands() []*cobra.Command {
	return []*cobra.Command{
		newUpCommand(),
		newInitCommand(),
		newEdgeCommand(),
		newFaultCommand(),
		newCertCommand(),
		newCheckCommand(),
		newScenarioCommand(),
		newReserveCommand(),
		newReleaseCommand(),
		newListCommand(),
		newStatusCommand(),
		newLinkCommand(),
		newApplyCommand(),
		newRetireCommand(),
		newFenceCommand(),
		newRefoundCommand(),
		newSimCommand(),
		newBenchCommand(),
		newJudgeCommand(),
		newVersionCommand(),
	}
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
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(commands()...)
	root.SetArgs(append([]string{}, args...)) // cobra takes nil to mean os.Args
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
		_, _ = fmt.Fprintf(stderr, "Try '%s --help'.\n", cmd.CommandPath())
		return exitUsage
	}
	return exitFailed
}
