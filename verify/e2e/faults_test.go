package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/host/wal"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/report"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/workload"
)

// trial is a scenario's load on a cluster of its own, with faults.
type trial struct {
	*cluster
	load *workload.Workload

	// instead replaces what the cluster would do for an action.
	instead map[workload.Action]func(edge string) error
}

func newTrial(t *testing.T, name string, duration time.Duration) *trial {
	t.Parallel()
	load, err := scenario.New(name, scenario.Options{Edges: 12, Rate: 600, Duration: duration, Hold: 10 * time.Second, Seed: 1})
	check(t, err)
	return &trial{startCluster(t, load.Topology), load, map[workload.Action]func(string) error{}}
}

func (tr *trial) at(second float64, target string, actions ...workload.Action) {
	edges, err := workload.Resolve(tr.load.Topology, target)
	check(tr.t, err)
	for _, action := range actions {
		at := time.Duration(second * float64(time.Second))
		tr.load.Events = append(tr.load.Events, workload.Event{At: at, Action: action, Target: target, Edges: edges})
	}
}

func (tr *trial) region() string { return workload.RegionPrefix + tr.load.Topology.Regions()[0] }

// run fails the test unless the judge passes the run and every edge can admit again afterwards.
func (tr *trial) run() *record.Record {
	t := tr.t
	addresses := map[string]string{}
	for _, e := range tr.Edges() {
		addresses[e.ID] = e.API
	}
	b, err := bench.New(t.Context(), bench.Config{
		Workload: tr.load, Addresses: addresses, Transport: bench.Stream, Sample: time.Second, Progress: io.Discard,
		Fault: func(ctx context.Context, event workload.Event) error {
			if f := tr.instead[event.Action]; f != nil {
				return f(event.Target)
			}
			return tr.Fault(ctx, event)
		},
	})
	check(t, err)
	defer b.Close()
	check(t, b.Place(t.Context()))
	start := time.Now().Add(time.Second)
	rec, err := b.Replay(t.Context(), start, unit.TimeOf(start))
	check(t, err)
	if result := passes(t, rec); result.Safety.LiveReads == 0 || result.Safety.EndedReads == 0 {
		t.Errorf("too little was read back to judge by: %+v", result.Safety)
	}
	check(t, tr.awaitReady())
	return rec
}

func passes(t *testing.T, rec *record.Record) *judge.Result {
	t.Helper()
	result := judge.Judge(rec)
	if !result.Pass {
		var text strings.Builder
		check(t, report.Text(&text, result))
		t.Fatal(text.String())
	}
	return result
}

// lostDisk reports whether an edge is fenced, and fails unless it then has restored reservations.
func (tr *trial) lostDisk(edge string) bool {
	state, err := tr.state(edge)
	check(tr.t, err)
	fenced := slices.ContainsFunc(state.Shares, (*v1.Share).GetFenced)
	if fenced != (state.Restored > 0) {
		tr.t.Errorf("%s: fenced is %v, with %d restored reservations", edge, fenced, state.Restored)
	}
	return fenced
}

func (tr *trial) expectLostDisks(edges ...string) {
	tr.t.Helper()
	for _, edge := range tr.names {
		if got := tr.lostDisk(edge); got != slices.Contains(edges, edge) {
			tr.t.Errorf("%s: acted as if its disk was lost: %v", edge, got)
		}
	}
}

func TestFaultsScenario(t *testing.T) {
	tr := newTrial(t, "faults", 30*time.Second)
	if rec := tr.run(); len(rec.Events) < len(tr.load.Events) || len(rec.Events) == 0 {
		t.Errorf("%d of %d events happened", len(rec.Events), len(tr.load.Events))
	}
}

func TestWholeClusterKilled(t *testing.T) {
	tr := newTrial(t, "steady", 6*time.Second)
	tr.at(1, workload.All, workload.Kill)
	tr.at(1.5, workload.All, workload.Restart)
	tr.at(1.7, workload.All, workload.Restart) // again, in the middle of recovering
	tr.at(4, workload.All, workload.Restart)
	tr.run()
	tr.expectLostDisks()
}

func TestRegionKilled(t *testing.T) {
	tr := newTrial(t, "steady", 6*time.Second)
	tr.at(1, tr.region(), workload.Kill)
	tr.at(4, tr.region(), workload.Restart)
	tr.run()
	tr.expectLostDisks()
}

func TestRegionCut(t *testing.T) {
	tr := newTrial(t, "steady", 7*time.Second)
	tr.at(1, tr.region(), workload.Cut)
	inside := tr.load.Events[0].Edges
	restarted := tr.names[inside[0]]
	tr.at(2, restarted, workload.Restart)
	tr.at(5, tr.region(), workload.Heal)
	rec := tr.run()
	since, heal := rec.Events[1].End(), rec.Events[2].At
	if !slices.ContainsFunc(rec.Requests, func(r record.Request) bool {
		return rec.Network.Paths[r.Path].Edge == inside[0] && r.Sent > since && r.Admitted < heal
	}) {
		t.Error("the edge admitted nothing between its restart and the end of the cut")
	}
	tr.expectLostDisks()
}

func TestWipedDisk(t *testing.T) {
	tr := newTrial(t, "steady", 5*time.Second)
	tr.at(2, tr.names[0], workload.Kill, workload.Wipe, workload.Restart)
	tr.run()
	tr.expectLostDisks(tr.names[0])
}

func TestRestoredOldCopy(t *testing.T) {
	tr := newTrial(t, "steady", 6*time.Second)
	tr.at(0.5, tr.names[0], workload.Copy)
	tr.at(3, tr.names[0], workload.Kill, workload.Restore, workload.Restart)
	tr.run()
	tr.expectLostDisks(tr.names[0])
}

func TestCorruptionInMidLog(t *testing.T) {
	tr := newTrial(t, "steady", 5*time.Second)
	tr.at(2, tr.names[0], workload.Kill, workload.Wipe, workload.Restart)
	tr.instead[workload.Wipe] = func(edge string) error {
		if err := wal.Checkpoint(nodedir.LogDir(tr.folderOf(edge))); err != nil { // Otherwise the journal would mend the damage.
			return err
		}
		// One bit in the middle of what each file of the edge's own log holds. Its last eighth is for slots.
		paths, err := filepath.Glob(filepath.Join(nodedir.DataDir(tr.folderOf(edge)), "log", "edge-0", "*"))
		for _, path := range paths {
			data, readErr := os.ReadFile(path)
			if used := len(bytes.TrimRight(data[:len(data)*7/8], "\x00")); used > 1000 {
				data[used/2] ^= 1
			}
			err = errors.Join(err, readErr, os.WriteFile(path, data, 0o600))
		}
		return errors.Join(err, unless(len(paths) > 0, "found no log to damage"))
	}
	tr.run()
	tr.expectLostDisks(tr.names[0])
}

func TestRollingRestart(t *testing.T) {
	tr := newTrial(t, "steady", 8*time.Second)
	for i, edge := range tr.names {
		tr.at(0.5+0.5*float64(i), edge, workload.Stop, workload.Restart)
	}
	tr.instead[workload.Stop] = func(edge string) error {
		return errors.Join(tr.awaitReady(), tr.Fault(t.Context(), workload.Event{Action: workload.Stop, Target: edge}))
	}
	tr.run()
	tr.expectLostDisks()
	for _, edge := range tr.names {
		check(t, logHas(tr.logOf(edge), "msg=stopped"))
	}
}

func TestCertificateRenewal(t *testing.T) {
	const renew workload.Action = "renew"
	tr := newTrial(t, "steady", 4*time.Second)
	tr.at(1, workload.All, renew)
	tr.at(2, tr.names[0], workload.Restart) // its new connections use the new certificates
	tr.instead[renew] = func(string) error {
		_, err := headroom("cert", "renew", "--dir", tr.dir, "--days", "1000")
		return err
	}
	tr.run()

	folder, err := nodedir.OpenCluster(tr.dir)
	check(t, err)
	credential, err := pki.LoadCredential(filepath.Join(tr.dir, nodedir.ClientFile))
	check(t, err)
	for _, n := range folder.Plan.Nodes {
		// The node shows its certificate before it finds that this caller has none.
		conn, err := tls.Dial("tcp", n.PeerAddr, credential.TLS())
		check(t, err)
		if shown := conn.ConnectionState().PeerCertificates[0]; !lastsYears(shown) {
			t.Errorf("%s still shows a certificate that ends %v", n.Name, shown.NotAfter)
		}
		_ = conn.Close()
	}
}

func lastsYears(c *x509.Certificate) bool { return time.Until(c.NotAfter) > 2*pki.DefaultValidity }
