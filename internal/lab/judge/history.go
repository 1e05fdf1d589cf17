package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// fault is a kind of condition that an edge can be in. Kinds combine as a set.
type fault uint8

const (
	killed fault = 1 << iota
	paused
	cut
	slowed
	impaired
	fenced

	down     = killed | paused
	hindered = down | cut | slowed | impaired
)

// The fault that each action begins, and those that it ends.
var (
	begins = map[record.Action]fault{
		record.Kill: killed, record.Stop: killed, record.PowerOff: killed, record.Pause: paused, record.Cut: cut, record.Slow: slowed, record.Impair: impaired,
	}
	ends = map[record.Action]fault{
		record.Restart: down, record.Resume: paused, record.Heal: cut | slowed, record.Repair: impaired, record.Wipe: impaired,
		record.Unfence: fenced,
	}
)

// window is a span of time, both ends included.
type window struct{ from, until time.Duration }

func (w window) overlaps(v window) bool { return w.from <= v.until && v.from <= w.until }

func (w window) widened(by time.Duration) window {
	return window{w.from - by, min(w.until, record.Never-by) + by}
}

// spell is a fault's time in force on one edge.
type spell struct {
	window
	fault fault
	clean bool // a stop began it
}

// diskLoss is a wipe, or a return to an old copy.
type diskLoss struct {
	crash time.Duration // the kill before it
	at    time.Duration
	skew  time.Duration // between the clock that timed it and its edge's clients'
	clean bool          // the process was stopped, and so handed its whole log to its backups

	attested time.Duration // when an operator began to end its fence, or Never
}

// history answers what state the cluster was in at any time.
type history struct {
	events    []record.Event // in order
	spells    [][]spell      // by edge
	losses    [][]diskLoss   // by edge, in order
	unsettled []window       // in order and apart
	skew      []time.Duration
}

func newHistory(rec *record.Record, skew []time.Duration) *history {
	n := len(rec.Network.Edges)
	h := &history{events: slices.Clone(rec.Events), spells: make([][]spell, n), losses: make([][]diskLoss, n), skew: skew}
	slices.SortStableFunc(h.events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	var unsettled []window
	for i := range h.events {
		ev := &h.events[i]
		var margin time.Duration
		if ev.Own && len(ev.Edges) > 0 {
			margin = skew[ev.Edges[0]]
		}
		unsettled = append(unsettled, window{ev.At - margin, ev.End() + margin + settleTime})
		for _, e := range ev.Edges {
			h.apply(ev, e, &rec.Network)
		}
	}
	h.joinPairs(&rec.Network)
	for _, spells := range h.spells {
		for _, s := range spells {
			unsettled = append(unsettled, s.window)
		}
	}
	slices.SortFunc(unsettled, func(a, b window) int { return cmp.Compare(a.from, b.from) })
	for _, w := range unsettled {
		if last := len(h.unsettled) - 1; last >= 0 && w.overlaps(h.unsettled[last]) {
			h.unsettled[last].until = max(h.unsettled[last].until, w.until)
		} else {
			h.unsettled = append(h.unsettled, w)
		}
	}
	return h
}

func (h *history) apply(ev *record.Event, e unit.NodeID, net *record.Network) {
	crash, clean := ev.At, false
	for i := range h.spells[e] {
		s := &h.spells[e][i]
		if s.fault == killed && s.until == record.Never {
			if s.from <= crash {
				crash, clean = s.from, s.clean
			}
		}
		if s.fault&ends[ev.Action] == 0 {
			continue
		}
		until := ev.End()
		if s.fault == killed {
			until += restartTime
		}
		s.until = min(s.until, until)
	}
	if f := begins[ev.Action]; f != 0 {
		h.spells[e] = append(h.spells[e], spell{window{ev.At, record.Never}, f, ev.Action == record.Stop})
	}
	for i := range h.losses[e] {
		if l := &h.losses[e][i]; ev.Action == record.Unfence {
			l.attested = min(l.attested, ev.At)
		}
	}
	lost := ev.Action == record.Wipe || ev.Action == record.Restore
	if lost {
		loss := diskLoss{crash, ev.End(), h.skew[e], clean, record.Never}
		if ev.Own {
			loss.skew = 0
		}
		h.losses[e] = append(h.losses[e], loss)
	}
	// A start is fenced unless a clean stop came before it, or it can trust its disk after a loss of power.
	if !clean && (lost || ev.Action == record.PowerOff && !net.Edges[e].TrustDisk) {
		h.spells[e] = append(h.spells[e], spell{window: window{ev.At, ev.End() + net.MaxTTL + net.Lease}, fault: fenced})
	}
}

// together joins the events that are one action done to many edges at once, by one part or by many.
func (h *history) together() []record.Event {
	const atOnce = 500 * time.Millisecond
	var joined []record.Event
	var mixed []bool
	for _, ev := range h.events {
		i := slices.IndexFunc(joined, func(first record.Event) bool {
			return first.Action == ev.Action && len(ev.Edges) > 0 && ev.At-first.At < atOnce && !slices.Contains(first.Edges, ev.Edges[0])
		})
		if i < 0 {
			ev.Edges = slices.Clone(ev.Edges)
			joined, mixed = append(joined, ev), append(mixed, false)
			continue
		}
		first := &joined[i]
		first.Edges, first.Done, mixed[i] = append(first.Edges, ev.Edges...), max(first.End(), ev.End()), mixed[i] || ev.Target != first.Target
	}
	for i := range joined {
		if mixed[i] {
			joined[i].Target = fmt.Sprintf("%d edges", len(joined[i].Edges))
		}
	}
	return joined
}

// suffered reports whether an edge had any of some faults during a window on its client's clock.
func (h *history) suffered(e unit.NodeID, faults fault, w window) bool {
	w = w.widened(h.skew[e])
	for _, s := range h.spells[e] {
		if s.fault&faults != 0 && s.overlaps(w) {
			return true
		}
	}
	return false
}

// outOfReach reports whether an edge, or some number of others, had a fault during a window.
// Clients do not know which nodes are its backups, so any others count.
func (h *history) outOfReach(e unit.NodeID, others int, w window) bool {
	if h.suffered(e, hindered&^killed, w) {
		return true
	}
	for other := range h.spells {
		if unit.NodeID(other) != e && h.suffered(unit.NodeID(other), hindered, w.widened(h.skew[e])) {
			others--
		}
	}
	return others <= 0
}

// keptFromBackups reports whether faults may have kept a record of a lost disk from every backup,
// or have taken it from them before it was read. The window runs from its answer until that read.
func (h *history) keptFromBackups(e unit.NodeID, l diskLoss, w window) bool {
	w.from = max(w.from, l.crash-backupCatchUp)
	beforeCrash := window{w.from, l.crash - h.skew[e] - 1}
	return h.suffered(e, killed, beforeCrash) || h.outOfReach(e, min(placement.Backups, len(h.spells)-1), w)
}

// lossWithin finds the first loss of an edge's disk during a window.
func (h *history) lossWithin(e unit.NodeID, w window) (diskLoss, bool) {
	for _, l := range h.losses[e] {
		if w.overlaps(window{l.at, l.at}.widened(l.skew)) {
			return l, true
		}
	}
	return diskLoss{}, false
}

// settled reports whether no fault or fence is in force and the last event is long enough ago.
func (h *history) settled(at time.Duration) bool {
	i, _ := slices.BinarySearchFunc(h.unsettled, at, func(w window, at time.Duration) int { return cmp.Compare(w.until, at) })
	return i == len(h.unsettled) || h.unsettled[i].from > at
}

// settledTime is how much of a run of some length was settled.
func (h *history) settledTime(run time.Duration) time.Duration {
	left := run
	for _, w := range h.unsettled {
		left -= max(0, min(w.until, run)-max(w.from, 0))
	}
	return left
}
