package loopdisk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Both ext4 and xfs take this request to stop at once, with neither their own log nor any dirty page written.
const (
	shutdown        = 0x8004587d
	withoutFlushing = 2
)

// RanApart runs a test in a process with mounts of its own, unless this is that process. Otherwise any new mount namespace on the
// machine would copy the test's mount, and keep the stopped file system alive for the next mount of its image to find.
func RanApart(t *testing.T, flags ...string) bool {
	const apart = "HEADROOM_TEST_APART"
	if os.Getenv(apart) != "" {
		return false
	}
	test := exec.CommandContext(t.Context(), os.Args[0], append(flags, "-test.v", "-test.run=^"+t.Name()+"$")...)
	test.Env, test.SysProcAttr = append(os.Environ(), apart+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	switch out, err := test.CombinedOutput(); {
	case errors.Is(err, syscall.EPERM):
		t.Skip("this needs root and a mount namespace")
	case err != nil:
		t.Errorf("%v:\n%s", err, out)
	case bytes.Contains(out, []byte("--- SKIP")):
		t.Skipf("%s", out)
	default:
		t.Logf("%s", out)
	}
	return true
}

// Disk is a file system in a file.
type Disk struct {
	Dir string // It is mounted here.

	t     *testing.T
	image string
}

// Mount makes a file system of a kind, such as ext4, and mounts it at dir until the test ends. Its image is a file in the folder below.
func Mount(t *testing.T, kind, dir, below string) Disk {
	t.Helper()
	d := Disk{dir, t, filepath.Join(below, "image")}
	if _, err := exec.LookPath("mkfs." + kind); err != nil || os.Geteuid() != 0 {
		t.Skipf("this needs root and mkfs.%s", kind)
	}
	d.run("truncate", "-s", "512M", d.image)
	d.run("mkfs."+kind, "-q", d.image)
	if out, err := exec.CommandContext(t.Context(), "mount", "-o", "loop", d.image, d.Dir).CombinedOutput(); err != nil {
		t.Skipf("this needs a loop device: %s", out)
	}
	t.Cleanup(func() { _ = unix.Unmount(d.Dir, unix.MNT_DETACH) })
	return d
}

func (d Disk) run(name string, args ...string) {
	d.t.Helper()
	if out, err := exec.CommandContext(d.t.Context(), name, args...).CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v: %s", name, err, out)
	}
}

// mustBeMounted keeps a fault from striking the machine's own file system.
func (d Disk) mustBeMounted() {
	d.t.Helper()
	var own, outer unix.Stat_t
	if err := errors.Join(unix.Stat(d.Dir, &own), unix.Stat(filepath.Dir(d.Dir), &outer)); err != nil || own.Dev == outer.Dev {
		d.t.Fatalf("the disk is not mounted, so this would stop the machine's own: %v", err)
	}
}

// CutPower loses all that has not been synced. The disk fails every write until Remount.
func (d Disk) CutPower() {
	d.t.Helper()
	d.mustBeMounted()
	f, err := os.Open(d.Dir)
	if err == nil {
		err = errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, withoutFlushing), f.Close())
	}
	if err != nil {
		d.t.Fatal(err)
	}
}

// Remount needs every file on the disk to be closed.
func (d Disk) Remount() {
	d.t.Helper()
	d.run("umount", d.Dir)
	d.run("mount", "-o", "loop", d.image, d.Dir)
}

// Snapshot copies the disk's blocks, as a hypervisor would. putBack needs every file on the disk to be closed.
func (d Disk) Snapshot() (putBack func()) {
	d.t.Helper()
	d.mustBeMounted()
	saved := d.image + ".snapshot"
	d.run("sh", "-ec", `fsfreeze --freeze "$0"; trap 'fsfreeze --unfreeze "$0"' EXIT; cp --sparse=always "$1" "$2"`, d.Dir, d.image, saved)
	return func() {
		d.t.Helper()
		d.run("mv", saved, d.image)
		d.Remount()
	}
}

// Stall holds up every write for a while from now. Another process ends that, so it ends even if the test is killed.
func (d Disk) Stall(lasts time.Duration) {
	d.t.Helper()
	d.mustBeMounted()
	d.run("fsfreeze", "--freeze", d.Dir)
	thaw := exec.Command("sh", "-c", `sleep "$0"; fsfreeze --unfreeze "$1"`, fmt.Sprint(lasts.Seconds()), d.Dir)
	thaw.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := thaw.Start(); err != nil {
		d.run("fsfreeze", "--unfreeze", d.Dir)
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() {
		if err := thaw.Wait(); err != nil {
			d.t.Error(err)
		}
	})
}
