// Package judge decides whether a run kept its promises, and measures how well it served
// demand, from the clients' record alone. Nodes' own counters appear only as labelled extras.
package judge

import (
	"math"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

const (
	// settleTime is how long after an event time counts as settled.
	settleTime = 2 * time.Second

	// restartTime is how long a restarted edge may take to answer again.
	restartTime = time.Second

	// expiryTolerance is how far an edge's calendar may be from its client's. Edges admit
	// while they are within 200 ms of their peers.
	expiryTolerance = 250 * time.Millisecond

	// backupLag is the promise: the oldest that a record may be at a crash and still be missing
	// from backups that were reachable. Up to backupStall, a starved machine could explain a miss,
	// which therefore has a name of its own.
	backupLag   = 100 * time.Millisecond
	backupStall = time.Second

	// backupCatchUp is how long backups may take, after a fault, to hold every record again.
	backupCatchUp = 5 * time.Second
)

// trial is the state of judging one record.
type trial struct {
	*record.Record
	net      *record.Network
	res      *Result
	history  *history
	routes   *routes
	kinship  []kinship // by the id of a request's terms
	fibre    fibre
	disowned map[uint32]time.Duration // by request; see findDisowned
	sharers  []int                    // by link
	part     []int                    // by edge: an index into Parts, or -1
	skew     []time.Duration          // by edge: its part's clock error

	focus   unit.LinkID
	hot     unit.NodeID
	onFocus []bool // by path

	idealAdmit []bool     // by request
	uncalled   []uncalled // by request
	sorted     []step     // each sweep reuses it
}

// Judge judges a record, which it does not modify. The record must be valid, as one from
// record.Decode is.
func Judge(rec *record.Record) *Result {
	t := newTrial(rec)
	t.replayIdeal()
	t.replayActual()
	latencies := t.countAnswers()
	t.checkReads()
	t.checkCuts()
	t.checkEvents()
	t.countRenewals()
	t.rankLinks()
	t.readCounters()
	t.explainTail(latencies)
	t.checkEffort()
	t.res.Pass = len(t.res.Violations) == 0
	return t.res
}

func newTrial(rec *record.Record) *trial {
	net := &rec.Network
	t := &trial{Record: rec, net: net, routes: newRoutes(net), kinship: kinshipOf(&rec.Header), sharers: make([]int, len(net.Links))}
	t.res = &Result{
		Name: rec.Name, Source: rec.Source, Violations: []Violation{},
		Links: len(net.Links), Duration: seconds(rec.Duration),
		Timeline: make([]Second, max(1, int(math.Ceil(rec.Duration.Seconds())))),
		PerEdge:  make([]Edge, len(net.Edges)),
	}
	for _, l := range net.Links {
		if l.Thin {
			t.res.Thin++
		}
	}
	for _, name := range net.Classes {
		t.res.Classes = append(t.res.Classes, Class{Name: name})
	}
	for i, e := range net.Edges {
		t.res.PerEdge[i].Name = e.Name
		if !e.StewardMachine && net.EdgeOf(unit.NodeID(i)) == unit.NodeID(i) {
			t.res.Edges++
		}
	}
	for _, l := range t.routes.shareLink {
		t.sharers[l]++
	}
	t.listLinks()
	t.readParts()
	for i := range net.Edges {
		t.res.PerEdge[i].Machine = t.machine(unit.NodeID(i), window{0, rec.Duration})
	}
	t.history = newHistory(rec, t.skew)
	t.findDisowned()
	t.fibre = newFibre(rec, t.history.events)
	t.chooseFocus()
	return t
}

func (t *trial) readParts() {
	t.part = make([]int, len(t.net.Edges))
	t.skew = make([]time.Duration, len(t.net.Edges))
	t.res.Clock.Parts = len(t.Parts)
	for i, p := range t.Parts {
		t.res.Clock.Error = max(t.res.Clock.Error, millis(p.ClockError))
		t.res.Clock.Assumed = t.res.Clock.Assumed || p.ClockAssumed
		for _, e := range p.Edges {
			t.part[e], t.skew[e] = i+1, p.ClockError
		}
	}
	for e := range t.part {
		if t.part[e]--; len(t.Parts) == 1 && t.Parts[0].Edges == nil {
			t.part[e] = 0
		}
	}
}

// checkEffort refuses an empty pass: an edge that is asked nothing never overbooks.
func (t *trial) checkEffort() {
	var planned, sent int
	for _, p := range t.Parts {
		planned += p.Planned
	}
	for i := range t.Requests {
		if t.Requests[i].Sent != record.Never {
			sent++
		}
	}
	if planned = max(planned, len(t.Requests)); sent < planned {
		t.res.violate(ShortRun, "%d of the trace's %d rows were sent", sent, planned)
	}
	for e, p := range t.part {
		if p < 0 {
			t.res.violate(ShortRun, "no part of the record covers %s", t.net.Edges[e].Name)
		}
	}
	// Which reservations miss out on a link that the trace overfills depends on their order.
	if s := t.res.Standing; s.Placed < s.IdealPlaced-s.Planned/100 {
		t.res.violate(ShortRun, "%d standing reservations were placed, where %d fit", s.Placed, s.IdealPlaced)
	}
	if t.res.Answers.Admitted == 0 {
		t.res.violate(ShortRun, "no request was admitted")
	}
	// A run in which everything was admitted has shown all that its workload could.
	if a := t.res.Answers; t.res.Safety.MovedBy == "" && (a.Admitted < a.Requests || a.Admitted == 0) {
		t.res.violate(NoQuotaMoved, "%d of %d requests were not admitted, and nothing shows that quota moved between edges: "+
			"no node counted a transfer, and what was admitted fits a fixed split", a.Requests-a.Admitted, a.Requests)
	}
}

func (t *trial) edgeOf(r *record.Request) unit.NodeID { return t.net.Paths[r.Path].Edge }

// second is the index in the timeline of an instant.
func (t *trial) second(at time.Duration) int {
	return min(max(int(at/time.Second), 0), len(t.res.Timeline)-1)
}

func reasonName(r *record.Request) string {
	names := [...]string{"unknown", "link full", "quota on its way", "cut off", "catching up", "clock suspect", "link down", "room kept"}
	switch r.First {
	case call.Rejected:
		return names[r.Reason]
	case record.Silent:
		return "no answer"
	}
	return "error"
}
