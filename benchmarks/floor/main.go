// Floor measures the least that a durable answer can take on this machine: waking up on time, and
// syncing a small write to a file that is already filled. No edge can be quicker there.
//
// Arrivals are Poisson and open loop, and those that are due together share a sync, as at an edge.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

const (
	recordBytes = 100
	fileBytes   = 4 << 20
	fillBytes   = 4 << 10 // larger writes make larger pages in the cache, each synced whole
)

func main() {
	dir := flag.String("dir", ".", "a folder on the disk to measure")
	rate := flag.Float64("rate", 250, "writes a second")
	duration := flag.Duration("duration", 10*time.Second, "how long to run")
	each := flag.String("csv", "", "a file for every answer's due time and latency, to pool machines or to find a rhythm")
	flag.Parse()
	if *rate <= 0 || *rate*duration.Seconds() < 100 {
		log.Fatal("a p99 needs at least 100 writes: raise -rate or -duration")
	}
	t, err := measure(*dir, *rate, *duration)
	if err == nil && *each != "" {
		err = os.WriteFile(*each, t.csv(), 0o644)
	}
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(map[string]spread{"wake": spreadOf(t.wakes), "sync": spreadOf(t.syncs), "answer": spreadOf(t.answers)})
	}
	if err != nil {
		log.Fatal(err)
	}
}

// timings has a due time for each answer, counted from start.
type timings struct {
	start                       time.Time
	dues, answers, wakes, syncs []time.Duration
}

func (t *timings) csv() []byte {
	out := []byte("due_unix_ms,answer_ms\n")
	for i, due := range t.dues {
		out = fmt.Appendf(out, "%d,%.3f\n", t.start.Add(due).UnixMilli(), t.answers[i].Seconds()*1000)
	}
	return out
}

// spread is in milliseconds.
type spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func spreadOf(times []time.Duration) spread {
	times = slices.Sorted(slices.Values(times))
	at := func(percent int) float64 {
		return float64(times[(len(times)-1)*percent/100].Microseconds()) / 1000
	}
	return spread{at(50), at(99), at(100)}
}

func measure(dir string, rate float64, duration time.Duration) (_ *timings, err error) {
	f, err := os.CreateTemp(dir, "floor")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close(), os.Remove(f.Name())) }()
	for range fileBytes / fillBytes {
		if _, err := f.Write(make([]byte, fillBytes)); err != nil {
			return nil, err
		}
	}
	if err := f.Sync(); err != nil {
		return nil, err
	}

	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) }
	record, t := make([]byte, recordBytes), &timings{start: time.Now()}
	for due := time.Duration(0); due < duration; {
		if wait := due - time.Since(t.start); wait > 0 {
			sleep(wait)
			t.wakes = append(t.wakes, time.Since(t.start)-due)
		}
		began := time.Since(t.start)
		for ; due <= began; due += gap() {
			t.dues = append(t.dues, due)
		}
		if _, err := f.WriteAt(record, int64(len(t.syncs)*recordBytes%(fileBytes-recordBytes))); err != nil {
			return nil, err
		}
		if err := syncData(f); err != nil {
			return nil, err
		}
		done := time.Since(t.start)
		t.syncs = append(t.syncs, done-began)
		for _, at := range t.dues[len(t.answers):] {
			t.answers = append(t.answers, done-at)
		}
	}
	if len(t.wakes) == 0 {
		return nil, errors.New("the disk never caught up: lower -rate")
	}
	return t, nil
}
