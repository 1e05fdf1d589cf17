package record

import (
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/unit"
)

// Merger joins the parts of a run. It holds one copy of what they have in common.
type Merger struct {
	whole    Record
	covered  map[unit.NodeID]bool
	requests [][]Request
	reads    [][]Read
	rows     int
}

// Add takes over a part. If the part belongs to another run, or has an edge that an earlier
// one had, it is refused and nothing changes.
func (m *Merger) Add(part *Record) error {
	if m.covered == nil {
		m.covered = map[unit.NodeID]bool{}
		m.whole.Header = part.Header
		m.whole.Parts, m.whole.Events, m.whole.Samples, m.whole.LinkSamples = nil, nil, nil, nil
	}
	w := &m.whole
	switch {
	case part.Name != w.Name || part.Duration != w.Duration || part.Retries != w.Retries || part.Wait != w.Wait || part.Habits != w.Habits,
		!reflect.DeepEqual(part.Network, w.Network) || !reflect.DeepEqual(part.Terms, w.Terms):
		return errors.New("its workload or options differ from the first part's")
	case part.Start != w.Start:
		return fmt.Errorf("it started at %v, and the first part at %v", part.Start.Std(), w.Start.Std())
	case m.rows+len(part.Requests) > MaxRows:
		return fmt.Errorf("the run has more than %d rows", MaxRows)
	}
	edges := part.Edges()
	if i := slices.IndexFunc(edges, func(e unit.NodeID) bool { return m.covered[e] }); i >= 0 {
		return fmt.Errorf("an earlier part already has %s", w.Network.Edges[edges[i]].Name)
	}
	for _, e := range edges {
		m.covered[e] = true
	}
	for i := range part.Reads {
		part.Reads[i].Request += uint32(m.rows)
	}
	for _, move := range part.Moves {
		move.Request += uint32(m.rows)
		w.Moves = append(w.Moves, move)
	}
	for _, refusal := range part.Refusals {
		refusal.Request += uint32(m.rows)
		w.Refusals = append(w.Refusals, refusal)
	}
	m.rows += len(part.Requests)
	m.requests, m.reads = append(m.requests, part.Requests), append(m.reads, part.Reads)
	w.ReadBack = w.ReadBack && part.ReadBack
	w.Parts = append(w.Parts, part.Parts...)
	w.Samples = append(w.Samples, part.Samples...)
	w.LinkSamples = append(w.LinkSamples, part.LinkSamples...)
	for _, ev := range part.Events {
		// Every part notes the workload's markers.
		if ev.Own || !slices.ContainsFunc(w.Events, func(e Event) bool { return reflect.DeepEqual(e, ev) }) {
			w.Events = append(w.Events, ev)
		}
	}
	return nil
}

// Record returns the whole run. The merger must not be used afterwards.
func (m *Merger) Record() *Record {
	r := m.whole
	r.Requests, r.Reads = concat(m.requests), concat(m.reads)
	*m = Merger{}
	return &r
}

// concat copies on every core, as most of its time goes on first touching the memory. It lets go
// of each part that it has copied.
func concat[T any](parts [][]T) []T {
	if len(parts) == 1 {
		return parts[0]
	}
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	whole := make([]T, total)
	var copying errgroup.Group
	copying.SetLimit(runtime.GOMAXPROCS(0))
	rest := whole
	for i, part := range parts {
		to := rest
		rest, parts[i] = rest[len(part):], nil
		copying.Go(func() error { copy(to, part); return nil })
	}
	_ = copying.Wait() // no copy fails
	return whole
}

// Edges lists the edges whose clients the record has.
func (h *Header) Edges() []unit.NodeID {
	var edges []unit.NodeID
	for _, p := range h.Parts {
		edges = append(edges, p.Edges...)
		for e := 0; p.Edges == nil && e < len(h.Network.Edges); e++ {
			edges = append(edges, unit.NodeID(e))
		}
	}
	return edges
}
