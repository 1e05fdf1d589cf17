//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fault is what befalls both backups before the edge's disk is lost, in that instant, and once the edge has started again.
type fault struct {
	before, with, after steps
	ownDisks            bool
}

type steps []func(cluster)

func (s steps) do(c cluster) {
	for _, step := range s {
		step(c)
	}
}

var both = []string{"b", "c"}

var faults = map[string]fault{
	"running":     {},
	"paused":      {before: steps{send(syscall.SIGSTOP), wait(200)}, after: steps{wait(500), send(syscall.SIGCONT)}},
	"long-paused": {before: steps{send(syscall.SIGSTOP), wait(200)}, after: steps{wait(26_000), send(syscall.SIGCONT)}},
	"hung":        {before: steps{send(syscall.SIGSTOP), wait(3000)}, after: steps{wait(500), send(syscall.SIGCONT)}},
	"resumed":     {before: steps{send(syscall.SIGSTOP), wait(4000), send(syscall.SIGCONT), wait(1000)}},
	"killed":      {with: steps{send(syscall.SIGKILL)}, after: steps{restart}},
	"stopped":     {with: steps{send(syscall.SIGTERM)}, after: steps{restart}},
	"restarted":   {before: steps{send(syscall.SIGKILL), restart, wait(2000)}},
	"refilled":    {before: steps{wait(20_000), replaceDisk("b"), wait(6000), replaceDisk("c"), wait(6000)}},
	"unpowered":   {ownDisks: true, with: steps{send(syscall.SIGKILL), cutPower}, after: steps{reboot, restart}},
	"full":        {ownDisks: true, before: steps{fillDisks, wait(2000)}, after: steps{freeDisks}},
	"cut":         {before: steps{func(cluster) { filter("ip saddr 10.99.0.1 drop") }, wait(3000), func(cluster) { mendLine() }, wait(1500)}},

	// These strike the two connections that have carried the most, which are the lanes where there are any.
	"reset":     {before: steps{strike("reject with tcp reset"), wait(100)}},
	"reset-old": {before: steps{strike("reject with tcp reset"), wait(700)}},
	"dropped":   {before: steps{strike("drop"), wait(2500)}},
}

func wait(ms int) func(cluster) {
	return func(cluster) { time.Sleep(time.Duration(ms) * time.Millisecond) }
}

func send(s syscall.Signal) func(cluster) { return func(c cluster) { c.signal(s, both...) } }

func restart(c cluster) {
	for _, name := range both {
		_ = c.nodes[name].Wait()
		c.start(name, "lanes-backup")
	}
}

func replaceDisk(name string) func(cluster) {
	return func(c cluster) {
		c.signal(syscall.SIGKILL, name)
		_ = c.nodes[name].Wait()
		c.wipe(name)
		c.start(name, "lanes-backup")
	}
}

func run(name string, args ...string) string {
	said, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%s: %v: %s", name, err, said))
	}
	return string(said)
}

func filter(rule string) {
	run("nsenter", "--net=/run/netns/lanes-backup", "nft", "add table ip faults; add chain ip faults in { type filter hook input priority 0; }; add rule ip faults in "+rule)
}

func mendLine() {
	run("nsenter", "--net=/run/netns/lanes-backup", "nft", "add table ip faults; delete table ip faults")
}

var connection = regexp.MustCompile(`10\.99\.0\.1\]?:(\d+) +\S*10\.99\.0\.2\]?:(\d+).* bytes_sent:(\d+)`)

func strike(verdict string) func(cluster) {
	return func(cluster) {
		found := connection.FindAllStringSubmatch(run("ss", "-HOtni"), -1)
		slices.SortFunc(found, func(a, b []string) int { return must(strconv.Atoi(b[3])) - must(strconv.Atoi(a[3])) })
		for _, m := range found[:len(both)] {
			filter(fmt.Sprintf("tcp sport %s tcp dport %s %s", m[1], m[2], verdict))
		}
	}
}

func (c cluster) image(name string) string {
	return filepath.Join(*images, filepath.Base(c.dir)+"-"+name+".img")
}

// giveDisks puts each backup's folder on a file system of its own.
func (c cluster) giveDisks() {
	for _, name := range both {
		run("mkfs.ext4", "-q", "-m", "0", "-d", c.folder(name), c.image(name), "512M")
		run("mount", "-o", "loop", c.image(name), c.folder(name))
	}
}

func (c cluster) removeDisks() {
	for _, name := range both {
		if os.Remove(c.image(name)) == nil {
			_ = unix.Unmount(c.folder(name), unix.MNT_DETACH)
		}
	}
}

// cutPower stops the file systems with neither their own logs nor any dirty page written.
func cutPower(c cluster) {
	const shutdown, withoutFlushing = 0x8004587d, 2
	for _, name := range both {
		var own, outer unix.Stat_t
		f := must(os.Open(c.folder(name)))
		if check(errors.Join(unix.Fstat(int(f.Fd()), &own), unix.Stat(c.dir, &outer))); own.Dev == outer.Dev {
			panic("the disk is not mounted, so this would stop the machine's own")
		}
		check(errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutdown, withoutFlushing), f.Close()))
	}
}

func reboot(c cluster) {
	for _, name := range both {
		run("umount", c.folder(name))
		run("mount", "-o", "loop", c.image(name), c.folder(name))
		check(os.RemoveAll(filepath.Join("/dev/shm", filepath.Base(c.dir), name)))
	}
}

func fillDisks(c cluster) {
	for _, name := range both {
		_ = exec.Command("fallocate", "-l", "1G", filepath.Join(c.folder(name), "ballast")).Run() // It takes what there is, and fails.
	}
}

func freeDisks(c cluster) {
	for _, name := range both {
		check(os.Remove(filepath.Join(c.folder(name), "ballast")))
	}
}
