package cli

import (
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"headroom/internal/lab/gather"
	"headroom/internal/lab/record"
)

type judgeFlags struct {
	out            reportFlags
	listen, events string
	gather         gather.Config
	eventsError    time.Duration
	focus, hotEdge string
}

func newJudgeCommand() *cobra.Command {
	var f judgeFlags
	cmd := &cobra.Command{
		Use:   "judge (RECORD... | --listen ADDR --parts N)",
		Short: "Judge a saved record, or the parts of a run on many machines",
		Long: `Merge the records of one run and judge them, as bench does with its own.

With --listen it gathers a run: it gives each 'bench --upload' a common start time once all are
ready, serves as their common clock, and receives their records. It asks for no credentials, so
listen only on a network that you trust.

--events attaches faults that were made from outside. Its lines are at,action,target[,done], with
times as RFC 3339 or Unix seconds. The exit code is 1 if the run failed.`,
		Example: `  headroom judge run.record --report run.html
  headroom judge --listen :7099 --parts 400 --record run.record
  headroom judge run.record --events faults.csv`,
		RunE: f.run,
	}
	f.out.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "gather a run's parts on this `ADDR`")
	flags.IntVar(&f.gather.Parts, "parts", 0, "how many parts to wait for")
	flags.DurationVar(&f.gather.Lead, "lead", 10*time.Second, "time from the last part's being ready until the start")
	flags.TimeVar(&f.gather.NotBefore, "start-at", time.Time{}, []string{time.RFC3339}, "start no earlier than this RFC 3339 `TIME`")
	flags.DurationVar(&f.gather.Patience, "patience", 3*time.Minute, "give up the missing parts once none of them has been heard from for this long")
	flags.StringVar(&f.events, "events", "", "CSV `FILE` of faults made from outside, read once the run is over")
	flags.DurationVar(&f.eventsError, "events-error", 100*time.Millisecond, "how far that file's clock may be from the run's")
	flags.StringVar(&f.focus, "focus", "", "the `LINK` to plot (default: the one that refused most)")
	flags.StringVar(&f.hotEdge, "hot-edge", "", "the `EDGE` to report apart")
	cmd.MarkFlagsRequiredTogether("listen", "parts")
	return cmd
}

func (f *judgeFlags) run(cmd *cobra.Command, files []string) error {
	switch {
	case (f.listen == "") == (len(files) == 0):
		return usagef("give either record files or --listen")
	case f.listen != "" && f.gather.Parts < 1:
		return usagef("--parts must be at least 1")
	case f.gather.Lead < 2*time.Second || f.gather.Patience <= 0 || f.eventsError < 0:
		return usagef("--lead must be at least 2s, --patience above zero, and --events-error not negative")
	}
	if err := f.out.check(); err != nil {
		return err
	}
	// Records hold no pointers, so collecting often costs little and saves gigabytes.
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	rec, err := f.load(cmd, files)
	if err != nil {
		return err
	}
	// The record is saved first, so that a mistake in what follows does not cost the run.
	if err := f.out.save(rec); err != nil {
		return err
	}
	f.out.record = ""
	if err := f.annotate(rec); err != nil {
		return err
	}
	return f.out.emit(cmd, rec)
}

func (f *judgeFlags) load(cmd *cobra.Command, files []string) (*record.Record, error) {
	if f.listen != "" {
		l, err := net.Listen("tcp", f.listen)
		if err != nil {
			return nil, err
		}
		cmd.PrintErrf("Waiting for %d parts on %s\n", f.gather.Parts, l.Addr())
		f.gather.Progress = cmd.ErrOrStderr()
		return gather.Collect(cmd.Context(), l, f.gather)
	}
	var merger record.Merger
	for _, path := range files {
		err := readInput(path, func(file *os.File) error {
			part, err := record.Decode(file)
			if err != nil {
				return err
			}
			return merger.Add(part)
		})
		if err != nil {
			return nil, err
		}
	}
	return merger.Record(), nil
}

func (f *judgeFlags) annotate(rec *record.Record) error {
	if f.focus != "" || f.hotEdge != "" {
		rec.Focus, rec.HotEdge, rec.Pinned = f.focus, f.hotEdge, true
	}
	if _, ok := rec.Network.FindLink(f.focus); !ok && f.focus != "" {
		return usagef("the run has no link %q", f.focus)
	}
	if _, ok := rec.Network.FindEdge(f.hotEdge); !ok && f.hotEdge != "" {
		return usagef("the run has no edge %q", f.hotEdge)
	}
	if f.events == "" {
		return nil
	}
	return readInput(f.events, func(file *os.File) error { return rec.AttachEvents(file, f.eventsError) })
}

func readInput(path string, read func(*os.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
