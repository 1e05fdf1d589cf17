package trial

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// refusal is a caller's record of an id's first rejection.
type refusal struct {
	edge, id       string
	sent, answered time.Time
}

// refuseUntil asks for new ids that never fit, in batches that name each twice.
func refuseUntil(ctx context.Context, c *client.Client, edge string) (record []refusal) {
	for n := 0; ctx.Err() == nil; n++ {
		id := fmt.Sprint(edge, "-", n)
		ask := &v1.Operation{Call: &v1.Operation_Reserve{Reserve: request(id, 20_000, time.Minute)}}
		sent := time.Now()
		limited, cancel := context.WithTimeout(ctx, time.Second)
		answer, _ := c.Admission.Batch(limited, &v1.BatchRequest{Operations: []*v1.Operation{ask, ask}})
		cancel()
		if slices.ContainsFunc(answer.GetResults(), func(r *v1.Result) bool { return r.GetRejected() != nil }) {
			record = append(record, refusal{edge, id, sent, time.Now()})
		}
		time.Sleep(2 * time.Millisecond)
	}
	return record
}

// unaccounted is nil if an export has each refusal as one event, or a notice that covers its time.
func unaccounted(lines string, record []refusal) error {
	type stretch struct{ Since, Until time.Time }
	events, missing := map[string]string{}, map[string][]stretch{}
	for line := range strings.Lines(lines) {
		var e struct {
			ID, Type, Edge, Subject string
			Data                    stretch
		}
		switch whole := json.Unmarshal([]byte(line), &e) == nil; { // A kill can leave half a line.
		case whole && e.Type == "headroom.rejections.missing":
			missing[e.Edge] = append(missing[e.Edge], e.Data)
		case whole && e.Type == "headroom.request.rejected":
			if earlier := events[e.Subject]; earlier != "" && earlier != e.ID {
				return fmt.Errorf("%s is both %s and %s", e.Subject, earlier, e.ID)
			}
			events[e.Subject] = e.ID
		}
	}
	for _, r := range record {
		if events[r.id] == "" && !slices.ContainsFunc(missing[r.edge], func(s stretch) bool { return !s.Since.After(r.answered) && !s.Until.Before(r.sent) }) {
			return fmt.Errorf("%s was refused at %v, and is neither among %d events nor in %v", r.id, r.sent, len(events), missing[r.edge])
		}
	}
	return nil
}

func TestAnExportHasEachRefusedIDOnceOrSaysThatItIsMissing(t *testing.T) {
	n := start(t, strings.Replace(onTrial, "{id: e1,", "{id: e1, standby: {id: e1b},", 1))
	state, file := filepath.Join(t.TempDir(), "state.json"), filepath.Join(t.TempDir(), "events.jsonl")
	export := func() *rig.Process {
		return rig.Start(t, "sh", "-c", `echo >> "$3"; exec "$0" export --rejections --to - --dir "$1" --state "$2" >> "$3"`, rig.Binary, n.Dir, state, file)
	}
	// The status is e1's own. Just after a pause it still says that it is paired, so it must name the new leader too.
	isPairedUnder := func(leader string) {
		rig.Eventually(t, func() error {
			edge, err := n.edge.Status.GetEdge(t.Context(), new(v1.GetEdgeRequest))
			return errors.Join(err, rig.Unless(edge.GetPair().GetPaired() && edge.GetPair().GetLeader() == leader, "the pair is %v", edge.GetPair()))
		})
	}
	takeOver := func(half, next string) {
		n.Do(workload.Pause, half)
		rig.Eventually(t, func() error { return n.edge.Release(t.Context(), "nothing") })
		time.Sleep(time.Second)
		n.Do(workload.Resume, half)
		isPairedUnder(next)
	}
	isPairedUnder("e1")
	n.fill(100) // The client learns of the standby with its first answer.
	n.export("-", state)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var records [3][]refusal
	for i := range records {
		edge := fmt.Sprint("e", i)
		c := n.Client(edge)
		callers.Go(func() { records[i] = refuseUntil(ctx, c, edge) })
	}
	running := export()
	time.Sleep(time.Second)

	// The lead goes away and comes back while the export lags, so the same process answers it before and after.
	running.Signal(syscall.SIGSTOP)
	takeOver("e1", "e1b")
	takeOver("e1b", "e1")
	running.Signal(syscall.SIGCONT)

	n.Do(workload.Kill, "e0")
	n.Do(workload.Wipe, "e0")
	n.Do(workload.Restart, "e0")
	n.Do(workload.Cut, "e2")
	_ = running.Stop(syscall.SIGKILL) // Its error says only that it was killed.
	export()
	time.Sleep(time.Second)
	n.Do(workload.Heal, "e2")
	time.Sleep(time.Second)
	stop()
	callers.Wait()
	for _, record := range records {
		rig.Check(t, rig.Unless(len(record) > 100, "an edge refused only %d ids", len(record)))
	}
	rig.Eventually(t, func() error {
		lines, err := os.ReadFile(file)
		return errors.Join(err, unaccounted(string(lines), slices.Concat(records[:]...)))
	})
}

func TestAnEdgeThatIsCutOffAdvisesUntilItHearsOfEnforcement(t *testing.T) {
	n := start(t, onTrial)
	n.fill(9000)
	unbooked := n.session("unbooked", 3000)
	n.Do(workload.Cut, "e1")
	n.Headroom("apply", rig.WriteFile(t, "network.yaml", enforced), "--yes", "--edge", "e0")
	n.advises("[e1/call e1/tv e1/]")
	n.goOn(unbooked)
	n.Do(workload.Heal, "e1")
	n.advises("[]")
	_ = n.loses(unbooked)
}
