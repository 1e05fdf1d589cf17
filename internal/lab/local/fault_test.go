package local

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// lingerer stands for a node whose clean stop waits for another node.
const lingerer = `#!/bin/sh
trap 'echo stopping >&2' TERM
echo running >&2
while sleep 0.02; do :; done
`

func TestASlowStopHoldsUpNoOtherFault(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "lingerer")
	if err := os.WriteFile(binary, []byte(lingerer), 0o700); err != nil {
		t.Fatal(err)
	}
	c, err := newCluster(Config{Binary: binary})
	if err != nil {
		t.Fatal(err)
	}
	folder, err := c.open(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	c.folder = *folder
	defer c.ports.Release()
	fault := func(action workload.Action, id unit.NodeID) {
		if err := c.Fault(t.Context(), workload.Event{Action: action, Target: folder.Plan.Nodes[id].Name}); err != nil {
			t.Error(err)
		}
	}
	await := func(id unit.NodeID, word string) {
		for ; !t.Failed(); time.Sleep(5 * time.Millisecond) {
			if log, _ := os.ReadFile(filepath.Join(folder.NodeDir(id), logFile)); strings.Contains(string(log), word) {
				return
			}
		}
	}

	fault(workload.Restart, 0)
	await(0, "running")
	slow, stopped := c.processes[0], make(chan struct{})
	go func() {
		defer close(stopped)
		if fault(workload.Stop, 0); slow.running() {
			t.Error("the stop returned before the exit")
		}
	}()
	await(0, "stopping")
	if fault(workload.Restart, 1); !slow.running() {
		t.Error("the restart waited until the other node was gone")
	}
	fault(workload.Kill, 0)
	fault(workload.Kill, 1)
	<-stopped
}
