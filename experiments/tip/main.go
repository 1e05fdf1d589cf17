// Command tip measures what it costs a commit to survive a lost write: nothing done about it, each frame written twice
// under one sync (which ships), and the log's position synced to a second file before the answer (which lost).
// journal/one-sync.md has the figures.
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
	saved := make(chan int)
	store, _, err := wal.Open(wal.Config{Dir: os.Args[1], Saved: func(_ disk.LogID, n int) { saved <- n }})
	if err != nil {
		log.Fatal(err)
	}
	save := func(kind disk.Kind, twice bool) {
		store.Write(disk.LogID{Kind: kind}, disk.Frame{Base: true, Trim: true, Prompt: true, Twice: twice, Data: make([]byte, 64)})
		<-saved
	}
	variants := []struct {
		name   string
		commit func()
		times  []time.Duration
	}{
		{name: "once", commit: func() { save(disk.Backup, false) }},
		{name: "twice", commit: func() { save(disk.Edge, true) }},
		// The position may not be ahead of the log, so its sync cannot overlap the log's.
		{name: "second sync", commit: func() { save(disk.Backup, false); save(disk.SecondBackup, false) }},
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
