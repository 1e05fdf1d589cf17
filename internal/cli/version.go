package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "headroom %s %s %s/%s (feature version %d)\n", view.Release, runtime.Version(), runtime.GOOS, runtime.GOARCH, plan.SupportedFeatures)
			return err
		},
	}
}
