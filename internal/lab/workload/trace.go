package workload

import (
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

var traceColumns = []string{"at_ms", "edge", "path", "kbps", "ttl_s", "hold_s"}

const (
	columnAt = iota
	columnEdge
	columnPath
	columnRate
	columnTTL
	columnHold
	columnClass
	columnGroup
	columnFallback
	columnRenew
)

// trace is a trace file, with the names that its rows may use.
type trace struct {
	path     string
	topology *topology.Topology
	edges    index
	paths    []index
	classes  index

	terms    TermsTable
	termsIDs map[termsKey]TermsID
}

func newTrace(path string, t *topology.Topology) *trace {
	tr := &trace{path: path, topology: t, termsIDs: map[termsKey]TermsID{}}
	var ids, classes []string
	for _, e := range t.Edges {
		var names []string
		for _, p := range e.Paths {
			names = append(names, p.Name)
		}
		ids, tr.paths = append(ids, e.ID), append(tr.paths, newIndex(names))
	}
	for _, c := range t.Classes {
		classes = append(classes, c.Name)
	}
	tr.edges, tr.classes = newIndex(ids), newIndex(classes)
	return tr
}

// survey checks every row before a run starts on any, and fills in what w says about them.
func (tr *trace) survey(w *Workload) error {
	r, err := tr.open(nil)
	if err != nil {
		return err
	}
	defer r.Close()
	r.surveying = true
	err = r.each(func() error {
		row, _, err := r.row()
		if row.Standing() {
			w.Size.Standing++
		} else {
			w.Size.Timed++
		}
		w.Duration, w.Largest = max(w.Duration, row.At), max(w.Largest, row.Rate)
		return err
	})
	w.Terms = tr.terms
	for _, t := range w.Terms {
		for _, f := range t.Fallbacks {
			w.Largest = max(w.Largest, f.Rate)
		}
	}
	if err == nil && w.Size.Rows() == 0 {
		return r.problemAt(0, "there are no rows below the header")
	}
	return err
}

func (tr *trace) open(wanted []bool) (*traceReader, error) {
	t, err := openTable(tr.path, traceColumns, termColumns...)
	if err != nil {
		return nil, err
	}
	return &traceReader{table: t, trace: tr, wanted: wanted, last: -1}, nil
}

type traceReader struct {
	*table
	trace  *trace
	wanted []bool // nil for all edges
	last   time.Duration

	surveying bool
}

func (r *traceReader) Read(rows []Row) (n int, err error) {
	for n < len(rows) {
		if err = r.next(); err != nil {
			break
		}
		var wanted bool
		if rows[n], wanted, err = r.row(); err != nil {
			break
		}
		if wanted {
			n++
		}
	}
	return n, err
}

// row reads the current record.
func (r *traceReader) row() (row Row, wanted bool, err error) {
	edge, ok := r.trace.edges.find(r.field(columnEdge))
	if !ok {
		return row, false, r.problem("edge %.70q is not in the topology", r.field(columnEdge))
	}
	if r.wanted != nil && !r.wanted[edge] {
		return row, false, nil
	}
	path, ok := r.trace.paths[edge].find(r.field(columnPath))
	if !ok {
		return row, false, r.problem("edge %s has no path %.70q", r.field(columnEdge), r.field(columnPath))
	}
	row.Edge, row.Path = unit.NodeID(edge), uint16(path)
	if row.At, err = r.at(); err != nil {
		return row, false, err
	}
	if row.Rate, err = r.rate(); err != nil {
		return row, false, err
	}
	if row.TTL, err = r.ttl(); err != nil {
		return row, false, err
	}
	if row.Hold, err = r.hold(); err != nil {
		return row, false, err
	}
	row.Terms, err = r.terms(&row)
	return row, true, err
}

func (t *table) duration(column int, of time.Duration) (time.Duration, error) {
	n, err := t.number(column, int64(of))
	return time.Duration(n), err
}

func (r *traceReader) at() (time.Duration, error) {
	at, err := r.duration(columnAt, time.Millisecond)
	if err != nil {
		return 0, err
	}
	// Standing rows are placed in no order, so theirs does not matter.
	last := r.last
	if r.last = max(at, -1); r.last < last {
		return 0, r.problem("at_ms %s is earlier than the row above; sort the rows by time", r.field(columnAt))
	}
	return at, nil
}

func (r *traceReader) rate() (unit.Kbps, error) {
	const bits = 1000
	n, err := r.number(columnRate, bits)
	switch text := r.field(columnRate); {
	case err != nil:
		return 0, err
	case n < bits || n%bits != 0 || unit.Kbps(n/bits) > call.MaxRate:
		return 0, r.problem("kbps %.40q is not a whole number from 1 to %d", text, call.MaxRate)
	case n < 1000*bits && len(text) > 4 && mayBeThousands.MatchString(text):
		return 0, r.problem("kbps %q may have decimals or thousands; write it as a whole number", text)
	}
	return unit.Kbps(n / bits), nil
}

func (r *traceReader) ttl() (time.Duration, error) {
	ttl, err := r.duration(columnTTL, time.Second)
	if limit := r.trace.topology.MaxTTL; err == nil && (ttl <= 0 || ttl > limit) {
		return 0, r.problem("ttl_s %.40q must be above 0 and at most the topology's max_ttl, %g s", r.field(columnTTL), limit.Seconds())
	}
	return ttl, err
}

func (r *traceReader) hold() (time.Duration, error) {
	if r.field(columnHold) == "" {
		return Never, nil
	}
	hold, err := r.duration(columnHold, time.Second)
	if err == nil && hold < 0 {
		return 0, r.problem("hold_s %.40q is negative; leave it empty for a reservation that is never released", r.field(columnHold))
	}
	return hold, err
}
