package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
)

// reportFlags say where the verdict on a run goes. bench, sim and judge share them.
type reportFlags struct {
	json                bool
	html, plots, record string
	figures             string
}

func (f *reportFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.json, "json", false, "print every figure as JSON instead of the summary")
	flags.StringVar(&f.figures, "figures", "", "write that JSON to this `FILE`")
	flags.StringVar(&f.html, "report", f.html, "write an HTML report with plots to this `FILE`")
	flags.StringVar(&f.plots, "plots", "", "write each plot as an SVG file into this `DIR`")
	flags.StringVar(&f.record, "record", "", "save the clients' record to this `FILE`, for 'headroom judge'")
}

// check finds a mistyped folder before a long run rather than after it.
func (f *reportFlags) check() error {
	for _, path := range []string{f.html, f.record, f.figures} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return usagef("cannot write %s: %w", path, err)
		}
	}
	return nil
}

func (f *reportFlags) save(rec *record.Record) error {
	if f.record == "" {
		return nil
	}
	return writeOutput(f.record, rec.Encode)
}

// emit judges a run and writes all that was asked for. It fails if the run did.
func (f *reportFlags) emit(cmd *cobra.Command, rec *record.Record) error {
	errs := []error{f.save(rec)}
	res := judge.Judge(rec)
	show := report.Text
	if f.json {
		show = report.JSON
	}
	errs = append(errs, show(cmd.OutOrStdout(), res), f.draw(cmd, res))
	if f.figures != "" {
		errs = append(errs, writeOutput(f.figures, func(w io.Writer) error { return report.JSON(w, res) }))
	}
	if !res.Pass {
		errs = append(errs, fmt.Errorf("the run failed: %s", res.Violations[0].Kind))
	}
	return errors.Join(errs...)
}

func (f *reportFlags) draw(cmd *cobra.Command, res *judge.Result) error {
	if f.html != "" {
		if err := writeOutput(f.html, func(w io.Writer) error { return report.HTML(w, res) }); err != nil {
			return err
		}
		cmd.PrintErrf("Plots are in %s\n", f.html)
	}
	if f.plots == "" {
		return nil
	}
	errs := []error{os.MkdirAll(f.plots, 0o750)}
	for _, name := range report.Plots() {
		errs = append(errs, writeOutput(filepath.Join(f.plots, name+".svg"), func(w io.Writer) error { return report.SVG(w, res, name) }))
	}
	return errors.Join(errs...)
}

func writeOutput(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	return errors.Join(write(w), w.Flush(), file.Close())
}
