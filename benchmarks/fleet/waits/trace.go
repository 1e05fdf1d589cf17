package main

import (
	"bufio"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// stretch is some of a core's time, and what had it.
type stretch struct {
	from, to time.Duration // These are from the Unix epoch.
	pid      int
	what     string
}

// core has two accounts of the same time. The turns are exact, and the samples say which code ran.
type core struct{ turns, samples []stretch }

// trace is what perf saw.
type trace struct {
	cores map[int]*core
	roles map[int]string // It has the run's own processes, by pid.
}

var (
	referenceLine = regexp.MustCompile(`^# reference time: .* = ([\d.]+) \(TOD\) = ([\d.]+) \(monotonic\)`)
	eventLine     = regexp.MustCompile(`^\s*(\S.*?)\s+(-?\d+)\s+\[(\d+)\]\s+([\d.]+):\s+(\d+)\s+(\S+)`)
)

func seconds(text string) time.Duration {
	d, _ := time.ParseDuration(text + "s") // The patterns let only numbers through.
	return d
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // Likewise.
	return n
}

func readTrace(in io.Reader) (*trace, error) {
	t := &trace{cores: map[int]*core{}, roles: map[int]string{}}
	var toEpoch time.Duration
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		if m := referenceLine.FindStringSubmatch(lines.Text()); m != nil {
			toEpoch = seconds(m[1]) - seconds(m[2])
		}
		m := eventLine.FindStringSubmatch(lines.Text())
		if m == nil {
			continue
		}
		program, pid, at := m[1], number(m[2]), seconds(m[4])+toEpoch
		if t.cores[number(m[3])] == nil {
			t.cores[number(m[3])] = &core{turns: []stretch{{from: at, to: at}}}
		}
		c := t.cores[number(m[3])]
		if strings.HasPrefix(m[6], "sched:") { // The event belongs to the thread that leaves the core.
			c.turns = append(c.turns, stretch{c.turns[len(c.turns)-1].to, at, pid, program})
			continue
		}
		stack := readStack(lines)
		if role := roleOf(stack); role != "" && strings.HasPrefix(program, "headroom-") {
			t.roles[pid] = role
		}
		c.samples = append(c.samples, stretch{at - time.Duration(number(m[5])), at, pid, jobOf(stack)})
	}
	return t, lines.Err()
}

// readStack returns the outermost function first.
func readStack(lines *bufio.Scanner) (stack []string) {
	for lines.Scan() && lines.Text() != "" {
		_, function, _ := strings.Cut(strings.TrimSpace(lines.Text()), " ")
		function, _, _ = strings.Cut(function, "[") // Type arguments follow.
		stack = append(stack, function[strings.LastIndex(function, "/")+1:])
	}
	slices.Reverse(stack)
	return stack
}

func roleOf(stack []string) string {
	switch {
	case slices.Contains(stack, "daemon.(*driver).saved"), slices.Contains(stack, "main.(*store).save"):
		return "server"
	case slices.Contains(stack, "bench.(*Bench).play"):
		return "client"
	}
	return ""
}

// jobs are told by how any function of a stack begins. The first that matches counts.
var jobs = []struct {
	name     string
	prefixes []string
}{
	{"collecting garbage", []string{"runtime.gcBgMarkWorker", "runtime.gcDrain", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge", "runtime.gcStart"}},
	{"metrics", []string{"prometheus.", "promhttp.", "metrics.sliced", "bench.(*edge).scrape"}},
	{"handshakes", []string{"tls.(*Conn).serverHandshake", "tls.(*Conn).clientHandshake"}},
	{"Go's monitor", []string{"runtime.sysmon"}},
	{"Go's scheduler", []string{"runtime.schedule"}},
	{"making segments", []string{"wal.(*worker).stock"}},
	{"after a sync", []string{"daemon.(*driver).saved"}},
	{"a log's goroutine", []string{"wal.(*worker).run"}},
	{"writing and syncing", []string{"wal.(*courier).serve", "main.(*store).save"}},
}

// jobOf names a sample by its goroutine's first function, unless it is one of the jobs.
func jobOf(stack []string) string {
	for _, job := range jobs {
		for _, prefix := range job.prefixes {
			if slices.ContainsFunc(stack, func(f string) bool { return strings.HasPrefix(f, prefix) }) {
				return job.name
			}
		}
	}
	if first := slices.Index(stack, "runtime.goexit.abi0") + 1; first > 0 && first < len(stack) {
		return stack[first]
	}
	return "other"
}
