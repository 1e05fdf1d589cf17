package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"headroom/verify/audit/control"
	"headroom/verify/audit/trial"
	"headroom/verify/audit/verdict"
)

const recordFile = "record"

// playApart runs and judges the trial that dir is named for in a process of its own, on the listed cores.
// On a shared heap, one trial's record being gathered and judged stops the loads of all the others.
func playApart(ctx context.Context, cores, binary, dir string, seed, mixes uint64) (v verdict.Verdict, _ error) {
	self, err := os.Executable()
	if err != nil {
		return v, err
	}
	child := exec.CommandContext(ctx, "taskset", "--cpu-list", cores, self, "play", "--seed", fmt.Sprint(seed), "--mixes", fmt.Sprint(mixes), "--", binary, dir)
	child.Stderr = os.Stderr
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) } // it has a cluster to stop
	judged, err := child.Output()
	if err != nil {
		return v, err
	}
	err = json.Unmarshal(judged, &v)
	return v, err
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
		if record == nil {
			return err
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		}
		if err := record.Save(filepath.Join(args[1], recordFile)); err != nil {
			return err
		}
		v := verdict.Judge(record, trials[i].Needs...)
		if err != nil {
			v.Violations[verdict.Empty] = append(v.Violations[verdict.Empty], "a step of the script failed, as printed above")
		}
		return json.NewEncoder(os.Stdout).Encode(v)
	}
	return cmd
}

func newEchoCommand() *cobra.Command {
	return &cobra.Command{Use: control.Command + " DIR", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(_ *cobra.Command, args []string) error {
		return control.Serve(os.Stdin, os.Stdout, args[0])
	}}
}
