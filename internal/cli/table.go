package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// table lines up columns for people.
type table struct{ w *tabwriter.Writer }

func newTable(w io.Writer, headings ...string) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(cells ...string) {
	for i, cell := range cells {
		cells[i] = printable(cell)
	}
	fmt.Fprintln(t.w, strings.Join(cells, "\t"))
}

func (t table) end() error { return t.w.Flush() }

// printable quotes text that could break a table's lines or steer the terminal.
func printable(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(s)
	}
	return s
}

// printMessage writes what the API's JSON would be, with spacing that does not vary.
func printMessage(w io.Writer, m proto.Message) error {
	text, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
	if err != nil {
		return err
	}
	var indented bytes.Buffer
	if err := json.Indent(&indented, text, "", "  "); err != nil {
		return err
	}
	_, err = fmt.Fprintln(w, &indented)
	return err
}

func roundedRate(kbps float64) string {
	if kbps == 0 {
		return "0"
	}
	return topology.FormatCapacity(topology.RoundCapacity(unit.Kbps(kbps)))
}

func wholeNumber(n float64) string { return strconv.FormatFloat(n, 'f', 0, 64) }

// moment gives a time both ways, as in "2030-05-01T12:00:00Z (in 59m58s)".
func moment(t *timestamppb.Timestamp) string {
	if t == nil {
		return "-"
	}
	stamp, left := t.AsTime().Format(time.RFC3339), time.Until(t.AsTime()).Round(time.Second)
	if left <= 0 {
		return stamp + " (due)"
	}
	return fmt.Sprintf("%s (in %s)", stamp, topology.FormatDuration(left))
}

// someOf lists the first few names.
func someOf(names []string) string {
	const shown = 8
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}
