package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"headroom/internal/core/plan"
)

func contentsOf(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !d.IsDir() {
			content, err = os.ReadFile(path)
		}
		files[path] = string(content)
		return err
	}))
	return files
}

func TestAFolderIsNotConvertedBeforeItsHomeIsUpgraded(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"36f29d99", "f3e7481d"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old := buildRelease(t, commit)
			convertsOnlyWhole(t, startFleet(t, old), old)
		})
	}
	t.Run("6ead4b46 before finish-upgrade", func(t *testing.T) {
		t.Parallel()
		f, old := startUnfinishedFleet(t)
		convertsOnlyWhole(t, f, old)
	})
}

// startUnfinishedFleet runs release 0.8.0, which it also returns, at the feature version of the one before.
func startUnfinishedFleet(t *testing.T) (*fleet, string) {
	old := buildRelease(t, "6ead4b46")
	f := startFleet(t, buildRelease(t, "f3e7481d"))
	f.stop(f.all()...)
	f.start(old, f.all()...)
	f.awaitServing(f.all()...)
	return f, old
}

func TestANodeThatWasUpgradedTooSoonGoesBackAndJoinsAfterTheReleasesBetween(t *testing.T) {
	t.Parallel()
	f, old := startUnfinishedFleet(t)
	last := buildLastRelease(t)
	sessions, edge := f.startSessions(20, time.Hour), f.edges[0]
	f.refuses("run finish-upgrade with that release's command", binary, "finish-upgrade")
	f.stop(edge)
	f.start(binary, edge)
	eventually(t, func() error { return logHas(edge.process.log, "upgrade the cluster one release at a time") })
	serves := func(program string, hosts ...*host) {
		f.stop(hosts...)
		f.start(program, hosts...)
		f.awaitServing(hosts...)
	}
	serves(old, edge)
	eventually(t, func() error { return errorOf(f.try(old, "finish-upgrade")) })
	eventually(t, func() error { return f.runsAt(edge, 7) })
	f.stop(edge)
	f.start(binary, edge)
	eventually(t, func() error { return logHas(edge.process.log, "shares no version of the peer protocol") })
	serves(old, edge)
	f.expectHeld(sessions)

	serves(last, f.all()...)
	for _, program := range []string{binary, last} {
		serves(program, edge)
		check(t, f.runsAt(edge, 7))
		f.expectHeld(sessions)
		if hasJournal(edge.dir) == nil {
			t.Error("an edge that may still go back to 0.8.0 has a journal")
		}
	}
}

func TestAStewardsOnlyMemberDoesNotConvertBesideEdgesOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := startFleetOn(t, buildRelease(t, "f3e7481d"), 1)
	sessions, machine := f.startSessions(20, time.Hour), f.machines[0]
	f.stop(machine)
	f.start(binary, machine)
	eventually(t, func() error {
		return logHas(machine.process.log, "the other nodes to run this release: n0 runs an earlier one")
	})
	f.stop(f.edges...)
	f.start(binary, f.edges...)
	f.awaitServing(f.all()...)
	f.expectHeld(sessions)
}

func (f *fleet) runsAt(h *host, version int) error {
	answer, err := http.Get(h.api + "/metrics")
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	page, err := io.ReadAll(answer.Body)
	return errors.Join(err, unless(bytes.Contains(page, fmt.Appendf(nil, "\nheadroom_feature_version %d\n", version)), "%s is not at version %d", h.name, version))
}

func convertsOnlyWhole(t *testing.T, f *fleet, old string) {
	sessions := f.startSessions(20, time.Hour)

	early := []*host{f.edges[0], f.machines[0]}
	f.stop(early...)
	before := []map[string]string{contentsOf(t, early[0].dir), contentsOf(t, early[1].dir)}
	f.start(binary, early...)
	for _, h := range early {
		eventually(t, func() error {
			log := h.process.log
			return errors.Join(logHas(log, "n4 runs it"), logHas(log, "n5 runs an earlier one"), logHas(log, "n6 runs an earlier one"))
		})
	}
	for i, h := range early {
		if err := h.process.stop(syscall.SIGTERM); h.process.ProcessState.ExitCode() != 4 {
			t.Errorf("%s cannot know that its folder may go, and its stop ends with %v", h.name, err)
		}
		if !maps.Equal(before[i], contentsOf(t, h.dir)) {
			t.Errorf("the folder of %s has changed", h.name)
		}
	}
	f.start(old, early...)
	f.awaitServing(early...)
	f.expectHeld(sessions)

	// One edge is killed rather than stopped, and one steward machine stays down.
	_ = f.edges[1].process.stop(syscall.SIGKILL)
	f.stop(f.all()...)
	most := slices.Concat(f.edges, f.machines[:2])
	f.start(binary, most...)
	f.awaitServing(f.edges...)
	f.expectHeld(sessions)
	f.command(binary, "token", "add", "afterwards", "--role", "read")
	f.start(binary, f.machines[2])
	f.awaitServing(f.machines[2])
	check(t, f.runsAt(early[0], 7))
	f.letTenantIn()()

	// A converted edge waits for nobody after a crash, and its earlier release keeps out.
	f.stop(f.machines...)
	_ = early[0].process.stop(syscall.SIGKILL)
	converted := contentsOf(t, early[0].dir)
	if f.start(old, early[0]); early[0].process.exit() == nil || !maps.Equal(converted, contentsOf(t, early[0].dir)) {
		t.Error("the earlier release did not leave a converted folder alone")
	}
	f.start(binary, early[0])
	eventually(t, func() error { return errorOf(f.try(binary, "get", "session-0", "--api", early[0].api)) })

	f.start(binary, f.machines...)
	f.awaitServing(f.all()...)
	eventually(t, func() error { return errorOf(f.try(binary, "finish-upgrade")) })
	eventually(t, func() error { return f.runsAt(early[0], int(plan.SupportedFeatures)) })
	eventually(t, func() error { return hasJournal(early[0].dir) })
	f.expectHeld(sessions)
}
