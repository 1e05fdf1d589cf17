package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"headroom/verify/audit/verdict"
)

var upgradeEvidence = []string{verdict.MixedFaults, verdict.ReadsAfterCrash, verdict.ReadsAfterDiskLoss, verdict.RestoredEvents, verdict.MovesBack, verdict.FailedBatches, verdict.Exported}

// upgrades are the trials that begin on the previous release.
var upgrades = []Trial{
	{Name: "upgrade", Upgrades: true, rich: true, keeps: true, spare: true, Needs: upgradeEvidence, script: (*stage).upgrade},
	{Name: "machine-upgrade", Upgrades: true, machines: true, rich: true, keeps: true, spare: true, Needs: upgradeEvidence, script: (*stage).upgrade},
}

func (s *stage) upgrade() {
	nodes := slices.Concat(s.network.Members("all"), s.network.Machines("all"))
	roll := func(node, release string) { s.stop("stop, change the release", node, s.install(node, release)) }
	for i := 0; i < len(nodes); i += 2 {
		roll(nodes[i], newest)
	}
	s.wait(2)
	if s.cluster.command("finish-upgrade") == nil {
		s.must(errors.New("finish-upgrade passed while nodes ran the previous release"))
	}
	// Each release restores what the other has shipped, and replays what the other was killed in.
	s.spoil("wipe", "north-1", func() { s.do("wipe", "north-1")(); s.install("north-1", previous)() })
	s.wait(3)
	s.spoil("wipe", "north-2", func() { s.do("wipe", "north-2")(); s.install("north-2", newest)() })
	s.wait(3)
	s.detourAround(func() {
		s.linkDown(func() {
			s.killAround("south-2", s.install("south-2", previous))
			s.wait(1)
			s.killAround("south-1", s.install("south-1", newest))
			s.wait(2)
		})
	})
	s.drawFaults(0x300, s.Now()+12*time.Second)
	s.wait(settle)
	for _, node := range nodes {
		if s.cluster.releases.of[node] != newest {
			roll(node, newest)
		}
	}
	s.Bundle()
	s.export()
	s.wait(3)
	// The first disk is lost while its copies may still be in the old format.
	s.must(s.cluster.command("finish-upgrade"))
	s.wipe("west-1")
	s.wait(3)
	s.kill("all", 0.2)
	s.wait(3)
	s.wipe("south-3")
	s.wait(pastHorizon + 1)
}

// The files of the two releases, in a trial's folder.
const (
	previous = "headroom-previous"
	newest   = "headroom-newest"
)

// BuildPrevious builds into dir the release whose formats are frozen, from the history of the checkout that this runs in.
// It is given another name, since the two have the same until the next release is numbered.
func BuildPrevious(ctx context.Context, dir string) error {
	const script = `cd "$(git rev-parse --show-toplevel)"
		git archive --prefix source/ "$(cat verify/schema/released/commit)" | tar -xC "$1"
		sed -i 's/^const release = "/&previous-/' "$1/source/internal/core/view/release.go"
		go build -C "$1/source" -trimpath -o "$1/$2" ./cmd/headroom
		rm -r "$1/source"`
	if out, err := exec.CommandContext(ctx, "sh", "-ec", script, "sh", dir, previous).CombinedOutput(); err != nil {
		return fmt.Errorf("building the previous release, which needs a checkout with its history: %w: %s", err, out)
	}
	return nil
}

// releases says which one each node is to start on. `up` starts every node from its own path, so that is replaced before each start.
type releases struct {
	mu sync.Mutex
	of map[string]string // by node; previous if it is absent
}

func (c *cluster) beginOnPrevious() error {
	dir := filepath.Dir(c.dir)
	c.launcher, c.releases = filepath.Join(dir, "headroom"), &releases{of: map[string]string{}}
	program, err := os.ReadFile(c.binary)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, newest), program, 0o755), os.Link(filepath.Join(dir, "..", previous), filepath.Join(dir, previous)), c.launchWith(previous))
}

func (c *cluster) launchWith(release string) error {
	return errors.Join(os.RemoveAll(c.launcher), os.Link(filepath.Join(filepath.Dir(c.dir), release), c.launcher))
}

func (s *stage) install(node, release string) func() {
	return func() {
		s.cluster.releases.mu.Lock()
		defer s.cluster.releases.mu.Unlock()
		s.cluster.releases.of[node] = release
	}
}

func (s *stage) restartOnRelease(target string) {
	installed := s.cluster.releases
	installed.mu.Lock()
	defer installed.mu.Unlock()
	for _, release := range []string{previous, newest} {
		s.must(s.cluster.launchWith(release))
		var starting sync.WaitGroup
		for _, node := range slices.Concat(s.network.Members(target), s.network.Machines(target)) {
			if cmp.Or(installed.of[node], previous) == release {
				starting.Go(func() { s.must(s.cluster.command("fault", "restart", node)) })
			}
		}
		starting.Wait()
	}
}
