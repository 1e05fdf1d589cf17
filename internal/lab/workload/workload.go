// Package workload is what a run replays: a topology, a stream of requests and a list of events.
// It reads and writes workload folders; package scenario generates workloads of the same type.
package workload

import (
	"errors"
	"io"
	"math"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// Never is the Hold of a reservation that is left to expire.
const Never time.Duration = -1

// Row is one Reserve and its Release.
type Row struct {
	At   time.Duration // from the start of the clock; negative for a standing reservation
	TTL  time.Duration // from when it is placed
	Hold time.Duration // until its release, from At or, if standing, from zero; or Never
	Rate unit.Kbps
	Edge unit.NodeID // index into Topology.Edges
	Seq  uint32      // counts its edge's rows from 0, so Edge and Seq name it in any part of the workload
	Path uint16      // index into its edge's Paths

	Terms TermsID // in the workload's Terms
}

// Standing reports whether the row is placed, with retries, before the clock starts.
func (r Row) Standing() bool { return r.At < 0 }

// ReleaseAt returns when the row's Release is due, if it has one. That may be after it has expired.
func (r Row) ReleaseAt() (time.Duration, bool) { return max(r.At, 0) + r.Hold, r.Hold != Never }

// Focus names what a report should show first.
type Focus struct {
	Link unit.LinkID
	Edge unit.NodeID // the hot edge, which shares Link
}

// Size counts a workload's rows: exactly for a folder, and as expected values for a scenario.
type Size struct {
	Standing int64
	Timed    int64
}

// Rows returns the number of rows of both kinds.
func (s Size) Rows() int64 { return s.Standing + s.Timed }

// Workload is safe for concurrent use, and its rows may be read any number of times.
type Workload struct {
	Name     string
	Topology *topology.Topology
	Terms    TermsTable
	Events   []Event       // sorted by time
	Duration time.Duration // no row or event is later
	Size     Size
	Largest  unit.Kbps // the largest request, by which links are thin or not
	Focus    *Focus    // nil for a folder

	// Source starts the rows of the edges whose index is true. Callers use Open.
	Source func(edges []bool) (Source, error)
}

// Source yields rows in order of time, without their Seq.
type Source interface {
	// Read fills the start of rows, like io.Reader, and ends with io.EOF.
	Read(rows []Row) (int, error)
	Close() error
}

// Open starts on all rows: the standing ones, then the rest in order of time.
func (w *Workload) Open() (*Rows, error) {
	return w.OpenEdges(func(unit.NodeID) bool { return true })
}

// OpenEdges starts on the rows of the wanted edges, which are the same rows, in the same order,
// as among all. A scenario spends no time on the other edges.
func (w *Workload) OpenEdges(wanted func(unit.NodeID) bool) (*Rows, error) {
	edges := make([]bool, len(w.Topology.Edges))
	for i := range edges {
		edges[i] = wanted(unit.NodeID(i))
	}
	source, err := w.Source(edges)
	if err != nil {
		return nil, err
	}
	return &Rows{source: source, buffer: make([]Row, 256), counts: make([]uint32, len(edges))}, nil
}

// Links returns the links of a row's path. The slice is shared.
func (w *Workload) Links(r Row) []unit.LinkID { return w.Topology.Edges[r.Edge].Paths[r.Path].Links }

// Rows is one pass over a workload's rows. Call Next until it reports false, then check Err.
type Rows struct {
	source Source
	buffer []Row
	unread []Row
	counts []uint32
	err    error
}

// Next returns the next row, or false after the last one or an error.
func (r *Rows) Next() (Row, bool) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return Row{}, false
		}
		var n int
		n, r.err = r.source.Read(r.buffer)
		r.unread = r.buffer[:n]
	}
	row := r.unread[0]
	if row.Seq = r.counts[row.Edge]; row.Seq == math.MaxUint32 {
		r.unread, r.err = nil, errors.New("an edge has more than 4 billion rows")
		return Row{}, false
	}
	r.unread = r.unread[1:]
	r.counts[row.Edge]++
	return row, true
}

// Err returns what ended the pass early, if anything did.
func (r *Rows) Err() error {
	if errors.Is(r.err, io.EOF) {
		return nil
	}
	return r.err
}

// Close ends the pass.
func (r *Rows) Close() error { return r.source.Close() }
