// Command stores compares ways to keep an edge's reservations on disk. Each step admits one
// reservation and releases a random older one, after looking both up, and a group of steps shares a sync.
//
//	go build && for s in wal map record pebble bbolt; do taskset -c 0 ./stores -store $s; done
//
// It is a module of its own, so that the product does not depend on the stores that lost.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
)

// store leaves out tombstones, which would cost the embedded stores another write each.
type store interface {
	table
	sync()
}

var stores = map[string]func(dir string) store{
	"wal": openWAL, "map": openMap, "record": openRecord, "pebble": openPebble, "bbolt": openBolt,
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func idOf(n uint64) string { return fmt.Sprintf("%016x-%019d", n*0x9e3779b97f4a7c15, n) }

func main() {
	name := flag.String("store", "wal", "wal, map, record, pebble or bbolt")
	live := flag.Int("live", 200_000, "reservations")
	length := flag.Duration("time", 3*time.Second, "for each size of group")
	flag.Parse()
	if stores[*name] == nil {
		log.Fatalf("there is no store %q", *name)
	}
	dir, err := os.MkdirTemp("", "stores")
	check(err)
	defer func() { _ = os.RemoveAll(dir) }() // a store may still be writing to it

	l := load{store: stores[*name](dir), random: rand.New(rand.NewPCG(1, 1)), held: make([]uint64, *live)}
	for i := range l.held {
		if l.held[i] = l.admit(); i%5000 == 0 {
			l.sync()
		}
	}
	l.sync()
	fmt.Printf("%-6s", *name)
	for _, group := range []int{1, 128} {
		l.measure(group, *length)
	}
	start := time.Now()
	runtime.GC()
	runtime.KeepAlive(l)
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf(" GC %.0f ms, %d MiB\n", time.Since(start).Seconds()*1000, usage.Maxrss>>10)
}

type load struct {
	store
	random *rand.Rand
	held   []uint64
	next   uint64
}

func (l *load) admit() uint64 {
	l.next++
	id := idOf(l.next)
	if l.has(id) {
		log.Fatalf("%s is there already", id)
	}
	l.put(id, book.Entry{Rate: 8000, Expires: unit.Time(l.random.Int64()), Terms: l.next})
	return l.next
}

func (l *load) step() {
	i := l.random.IntN(len(l.held))
	id := idOf(l.held[i])
	if !l.has(id) {
		log.Fatalf("%s is lost", id)
	}
	l.drop(id)
	l.held[i] = l.admit()
}

func (l *load) measure(group int, length time.Duration) {
	var took []time.Duration
	for start := time.Now(); time.Since(start) < length; {
		began := time.Now()
		for range group {
			l.step()
		}
		l.sync()
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	ms := func(i int) float64 { return took[i].Seconds() * 1000 }
	fmt.Printf(" by %d: %.0f/s, p99 %.1f, max %.1f ms;", group, float64(len(took)*group)/length.Seconds(), ms(len(took)*99/100), ms(len(took)-1))
}
