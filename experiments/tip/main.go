// Command tip measures what it costs an answer to keep a second copy of the log's position: none at
// all, one that is synced lazily (which ships), and one that is synced before the answer (which lost).
// journal/recovery-verdict.md has the figures.
//
//	go run ./experiments/tip FOLDER
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/host/wal"
)

const (
	rounds = 5
	frames = 500
	gap    = 4 * time.Millisecond // An ordinary edge takes 250 requests a second.
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: tip FOLDER")
	}
	saved := map[disk.Kind]chan int{disk.Edge: make(chan int, 1), disk.Plan: make(chan int, 1)}
	store, _, err := wal.Open(wal.Config{Dir: os.Args[1], Saved: func(id disk.LogID, n int) {
		if c := saved[id.Kind]; c != nil {
			c <- n
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	write := func(kind disk.Kind) {
		store.Write(disk.LogID{Kind: kind}, disk.Frame{Base: true, Trim: true, Data: make([]byte, 64)})
	}
	variants := []struct {
		name   string
		commit func()
		times  []time.Duration
	}{
		{name: "no copy", commit: func() { write(disk.Edge); <-saved[disk.Edge] }},
		{name: "lazy copy", commit: func() { write(disk.Edge); <-saved[disk.Edge]; write(disk.Tip) }},
		// The copy may not be ahead of the log, so its sync cannot overlap the log's.
		{name: "synced copy", commit: func() { write(disk.Edge); <-saved[disk.Edge]; write(disk.Plan); <-saved[disk.Plan] }},
	}
	for range rounds {
		for i := range variants {
			for v := &variants[i]; ; time.Sleep(gap) {
				start := time.Now()
				v.commit()
				if v.times = append(v.times, time.Since(start)); len(v.times)%frames == 0 {
					break
				}
			}
		}
	}
	for _, v := range variants {
		slices.Sort(v.times)
		fmt.Printf("%-12s p50 %v  p99 %v\n", v.name, v.times[len(v.times)/2], v.times[len(v.times)*99/100])
	}
	if err := store.Close(); err != nil {
		log.Fatal(err)
	}
}
