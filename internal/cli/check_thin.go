package cli

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"headroom/internal/config/topology"
)

func (s *checkSummary) printThin(out io.Writer) error {
	largest := topology.FormatCapacity(s.Largest)
	if len(s.Thin) == 0 {
		_, err := fmt.Fprintf(out, "No link is thin for requests of up to %s.\n", largest)
		return err
	}
	fmt.Fprintf(out, "Thin links for requests of up to %s: %d.\n", largest, len(s.Thin))
	fmt.Fprintln(out, "A thin link is small for the number of edges that share it. Once it is fuller than its last column says, it can\n"+
		"reject a request that would fit. For other links that figure is 95%. See docs/concepts/false-rejects.md.")
	severe := slices.DeleteFunc(slices.Clone(s.Thin), func(l checkThin) bool { return !l.Severe })
	mild := slices.DeleteFunc(slices.Clone(s.Thin), func(l checkThin) bool { return l.Severe })
	if err := printThinLinks(out, "These have less than ten such requests for each sharer, and can reject well before they are full. Widen them first.", severe); err != nil {
		return err
	}
	return printThinLinks(out, "These have at least ten such requests for each sharer, and seldom reject until they are nearly full.", mild)
}

func printThinLinks(out io.Writer, heading string, links []checkThin) error {
	if len(links) == 0 {
		return nil
	}
	fmt.Fprintf(out, "\n%s\n", heading)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "LINK\tCAPACITY\tSHARERS\tPROMISE HOLDS UP TO")
	for _, l := range links {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.1f%%\n", l.ID, topology.FormatCapacity(l.Capacity), l.Sharers, 100*l.Fill)
	}
	return table.Flush()
}
