package world_test

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

func TestAJournalMakesOneCommitAtATimeForAllLogs(t *testing.T) {
	w := newWorld(t, 1)
	w.Journal = true
	m, aCopy := w.Machines[0], disk.LogID{Kind: disk.Backup, N: 1}
	m.Do(func() {
		of(m).Env.Write(aCopy, disk.Frame{})
		of(m).Env.Write(edgeLog, disk.Frame{Data: []byte("a")})
	})
	w.Run(w.Sync.Min / 2)
	write(m, "b")
	steps := w.Steps
	if w.Run(w.Sync.Min * 3 / 4); of(m).saved != 2 || w.Steps != steps+1 {
		t.Errorf("the first commit saved %d frames, in %d steps", of(m).saved, w.Steps-steps)
	}
	write(m, "c")
	w.Run(time.Microsecond)
	if m.Kill(); found(start(t, m)) != "ab" {
		t.Errorf("a kill in the second commit kept %q", found(of(m)))
	}
}
