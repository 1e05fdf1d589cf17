package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"headroom/internal/lab/judge"
)

// Text writes a summary for a terminal. The verdict comes last, where the eye ends up.
func Text(w io.Writer, res *judge.Result) error {
	const linksShown, linkRows = 3, 5
	var b strings.Builder
	say := func(format string, args ...any) { b.WriteString(Printable(fmt.Sprintf(format, args...)) + "\n") }
	say("%s: %s", res.Name, headline(res))
	say("%s", upgrade(res))
	for _, s := range summarise(res, linksShown, linkRows) {
		say("%s", s.Title)
		for _, l := range s.Lines {
			say("  %-20s %s", l.Label, l.Value)
		}
		table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
		for _, row := range s.Table {
			for _, cell := range row {
				fmt.Fprint(table, Printable(cell), "\t")
			}
			fmt.Fprintln(table)
		}
		_ = table.Flush() // a Builder takes every write
	}
	say("")
	for _, v := range res.Violations {
		for _, example := range v.Examples {
			say("%s: %s", v.Kind, example)
		}
	}
	say("%s", verdict(res))
	_, err := io.WriteString(w, b.String())
	return err
}
