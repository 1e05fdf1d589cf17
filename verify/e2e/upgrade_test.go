package e2e

import (
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"headroom/client"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// buildRelease builds a release from the repository's history.
func buildRelease(t *testing.T, commit string) string {
	dir := rig.ReleasedSource(t, commit)
	program := filepath.Join(dir, "headroom-"+commit)
	check(t, build(dir, program))
	return program
}

func unlocked(dir string) error {
	defer noForks()()
	lock, err := nodedir.Lock(dir)
	if err != nil {
		return err
	}
	return lock.Close()
}

// A stopped cluster has no claim on its ports, so this test does not run beside others.
func TestTheFoldersOfEachReleaseOpenWhole(t *testing.T) {
	var ports sync.Mutex // The releases are built at the same time, but their clusters take turns.
	for commit, signal := range map[string]syscall.Signal{"7ac18fb": syscall.SIGTERM, "791aa89": syscall.SIGKILL, "14e712e": syscall.SIGTERM, "f8b4096": syscall.SIGKILL, "cadb773": syscall.SIGTERM, "36f29d99": syscall.SIGKILL, "f3e7481d": syscall.SIGKILL, "6ead4b46": syscall.SIGTERM, "207a44ba": syscall.SIGKILL} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			program, dir := buildRelease(t, commit), t.TempDir()
			ports.Lock()
			defer ports.Unlock()
			old, edges := upWith(t, program, dir, "--topology", writeFile(t, siteNetwork(3, "")))
			before := &site{console: console{&cluster{t: t, clients: map[string]*client.Client{}}}}
			for _, e := range edges {
				before.clients[e.ID] = connect(t, e.API, client.Options{})
			}
			before.admit(rival, 20)
			before.admit(victim, 31)
			released := before.viewers[len(before.viewers)-1]
			check(t, before.clients[victim].Release(t.Context(), released.id))
			_ = old.stop(signal) // a killed one has failed
			for _, e := range edges {
				eventually(t, func() error { return unlocked(nodedir.DataDir(filepath.Join(dir, "nodes", e.ID))) })
			}
			eventually(t, func() error { return unless(!slices.ContainsFunc(edges, listening), "the release's edges still run") })

			s := siteOn(startClusterIn(t, dir, binary, nil))
			s.viewers, s.asked = before.viewers[:len(before.viewers)-1], before.asked
			s.nothingLost()
			if found, _ := s.read(released); found != nil {
				t.Errorf("%v was released, but reads as %v", released, found)
			}
			s.fillsUp(victim)
			s.restart(workload.All)
			s.nothingLost()
		})
	}
}
