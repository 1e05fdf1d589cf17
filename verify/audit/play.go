package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"headroom/verify/audit/control"
	"headroom/verify/audit/history"
	"headroom/verify/audit/trial"
)

const recordFile = "record"

// playApart runs the trial that dir is named for in a process of its own. On a shared heap, one
// trial's record being gathered and judged stops the loads of all the others. A script that failed gives its record too.
func playApart(ctx context.Context, binary, dir string, seed, mixes uint64) (*history.Record, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := exec.CommandContext(ctx, self, "play", "--seed", fmt.Sprint(seed), "--mixes", fmt.Sprint(mixes), "--", binary, dir)
	child.Stderr = os.Stderr
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) } // it has a cluster to stop
	failed := child.Run()
	record, err := history.Load(filepath.Join(dir, recordFile))
	return record, errors.Join(failed, err)
}

func newPlayCommand() *cobra.Command {
	var seed, mixes uint64
	cmd := &cobra.Command{Use: "play HEADROOM_BINARY DIR", Hidden: true, Args: cobra.ExactArgs(2)}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "as for local")
	cmd.Flags().Uint64Var(&mixes, "mixes", 0, "as for local")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		trials, name := append(trial.Together(mixes), trial.Quiet), filepath.Base(args[1])
		i := slices.IndexFunc(trials, func(t trial.Trial) bool { return t.Name == name })
		if i < 0 {
			return fmt.Errorf("no trial is named %q", name)
		}
		record, err := trials[i].Run(cmd.Context(), args[0], args[1], seed)
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
		if record == nil {
			return err
		}
		return errors.Join(err, record.Save(filepath.Join(args[1], recordFile)))
	}
	return cmd
}

func newEchoCommand() *cobra.Command {
	return &cobra.Command{Use: control.Command + " DIR", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(_ *cobra.Command, args []string) error {
		return control.Serve(os.Stdin, os.Stdout, args[0])
	}}
}
