//go:build linux

// Command floor finds the least that a paired answer could take on one disk. Three threads commit as the journal does, without
// a pause: a leader, its standby and a lone edge. A request waits for the first commit that begins after it, and for nothing else.
//
//	go run ./experiments/pair/floor DIR
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	block  = 4 << 10
	lane   = 4 << 20
	length = 2 * time.Second
	gap    = time.Second / 6000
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

// commits has the time at which each began, which is when the one before it ended.
type commits []time.Duration

func (c commits) wait(at time.Duration) time.Duration {
	return c[sort.Search(len(c), func(i int) bool { return c[i] >= at })+1] - at
}

func newJournal(dir string) *os.File {
	f := must(os.CreateTemp(dir, "floor"))
	for range 2 * lane / block { // One large write would get large folios, and each commit would then dirty a whole one.
		must(f.Write(make([]byte, block)))
	}
	check(f.Sync())
	return f
}

func commit(f *os.File, zero time.Time, twice bool) (c commits) {
	data, fd := make([]byte, block), int(f.Fd())
	for at := int64(0); len(c) < 2 || c[len(c)-2] < length; at = (at + block) % lane {
		c = append(c, time.Since(zero))
		if must(unix.Pwrite(fd, data, at)); twice {
			check(unix.Fdatasync(fd))
		}
		must(unix.Pwrite(fd, data, lane+at))
		check(unix.Fdatasync(fd))
	}
	return c
}

func summary(wait func(at time.Duration) time.Duration) string {
	var waits []time.Duration
	for at := gap; at < length; at += gap {
		waits = append(waits, wait(at).Round(time.Microsecond))
	}
	slices.Sort(waits)
	return fmt.Sprintf("p50 %v, p99 %v", waits[len(waits)/2], waits[len(waits)*99/100])
}

func main() {
	files := []*os.File{newJournal(os.Args[1]), newJournal(os.Args[1]), newJournal(os.Args[1])}
	for _, twice := range []bool{false, true} {
		var c [3]commits
		var threads sync.WaitGroup
		zero := time.Now()
		for i, f := range files {
			threads.Go(func() { c[i] = commit(f, zero, twice) })
		}
		threads.Wait()
		paired := func(at time.Duration) time.Duration { return max(c[0].wait(at), c[1].wait(at)) }
		fmt.Printf("two syncs %t: paired %s; lone %s\n", twice, summary(paired), summary(c[2].wait))
	}
	for _, f := range files {
		check(os.Remove(f.Name()))
	}
}
