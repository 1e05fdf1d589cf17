// Audit checks a Headroom cluster's promises from outside, under load and faults. It shares no
// code with Headroom but the generated API and the Diameter peer of its tests. See README.md in its folder.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"headroom/verify/audit/verdict"
)

var (
	errWrong  = errors.New("FAIL: a promise was broken, or a trial proved nothing")
	errSlow   = errors.New("SLOW: every answer was right, but a target of time was missed or could not be judged")
	errLimits = errors.New("LIMITS: everything held but for the limits that the guarantees state, shown above")
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check Headroom's promises from outside", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newLocalCommand(), newPlayCommand(), newEchoCommand(), newTopologyCommand(), newLoadCommand(), newJudgeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, err)
	switch {
	case errors.Is(err, errLimits):
		os.Exit(4)
	case errors.Is(err, errSlow):
		os.Exit(3)
	default:
		os.Exit(1)
	}
}

// conclude gives the worst that any of the verdicts shows.
func conclude(verdicts ...verdict.Verdict) error {
	slow, limits, judged := false, false, 0
	for _, v := range verdicts {
		for name := range v.Violations {
			switch {
			case name.Documented():
				limits = true
			case name.OfTime():
				slow = true
			default:
				return errWrong
			}
		}
		judged += v.Evidence[verdict.LatenciesJudged]
	}
	if slow || judged == 0 {
		return errSlow
	}
	if limits {
		return errLimits
	}
	fmt.Println("PASS")
	return nil
}
