package replay_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
	"headroom/internal/lab/workload"
)

// comeback is an edge's start after a lost disk, and its first admit from then on.
type comeback struct {
	edge            unit.NodeID
	start, admitted time.Duration
}

// lateComebacks plays the faults scenario, and lists the edges that admit nothing within the dead minute after a lost disk.
func lateComebacks(t *testing.T, adapt func(*workload.Workload)) (rec *record.Record, late []comeback) {
	w, err := scenario.New("faults", scenario.Options{Edges: 6, Rate: 60, Duration: 11 * time.Minute, Hold: 10 * time.Second, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	adapt(w)
	rec = play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Seed: 1})
	res := judge.Judge(rec)
	if !res.Pass {
		t.Errorf("the judge found %+v", res.Violations)
	}
	losses := 0
	for i, lost := range rec.Events {
		if lost.Action != record.Wipe && lost.Action != record.Restore {
			continue
		}
		losses++
		c := comeback{edge: lost.Edges[0], admitted: record.Never}
		c.start = rec.Events[i+slices.IndexFunc(rec.Events[i:], func(e record.Event) bool { return e.Action == record.Restart })].At
		for _, r := range rec.Requests {
			if rec.Network.Paths[r.Path].Edge == c.edge && r.Sent >= c.start {
				c.admitted = min(c.admitted, r.Admitted)
			}
		}
		if t.Logf("%s first admitted after %v", lost.Target, c.admitted-c.start); c.admitted >= c.start+call.DeadTime {
			late = append(late, c)
		}
		if res.PerEdge[c.edge].False == 0 {
			t.Errorf("what %s refused meanwhile is not among the false rejects", lost.Target)
		}
	}
	if last := rec.LinkSamples[len(rec.LinkSamples)-1]; losses != 2 || last.Fenced == 0 {
		t.Errorf("%d disks were lost, and %d kbps were fenced at the end", losses, last.Fenced)
	}
	return rec, late
}

// The uplinks have room beside the fences. Most paths still cross a shared link that a fence fills.
func TestEdgesThatLostTheirDisksAdmitBesideTheirFencesWithinTheDeadMinute(t *testing.T) {
	t.Parallel()
	_, late := lateComebacks(t, func(w *workload.Workload) {
		for _, e := range w.Topology.Edges {
			w.Topology.Links[e.Paths[0].Links[0]].Capacity *= 3
		}
	})
	for _, c := range late {
		t.Errorf("edge %d started at %v, and first admitted at %v", c.edge, c.start, c.admitted)
	}
}

// On the scenario's own uplinks an edge may be late, but only if each request that it refuses before its first admit would have spent fenced quota.
func TestOnlyFencesKeepAnEdgeFromAdmittingWithinTheDeadMinute(t *testing.T) {
	t.Parallel()
	const edge, uplink = 1, 1
	// Only the focus link's books are sampled, so the run is played again for each link that is asked about.
	focusedOn := func(link unit.LinkID) (*record.Record, []comeback) {
		return lateComebacks(t, func(w *workload.Workload) { w.Focus = &workload.Focus{Edge: edge, Link: link} })
	}
	rec, late := focusedOn(uplink)
	runs := map[unit.LinkID]*record.Record{uplink: rec}
	for _, c := range late {
		if c.edge != edge || c.admitted == record.Never {
			t.Fatalf("edge %d started at %v, and first admitted at %v", c.edge, c.start, c.admitted)
		}
		spendsFence := func(r record.Request, link unit.LinkID) bool {
			if !rec.Network.Paths[r.Path].Crosses(link) {
				return false
			}
			if runs[link] == nil {
				var again []comeback
				if runs[link], again = focusedOn(link); !slices.Equal(again, late) {
					t.Fatalf("the focus changed the run: %v, and then %v", late, again)
				}
			}
			return silentBefore(runs[link], link, c.start)+surelyLive(rec, link, r.Answered)+r.Rate > rec.Network.Links[link].Capacity
		}
		for _, r := range rec.Requests {
			if rec.Network.Paths[r.Path].Edge != edge || r.Sent < c.start || r.Sent >= c.admitted || r.Admitted != record.Never {
				continue
			}
			if !spendsFence(r, uplink) && !spendsFence(r, r.Link) {
				t.Fatalf("with room beside the fences of its uplink and of the link that it named, it refused %+v", r)
			}
		}
	}
}

// silentBefore is what silent edges held of a link just before a start. A larger fence excuses nothing.
func silentBefore(rec *record.Record, link unit.LinkID, start time.Duration) (held unit.Kbps) {
	for _, s := range rec.LinkSamples {
		if s.Link == link && s.At < start {
			held = s.Silent
		}
	}
	return held
}

// surelyLive sums what callers held on a link at some time, by their own record.
func surelyLive(rec *record.Record, link unit.LinkID, at time.Duration) (live unit.Kbps) {
	for i := range rec.Requests {
		if r := &rec.Requests[i]; r.Admitted <= at && at < min(r.ReleaseSent, r.Expires) && rec.Network.Paths[r.Path].Crosses(link) {
			live += r.Rate
		}
	}
	return live
}
