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

	"headroom/internal/config/placement"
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
	var text bytes.Buffer
	if err := indentMessage(&text, "", m); err != nil {
		return err
	}
	_, err := fmt.Fprintln(w, &text)
	return err
}

var messageJSON = protojson.MarshalOptions{EmitDefaultValues: true}

func indentMessage(to *bytes.Buffer, prefix string, m proto.Message) error {
	text, err := messageJSON.Marshal(m)
	if err != nil {
		return err
	}
	return json.Indent(to, text, prefix, "  ")
}

// printMessageLine is printMessage on one line.
func printMessageLine(w io.Writer, m proto.Message) error {
	text, err := messageJSON.Marshal(m)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(json.RawMessage(text))
}

func printJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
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
	return momentFrom(time.Now(), t.AsTime())
}

// pastMoment is moment for a time that has passed, to the millisecond.
func pastMoment(t *timestamppb.Timestamp) string {
	if t == nil {
		return "unknown"
	}
	return fmt.Sprintf("%s (%s ago)", t.AsTime().Format(millisecondTime), topology.FormatDuration(max(time.Since(t.AsTime()), 0).Round(time.Second)))
}

const millisecondTime = "2006-01-02T15:04:05.000Z07:00"

func momentFrom(now, t time.Time) string {
	stamp, left := t.Format(time.RFC3339), t.Sub(now).Round(time.Second)
	if left <= 0 {
		return stamp + " (due)"
	}
	return fmt.Sprintf("%s (in %s)", stamp, topology.FormatDuration(left))
}

// someOf lists the first few names.
func someOf(names []string) string { return placement.SomeOf(names) }
