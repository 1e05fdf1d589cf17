//go:build linux

// Command commits times the ways of putting two copies of a block on a disk, as the journal must. The ways take turns, so all
// meet the same noise. It also counts the device's writes and flushes, which means something only if nothing else uses the device.
//
//	go run ./experiments/commits DIR /sys/block/vda/stat
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	block   = 4 << 10
	lane    = 4 << 20
	rounds  = 10
	commits = 120 // Each way makes so many in a round.
	gap     = time.Millisecond
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

var data = must(unix.Mmap(-1, 0, 2*block, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))

func put(fd int, at int64) { must(unix.Pwrite(fd, data[:block], at)) }
func flush(fd int)         { check(unix.Fdatasync(fd)) }

func once(fd int, at int64)     { put(fd, at); flush(fd) }
func together(fd int, at int64) { put(fd, at); once(fd, at+lane) }
func apart(fd int, at int64)    { once(fd, at); once(fd, at+lane) }

func adjacent(fd int, at int64) {
	must(unix.Pwrite(fd, data, 2*at))
	flush(fd)
}

func flushTwice(fd int, at int64) { together(fd, at); flush(fd) }

func atOnce(fd int, at int64) {
	done := make(chan struct{})
	go func() { once(fd, at+lane); close(done) }()
	once(fd, at)
	<-done
}

type way struct {
	name   string
	flags  int
	commit func(fd int, at int64)

	fd              int
	took            []time.Duration
	cpu             time.Duration
	switches        int64
	writes, flushes int
}

func deviceCounts() (writes, flushes int) {
	fields := strings.Fields(string(must(os.ReadFile(os.Args[2]))))
	return must(strconv.Atoi(fields[4])), must(strconv.Atoi(fields[15]))
}

func usage() (cpu time.Duration, switches int64) {
	var u unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Nvcsw + u.Nivcsw
}

func (w *way) round() {
	writes, flushes := deviceCounts()
	cpu, switches := usage()
	for range commits {
		time.Sleep(gap)
		data[0]++
		start := time.Now()
		w.commit(w.fd, int64(len(w.took)*block%lane))
		w.took = append(w.took, time.Since(start))
	}
	cpuNow, switchesNow := usage()
	writesNow, flushesNow := deviceCounts()
	w.cpu, w.switches = w.cpu+cpuNow-cpu, w.switches+switchesNow-switches
	w.writes, w.flushes = w.writes+writesNow-writes, w.flushes+flushesNow-flushes
}

func main() {
	var ways []*way
	for _, w := range []way{
		{name: "one copy", commit: once}, {name: "one sync", commit: together}, {name: "adjacent", commit: adjacent},
		{name: "two syncs", commit: apart}, {name: "flush twice", commit: flushTwice}, {name: "at once", commit: atOnce},
	} {
		ways = append(ways, &w, &way{name: w.name + ", direct", flags: unix.O_DIRECT, commit: w.commit})
	}
	for i, w := range ways {
		path := filepath.Join(os.Args[1], fmt.Sprint("commits-", i))
		f := must(os.Create(path))
		for range 2 * lane / (32 << 10) {
			must(f.Write(make([]byte, 32<<10)))
		}
		check(f.Sync())
		w.fd = must(unix.Open(path, unix.O_WRONLY|w.flags, 0))
		defer func() { check(os.Remove(path)) }()
	}
	for range rounds {
		for _, w := range ways {
			w.round()
		}
	}
	for _, w := range ways {
		slices.Sort(w.took)
		n := len(w.took)
		fmt.Printf("%-20s p50 %4d p99 %4d cpu %3d us, switches %.1f writes %.2f flushes %.2f\n", w.name, w.took[n/2].Microseconds(), w.took[n*99/100].Microseconds(),
			w.cpu.Microseconds()/int64(n), float64(w.switches)/float64(n), float64(w.writes)/float64(n), float64(w.flushes)/float64(n))
	}
}
