// Floor measures the least that a durable answer can take on this machine: waking up on time, and
// syncing a small write to a file that is already filled. No edge can be quicker there.
//
// Arrivals are Poisson and open loop, and those that are due together share a sync, as at an edge.
package main

import (
	"encoding/json"
	"errors"
	"flag"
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
	flag.Parse()
	if *rate <= 0 || *rate*duration.Seconds() < 100 {
		log.Fatal("a p99 needs at least 100 writes: raise -rate or -duration")
	}
	figures, err := measure(*dir, *rate, *duration)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(figures)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// spread is in milliseconds.
type spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func spreadOf(times []time.Duration) spread {
	slices.Sort(times)
	at := func(percent int) float64 {
		return float64(times[(len(times)-1)*percent/100].Microseconds()) / 1000
	}
	return spread{at(50), at(99), at(100)}
}

func measure(dir string, rate float64, duration time.Duration) (_ map[string]spread, err error) {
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
	var wakes, syncs, answers, group []time.Duration
	record, start := make([]byte, recordBytes), time.Now()
	for due := time.Duration(0); due < duration; {
		if wait := due - time.Since(start); wait > 0 {
			sleep(wait)
			wakes = append(wakes, time.Since(start)-due)
		}
		began := time.Since(start)
		for group = group[:0]; due <= began; due += gap() {
			group = append(group, due)
		}
		if _, err := f.WriteAt(record, int64(len(syncs)*recordBytes%(fileBytes-recordBytes))); err != nil {
			return nil, err
		}
		if err := syncData(f); err != nil {
			return nil, err
		}
		done := time.Since(start)
		syncs = append(syncs, done-began)
		for _, at := range group {
			answers = append(answers, done-at)
		}
	}
	if len(wakes) == 0 {
		return nil, errors.New("the disk never caught up: lower -rate")
	}
	return map[string]spread{"wake": spreadOf(wakes), "sync": spreadOf(syncs), "answer": spreadOf(answers)}, nil
}
