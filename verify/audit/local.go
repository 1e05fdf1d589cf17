package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"headroom/verify/audit/trial"
	"headroom/verify/audit/verdict"
)

func newLocalCommand() *cobra.Command {
	var seed, mixes uint64
	var only []string
	var parallel int
	cmd := &cobra.Command{Use: "local HEADROOM_BINARY", Short: "Run and judge every trial on this machine", Args: cobra.ExactArgs(1)}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "draws the requests and the random faults")
	cmd.Flags().Uint64Var(&mixes, "mixes", 2, "how many trials of random faults")
	cmd.Flags().StringSliceVar(&only, "only", nil, "run only the trials whose names match these patterns, such as 'random-*'")
	cmd.Flags().IntVar(&parallel, "parallel", 4, "into how many lanes to part the cores; a trial takes one or two, and each should have eight")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := os.MkdirTemp("", "audit-")
		if err != nil {
			return err
		}
		fmt.Println("Records and the edges' logs are kept in", dir)

		chosen := func(t trial.Trial) bool {
			return only == nil || slices.ContainsFunc(only, func(pattern string) bool {
				matched, _ := filepath.Match(pattern, t.Name) // a bad pattern matches nothing, which is reported
				return matched
			})
		}
		if slices.ContainsFunc(trial.Together(mixes), func(t trial.Trial) bool { return t.Upgrades && chosen(t) }) {
			if err := trial.BuildPrevious(cmd.Context(), dir); err != nil {
				return err
			}
		}

		free, err := newLanes(parallel)
		if err != nil {
			return err
		}
		var mu sync.Mutex
		var verdicts []verdict.Verdict
		var running errgroup.Group
		start := func(t trial.Trial, width int) {
			if !chosen(t) {
				return
			}
			cores, giveBack := free.take(width)
			running.Go(func() error {
				defer giveBack()
				v, err := playApart(cmd.Context(), cores, args[0], filepath.Join(dir, t.Name), seed, mixes)
				if err != nil {
					return fmt.Errorf("%s: %w", t.Name, err)
				}
				mu.Lock()
				defer mu.Unlock()
				fmt.Printf("\n== %s\n", t.Name)
				v.Print(os.Stdout, 2)
				verdicts = append(verdicts, v)
				return nil
			})
		}
		start(trial.Quiet, cap(free))
		for _, t := range trial.Together(mixes) {
			start(t, t.Lanes())
		}
		if err := running.Wait(); err != nil {
			return err
		}
		if verdicts == nil {
			return errors.New("no trial matches --only")
		}
		return conclude(verdicts...)
	}
	return cmd
}
