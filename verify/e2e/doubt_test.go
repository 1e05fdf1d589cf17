package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"headroom/client"
	"headroom/internal/core/unit"
	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
	"headroom/internal/host/tether"
	"headroom/internal/host/wal"
	"headroom/internal/lab/workload"
)

// These tests give an edge a disk that looks like its own and is not, and then ask for all that the
// link has. Each runs within one boot, where the mark in memory tells, and across a reboot.
func inEachBoot(t *testing.T, northern int, test func(s *site, end workload.Action)) {
	t.Parallel()
	for _, end := range []workload.Action{workload.Kill, workload.PowerOff} {
		t.Run(string(end), func(t *testing.T) { test(startSite(t, northern, untrusted), end) })
	}
}

// snapshot is a copy of all the blocks of an edge's disk at one instant.
type snapshot struct{ folder, copy string }

func (s *site) snapshot(edge string) snapshot {
	s.t.Helper()
	image := snapshot{s.folderOf(edge), filepath.Join(s.t.TempDir(), edge)}
	s.do(workload.Pause, edge)
	check(s.t, os.CopyFS(image.copy, os.DirFS(image.folder)))
	s.do(workload.Resume, edge)
	return image
}

// putBack leaves the data folder's identity as it is, so that nothing on the disk shows the change.
func (image snapshot) putBack(t *testing.T) {
	t.Helper()
	check(t, errors.Join(os.RemoveAll(nodedir.LogDir(image.folder)), os.CopyFS(nodedir.LogDir(image.folder), os.DirFS(nodedir.LogDir(image.copy)))))
}

// disguise makes the copy look as one of blocks does, whose files keep their identities.
func (image snapshot) disguise(t *testing.T) {
	t.Helper()
	defer noForks()()
	node, err := nodedir.OpenNode(image.copy)
	check(t, err)
	data, err := node.OpenData()
	check(t, err)
	check(t, errors.Join(data.Stamp(0), data.Bind(), data.Close()))
}

func TestASnapshotPutBackInPlace(t *testing.T) {
	t.Parallel()
	t.Run("cut off", func(t *testing.T) {
		inEachBoot(t, 3, func(s *site, end workload.Action) {
			s.admit(victim, 10)
			s.awaitSlack()
			s.do(workload.Cut, victim)
			s.goBackUnheard(end)
			s.do(workload.Heal, victim)
			s.restart(victim)
			s.pressNorth()
		})
	})
	t.Run("backups down", func(t *testing.T) {
		inEachBoot(t, 3, func(s *site, end workload.Action) {
			s.admit(victim, 10)
			s.awaitSlack()
			s.doAll(workload.Kill, s.backupsOf(victim)...)
			s.goBackUnheard(end)
			s.restart(append(s.backupsOf(victim), victim)...)
			s.pressNorth()
		})
	})
}

// goBackUnheard has the victim admit a little after a snapshot, and then ends it and puts that back.
func (s *site) goBackUnheard(end workload.Action) {
	image := s.snapshot(victim)
	s.admit(victim, 3)
	s.do(end, victim)
	image.putBack(s.t)
}

func (s *site) pressNorth() {
	s.t.Helper()
	s.press(slices.DeleteFunc(slices.Clone(s.names), func(edge string) bool { return edge[0] != 'n' })...)
	s.nothingDenied()
}

// logFiles has the journal's writes put into the files of the edge's own log in a folder, and reads those by their names.
func (s *site) logFiles(folder string) map[string][]byte {
	check(s.t, wal.Checkpoint(nodedir.LogDir(folder)))
	paths, err := filepath.Glob(filepath.Join(nodedir.LogDir(folder), "edge-0", "*"))
	check(s.t, errors.Join(err, unless(len(paths) > 0, "found no log in %s", folder)))
	files := map[string][]byte{}
	for _, path := range paths {
		files[filepath.Base(path)], err = os.ReadFile(path)
		check(s.t, err)
	}
	return files
}

func TestALogWhoseTailReadsBackAsZeros(t *testing.T) {
	inEachBoot(t, 3, func(s *site, end workload.Action) {
		s.admit(victim, 10)
		s.awaitSlack()
		s.awaitBackups(victim)
		s.do(workload.Cut, victim)
		before := s.logFiles(s.snapshot(victim).copy)
		s.admit(victim, 3)
		s.press(victim)
		s.do(end, victim)
		// Only what no other node has heard of is lost, so the log looks merely shorter.
		for name, data := range s.logFiles(s.folderOf(victim)) {
			clear(data[len(bytes.TrimRight(before[name], "\x00")):])
			check(s.t, os.WriteFile(filepath.Join(nodedir.LogDir(s.folderOf(victim)), "edge-0", name), data, 0o600))
		}
		s.do(workload.Heal, victim)
		s.restart(victim)
		s.pressNorth()
	})
}

func TestARegionGoesBackTogether(t *testing.T) {
	t.Parallel()
	region := []string{"n1", "n2", "n3", "n4", "n5"}
	load := func(s *site, end workload.Action) {
		for _, edge := range region {
			s.admit(edge, 14)
		}
		s.do(end, north)
	}
	t.Run("to a snapshot", func(t *testing.T) {
		inEachBoot(t, len(region), func(s *site, end workload.Action) {
			var images []snapshot
			for _, edge := range region {
				images = append(images, s.snapshot(edge))
			}
			load(s, end)
			for _, image := range images {
				image.putBack(s.t)
			}
			s.restart(north)
			s.pressNorth()
		})
	})
	t.Run("to the folders of init", func(t *testing.T) {
		inEachBoot(t, len(region), func(s *site, end workload.Action) {
			fresh, err := nodedir.Found(s.t.TempDir(), s.plan, pki.DefaultValidity)
			check(s.t, err)
			load(s, end)
			for _, edge := range region {
				data, pristine := nodedir.DataDir(s.folderOf(edge)), nodedir.DataDir(fresh.NodeDir(unit.NodeID(slices.Index(s.names, edge))))
				check(s.t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(pristine))))
			}
			s.restart(north)
			s.pressNorth()
		})
	})
}

// exitSuperseded tells a supervisor not to start the edge again.
const exitSuperseded = 3

// A hypervisor's failover starts a copy of the disk, while the original is only out of reach.
func TestACloneStartsWhileItsOriginalGoesOn(t *testing.T) {
	t.Parallel()
	for _, how := range []workload.Action{workload.Pause, workload.Cut} {
		for _, where := range []string{"this machine", "another machine"} {
			t.Run(fmt.Sprint(how, ", on ", where), func(t *testing.T) {
				s := startSite(t, 3, untrusted)
				original := s.takeOver(victim)
				s.admit(victim, 10)
				s.awaitSlack()
				s.awaitBackups(victim)
				if how == workload.Cut {
					original.cutOff()
				}
				check(t, original.Process.Signal(syscall.SIGSTOP))
				image := snapshot{copy: filepath.Join(t.TempDir(), victim)}
				check(t, os.CopyFS(image.copy, os.DirFS(s.folderOf(victim))))
				image.disguise(t)
				if how == workload.Cut {
					check(t, original.Process.Signal(syscall.SIGCONT))
				}

				var env []string
				if where == "another machine" {
					env = []string{bootmark.DirVariable + "=" + filepath.Join(os.Getenv(bootmark.DirVariable), s.plan.Cluster)}
				}
				_, address := startEdgeWith(t, env, image.copy, "--peer-listen", "127.0.0.1:0")
				s.clients["clone"] = connect(t, address, client.Options{})
				eventually(t, func() error { _, err := s.ask("clone"); return err })
				s.press("clone", rival)
				check(t, original.Process.Signal(syscall.SIGCONT))
				if admitted := s.press(victim); how == workload.Cut && admitted == 0 {
					t.Error("the original admitted nothing, so the test shows nothing")
				}

				original.order(tether.Order{})
				if err := original.exit(); original.ProcessState.ExitCode() != exitSuperseded {
					t.Errorf("the original ended with %v", err)
				}
				again := spawn(t, "edge", "--dir", original.Args[slices.Index(original.Args, "--dir")+1])
				if err := again.exit(); again.ProcessState.ExitCode() != exitSuperseded {
					t.Errorf("its next start ended with %v", err)
				}
				s.clients[victim] = s.clients["clone"]
				s.pressNorth()
			})
		}
	}
}

// loner is an edge's process that the test runs itself. It can be cut off without the others' knowing,
// so that they still hear a clone that has its name.
type loner struct {
	*background
	s      *site
	orders *json.Encoder
	serial uint64
}

func (s *site) takeOver(edge string) *loner {
	s.do(workload.Stop, edge)
	input, orders, err := os.Pipe()
	check(s.t, err)
	s.t.Cleanup(func() { _ = errors.Join(input.Close(), orders.Close()) })
	l := &loner{s: s, orders: json.NewEncoder(orders)}
	l.background = spawnWith(s.t, func(b *background) { b.Stdin = input }, "edge", "--dir", s.folderOf(edge), "--"+tether.Flag)
	l.order(tether.Order{})
	return l
}

func (l *loner) order(o tether.Order) {
	l.serial++
	o.Serial = l.serial
	check(l.s.t, l.orders.Encode(o))
}

func (l *loner) cutOff() {
	l.order(tether.Order{Blocked: l.s.plan.Unretired()})
	eventually(l.s.t, func() error { return logHas(l.log, fmt.Sprintf(`{"Serial":%d,`, l.serial)) })
}
