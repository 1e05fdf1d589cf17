package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// checkThin is a thin link, or with a Class that class's limit on a link.
type checkThin struct {
	ID       string    `json:"id"`
	Class    string    `json:"class,omitempty"`
	Capacity unit.Kbps `json:"capacity_kbps"`
	Sharers  int       `json:"sharers"`
	Fill     float64   `json:"promise_holds_up_to"`
	Severe   bool      `json:"severe"`
}

// listThin has the thinnest first.
func listThin(t *topology.Topology, largest unit.Kbps) []checkThin {
	list := []checkThin{}
	add := func(thin topology.ThinLink, class string, capacity unit.Kbps) {
		// The fill is rounded down, so that the figure shown is itself a promise.
		list = append(list, checkThin{t.Links[thin.Link].ID, class, capacity, thin.Sharers, math.Floor(thin.Fill*1000+1e-9) / 1000, thin.Severe})
	}
	for _, thin := range t.ThinLinks(largest) {
		add(thin, "", t.Links[thin.Link].Capacity)
	}
	for _, thin := range t.ThinLimits(largest) {
		add(thin.ThinLink, thin.Class, thin.Capacity)
	}
	slices.SortStableFunc(list, func(a, b checkThin) int { return cmp.Compare(a.Fill, b.Fill) })
	return list
}

func (s *checkSummary) printThin(out io.Writer) error {
	largest := topology.FormatCapacity(s.Largest)
	if len(s.Thin) == 0 {
		_, err := fmt.Fprintf(out, "No link is thin for requests of up to %s.\n", largest)
		return err
	}
	fmt.Fprintf(out, "Thin links for requests of up to %s: %d.\n", largest, len(s.Thin))
	fmt.Fprintln(out, "A thin link is small for the number of edges that share it. Once it is fuller than its last column says, it can\n"+
		"reject a request that would fit. For other links that figure is 95%. See docs/concepts/false-rejects.md.")
	if slices.ContainsFunc(s.Thin, func(l checkThin) bool { return l.Class != "" }) {
		fmt.Fprintln(out, "A class's limit on a link is shared as a link of its size would be. A thin one is listed with its class.")
	}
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
		if l.Class != "" {
			l.ID += " (class " + l.Class + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.1f%%\n", l.ID, topology.FormatCapacity(l.Capacity), l.Sharers, 100*l.Fill)
	}
	return table.Flush()
}
