package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/wal"
	"headroom/internal/lab/workload"
)

func journalIn(folder string) string { return filepath.Join(nodedir.LogDir(folder), wal.JournalPath) }

func hasJournal(folder string) error {
	_, err := os.Stat(journalIn(folder))
	return err
}

// admitIntoJournal has an edge admit what no other node hears of, and then lose power. It returns its log's files from before.
func (s *site) admitIntoJournal() (before map[string][]byte) {
	eventually(s.t, func() error {
		return logHas(filepath.Join(nodedir.DataDir(s.folderOf(victim)), "stamp.json"), wal.JournalPath)
	})
	s.admit(victim, 10)
	s.awaitSlack()
	s.do(workload.Cut, victim)
	before = s.logFiles(s.snapshot(victim).copy)
	s.admit(victim, 3)
	s.do(workload.PowerOff, victim)
	s.do(workload.Heal, victim)
	return before
}

func TestAPowerLossAndALostLaneCostATrustedEdgeNothing(t *testing.T) {
	t.Parallel()
	for lane, settings := range []string{trusted, trusted + "\ntrust_sync: true"} {
		t.Run(settings, func(t *testing.T) {
			s := startSite(t, 3, settings)
			if status := succeeds(t, "status", victim, "--dir", s.dir); strings.Contains(status, "never to drop a sync") != (settings != trusted) {
				t.Errorf("status says:\n%s", status)
			}
			s.admitIntoJournal()
			ring, err := os.ReadFile(journalIn(s.folderOf(victim)))
			check(t, err)
			clear(ring[lane*len(ring)/2:][:len(ring)/2])
			check(t, os.WriteFile(journalIn(s.folderOf(victim)), ring, 0o600))
			s.restart(victim)
			s.nothingLost()
		})
	}
}

func TestAnEdgeThatLostItsJournalWithThePowerIsFenced(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(path string) error{
		"removed": os.Remove,
		"emptied": func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 3, trusted)
			// A quiet log's seal would show the loss by itself. A busy one's files have no sign of what only the journal has.
			for name, data := range s.admitIntoJournal() {
				if len(data) > 0 {
					check(t, os.WriteFile(filepath.Join(nodedir.LogDir(s.folderOf(victim)), "edge-0", name), data, 0o600))
				}
			}
			check(t, harm(journalIn(s.folderOf(victim))))
			if s.restart(victim); !s.fenced(victim) {
				t.Error("the edge believed its disk")
			}
			s.pressNorth()
		})
	}
}
