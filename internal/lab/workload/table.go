package workload

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"headroom/internal/config/topology"
)

// Limits on a CSV file.
const (
	MaxLineBytes  = 64 << 10
	maxTitleLines = 20 // above the header
)

const (
	readAhead  = 16 << 10
	lineBudget = MaxLineBytes + readAhead
)

// table reads a CSV file by the names of its columns, however a spreadsheet has saved it.
type table struct {
	file    *os.File
	budget  io.LimitedReader // stops an unclosed quote from reading a huge file into one field
	csv     *csv.Reader
	skipped int // lines up to and including the header

	names     []string
	positions []int // of each name in a record; negative for an optional column that is absent
	needed    int   // fields that a record must have to hold the required columns
	width     int   // fields in the header
	record    []string
	numbers   numbers
}

var errNoRows = errors.New("the file is empty")

func openTable(path string, required []string, optional ...string) (*table, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	t := &table{file: f, names: slices.Concat(required, optional)}
	t.budget.R = Text(bufio.NewReaderSize(f, 256<<10))
	if err := t.readHeader(len(required)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return t, nil
}

func (t *table) Close() error { return t.file.Close() }

// readHeader finds the first line that names a column, which also shows the separator.
func (t *table) readHeader(required int) error {
	lines := bufio.NewReaderSize(&t.budget, readAhead)
	wanted := "the header must name the columns " + strings.Join(t.names[:required], ",")
	for titles := 0; titles <= maxTitleLines; {
		t.budget.N = lineBudget
		line, err := lines.ReadString('\n')
		t.skipped++
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if t.budget.N == 0 {
			return t.problemAt(t.skipped, "the line is longer than %d KiB", MaxLineBytes>>10)
		}
		if strings.ContainsRune(line, 0) {
			return t.problemAt(t.skipped, "this is not UTF-8 text, nor UTF-16 with a byte order mark; save it as CSV")
		}
		for _, separator := range ",;\t|" {
			if header, _ := newCSV(strings.NewReader(line), separator).Read(); !comment(line) && t.namesColumns(header) {
				t.csv = newCSV(lines, separator)
				t.budget.N = lineBudget
				start, _ := lines.Peek(readAhead) // an error comes again when those rows are read
				t.numbers = numbersOf(separator, string(start))
				return t.locate(header, required, wanted)
			}
		}
		if strings.TrimSpace(line) != "" {
			titles++
		}
		if err != nil && titles == 0 {
			return fmt.Errorf("%s: %w; %s", t.file.Name(), errNoRows, wanted)
		} else if err != nil {
			break
		}
	}
	return t.problemAt(1, "there is no header; %s", wanted)
}

func newCSV(r io.Reader, separator rune) *csv.Reader {
	c := csv.NewReader(r)
	c.Comma, c.FieldsPerRecord, c.ReuseRecord = separator, -1, true
	c.TrimLeadingSpace = separator != '\t' // it would swallow empty fields
	return c
}

var columnSpelling = strings.NewReplacer(" ", "_", "-", "_")

// namesColumns puts the fields in the spelling of column names, and reports whether two are known.
func (t *table) namesColumns(fields []string) bool {
	known := 0
	for i, f := range fields {
		fields[i] = columnSpelling.Replace(strings.ToLower(strings.TrimSpace(f)))
		if slices.Contains(t.names, fields[i]) {
			known++
		}
	}
	return known >= 2
}

func (t *table) locate(header []string, required int, wanted string) error {
	t.width = len(header)
	for i, name := range t.names {
		at := slices.Index(header, name)
		switch {
		case at < 0 && i < required:
			return t.problemAt(t.skipped, "there is no column %s; %s", name, wanted)
		case at >= 0 && slices.Contains(header[at+1:], name):
			return t.problemAt(t.skipped, "there are two columns named %s", name)
		case i < required:
			t.needed = max(t.needed, at+1)
		}
		t.positions = append(t.positions, at)
	}
	return nil
}

// next moves to the next row that is not blank. It returns io.EOF after the last.
// After any other error, reading goes on with the next row or ends.
func (t *table) next() error {
	for t.budget.N > 0 {
		t.budget.N = lineBudget
		var err error
		if t.record, err = t.csv.Read(); err != nil || t.budget.N == 0 {
			return t.readProblem(err)
		}
		switch n := len(t.record); {
		case blank(t.record) || comment(t.record[0]):
		case n < t.needed:
			return t.problem("the row has %d fields, but the header has %d", n, t.width)
		case n > t.width && !blank(t.record[t.width:]):
			return t.problem("the row has %d fields, but the header has %d; is there a comma inside a number?", n, t.width)
		default:
			return nil
		}
	}
	return io.EOF
}

func (t *table) readProblem(err error) error {
	if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
		return t.problemAt(t.skipped+syntax.StartLine, "%v", syntax.Err)
	}
	switch {
	case t.budget.N > 0:
		return err
	case err != nil:
		return t.problemAt(0, "more than %d KiB go by without a row", MaxLineBytes>>10)
	}
	return t.problem("the line is longer than %d KiB", MaxLineBytes>>10)
}

// comment is true of "# a note" and "#100,kill,a", but not of a spreadsheet's #N/A, #REF! or ####,
// which stand for a value that is missing.
func comment(start string) bool {
	rest, marked := strings.CutPrefix(start, "#")
	return marked && (rest == "" || rest[0] != '#' && (rest[0] < 'A' || rest[0] > 'Z'))
}

func blank(fields []string) bool {
	return !slices.ContainsFunc(fields, func(f string) bool { return strings.TrimSpace(f) != "" })
}

// field returns a column of the current row, by its place among the names given to openTable.
func (t *table) field(column int) string {
	if at := t.positions[column]; at >= 0 && at < len(t.record) {
		return strings.TrimSpace(t.record[at])
	}
	return ""
}

// number returns a column of the current row, times scale and rounded.
func (t *table) number(column int, scale int64) (int64, error) {
	n, err := t.numbers.parse(t.field(column), scale)
	if err != nil {
		return 0, t.problem("%s %.40q %v", t.names[column], t.field(column), err)
	}
	return n, nil
}

func (t *table) line() int {
	line, _ := t.csv.FieldPos(0)
	return t.skipped + line
}

func (t *table) problem(format string, args ...any) error {
	return t.problemAt(t.line(), format, args...)
}

func (t *table) problemAt(line int, format string, args ...any) error {
	return &topology.FileError{
		File:     t.file.Name(),
		Problems: []topology.Problem{{Line: line, Cause: fmt.Sprintf(format, args...)}},
	}
}

// maxProblems is where checking stops: a mistake in a trace is usually on every row.
const maxProblems = 20

// each calls read for every row, and returns the problems of all of them as one error.
func (t *table) each(read func() error) error {
	all := &topology.FileError{File: t.file.Name()}
	for len(all.Problems) < maxProblems {
		err := t.next()
		if err == nil {
			if err = read(); err == nil {
				continue
			}
		}
		if one, ok := errors.AsType[*topology.FileError](err); ok {
			all.Problems = append(all.Problems, one.Problems...)
		} else if errors.Is(err, io.EOF) {
			break
		} else {
			return err
		}
	}
	if len(all.Problems) == 0 {
		return nil
	}
	return all
}
