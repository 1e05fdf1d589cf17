package wal

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"headroom/internal/core/disk"
)

// Both file systems take this request to stop at once, with neither their own log nor any dirty page written.
const (
	shutdown        = 0x8004587d
	withoutFlushing = 2
)

// loopDisk is a file system of the test's own, in a file.
type loopDisk struct {
	*testing.T
	image, dir string
}

func (d loopDisk) run(name string, args ...string) {
	d.Helper()
	if out, err := exec.CommandContext(d.Context(), name, args...).CombinedOutput(); err != nil {
		d.Fatalf("%s: %v: %s", name, err, out)
	}
}

func mountLoopDisk(t *testing.T, kind string) loopDisk {
	d := loopDisk{t, filepath.Join(t.TempDir(), "image"), t.TempDir()}
	if _, err := exec.LookPath("mkfs." + kind); err != nil || os.Geteuid() != 0 {
		t.Skipf("this needs root and mkfs.%s", kind)
	}
	d.run("truncate", "-s", "512M", d.image)
	d.run("mkfs."+kind, "-q", d.image)
	if out, err := exec.CommandContext(t.Context(), "mount", "-o", "loop", d.image, d.dir).CombinedOutput(); err != nil {
		t.Skipf("this needs a loop device: %s", out)
	}
	t.Cleanup(func() { _ = unix.Unmount(d.dir, unix.MNT_DETACH) })
	return d
}

func (d loopDisk) cutPower() {
	var own, outer unix.Stat_t
	f, err := os.Open(d.dir)
	if err != nil || unix.Fstat(int(f.Fd()), &own) != nil || unix.Stat(d.image, &outer) != nil || own.Dev == outer.Dev {
		d.Fatalf("the disk is not mounted, so this would stop the machine's own: %v", err)
	}
	defer f.Close()
	if err := unix.IoctlSetPointerInt(int(f.Fd()), shutdown, withoutFlushing); err != nil {
		d.Fatal(err)
	}
}

// ranApart runs a test in a process with mounts of its own, unless this is that process. Otherwise any new mount namespace on the
// machine would copy the test's mount, and keep the stopped file system alive for the next mount of its image to find.
func ranApart(t *testing.T) bool {
	const apart = "HEADROOM_TEST_APART"
	if os.Getenv(apart) != "" {
		return false
	}
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-cuts=", *powerCuts))
	test.Env, test.SysProcAttr = append(os.Environ(), apart+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	switch out, err := test.CombinedOutput(); {
	case errors.Is(err, syscall.EPERM):
		t.Skip("this needs root and a mount namespace")
	case err != nil:
		t.Errorf("%v:\n%s", err, out)
	case bytes.Contains(out, []byte("--- SKIP")):
		t.Skipf("%s", out)
	}
	return true
}

func TestRealPowerCutsLoseNoFrameThatWasReported(t *testing.T) {
	if ranApart(t) {
		return
	}
	for seed, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			d, random, c := mountLoopDisk(t, kind), rand.New(rand.NewPCG(uint64(seed), 6)), new(crowd)
			logs := filepath.Join(d.dir, "logs")
			for life := range *powerCuts {
				c.open(t, osFileSystem{}, logs)
				c.committer.journal.trustsSync.Store(life%3 == 2)
				for step := range 1 + random.IntN(1200) { // A checkpoint begins every few hundred.
					for _, id := range crowdLogs[:1+random.IntN(len(crowdLogs))] {
						data := bytes.Repeat([]byte{byte(step), byte(life)}, []int{10, 100, 100, 1000, 10_000}[random.IntN(5)])
						c.give(id, disk.Frame{Base: random.IntN(50) == 0, Trim: random.IntN(50) == 0, Data: data, Twice: id == edgeLog && life%3 > 0})
					}
					for c.Commit(); c.saved[edgeLog] < len(c.given[edgeLog])-step%2; {
						c.note(<-c.commits)
					}
				}
				d.cutPower()
				_ = c.Close() // It can save nothing more.
				d.run("umount", d.dir)
				d.run("mount", "-o", "loop", d.image, d.dir)
			}
			c.open(t, osFileSystem{}, logs)
			if err := c.Close(); err != nil {
				t.Error(err)
			}
		})
	}
}

var powerCuts = flag.Int("cuts", 9, "cut the power of each real file system so many times")
