//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	_ "net/http/pprof" //nolint:gosec // served only if asked for
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/daemon"
	"headroom/internal/host/nodedir"
	"headroom/internal/lab/bench"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
)

// realEdge is the measured edge and its load generator, each a process.
type realEdge struct {
	edge, client *exec.Cmd
	newEdge      func() *exec.Cmd
	toClient     io.Writer
	fromClient   *bufio.Reader
	zero         time.Time
	length       time.Duration
}

func startReal(ctx context.Context, o options, dir string) (*realEdge, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	child := func(role string) []string {
		return slices.Concat([]string{self}, os.Args[1:], []string{"-child", role, "-dir", dir})
	}
	pinned := func(core string, args []string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", core}, args...)...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		return cmd
	}
	edgeArgs := child("edge")
	if o.binary != "" {
		edgeArgs = []string{o.binary, "edge", "--dir", dir}
	}
	r := &realEdge{length: o.size.Duration, newEdge: func() *exec.Cmd { return pinned(o.core, edgeArgs) }, client: pinned(o.clientCore, child("client"))}
	r.edge = r.newEdge()
	if r.toClient, err = r.client.StdinPipe(); err != nil {
		return nil, err
	}
	out, err := r.client.StdoutPipe()
	if err != nil {
		return nil, err
	}
	r.fromClient = bufio.NewReader(out)
	if err := r.edge.Start(); err != nil {
		return nil, err
	}
	return r, r.client.Start()
}

func (r *realEdge) stop() {
	for _, cmd := range []*exec.Cmd{r.client, r.edge} {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
}

func (r *realEdge) awaitPlaced() error {
	_, err := r.fromClient.ReadString('\n')
	return err
}

func (r *realEdge) begin(zero time.Time) error {
	r.zero = zero
	_, err := fmt.Fprintln(r.toClient, zero.UnixNano())
	return err
}

func (r *realEdge) kill() error {
	_, _ = r.edge.Process.Kill(), r.edge.Wait() // Wait reports the kill as an error.
	return nil
}

func (r *realEdge) restart() error {
	_, err := fmt.Fprintln(r.toClient, int64(time.Since(r.zero)))
	r.edge = r.newEdge()
	return errors.Join(err, r.edge.Start())
}

func (r *realEdge) measure() error {
	time.Sleep(time.Until(r.zero))
	before, err1 := usageOf(r.edge.Process.Pid)
	length := time.Until(r.zero.Add(r.length))
	time.Sleep(length)
	after, err2 := usageOf(r.edge.Process.Pid)
	_, err3 := io.Copy(os.Stdout, r.fromClient)
	rate := func(a, b uint64) float64 { return float64(a-b) / length.Seconds() }
	fmt.Printf("node: %.1f%% of a core; %.0f MiB, and %.0f at most; a second: %.0f context switches, %.0f reads, %.0f writes\n",
		rate(after.nanos, before.nanos)/1e7, float64(after.memory)/(1<<20), float64(after.peak)/(1<<20),
		rate(after.switches, before.switches), rate(after.reads, before.reads), rate(after.writes, before.writes))
	fmt.Printf("machine: %.2f cores idle\n", rate(after.idle, before.idle)/1e9)
	return errors.Join(err1, err2, err3)
}

type usage struct{ nanos, idle, switches, reads, writes, memory, peak uint64 }

func usageOf(pid int) (u usage, err error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return u, err
	}
	status, err1 := p.NewStatus()
	calls, err2 := p.IO()
	threads, err3 := procfs.AllThreads(pid)
	for _, t := range threads {
		if s, err := t.Schedstat(); err == nil {
			u.nanos, u.switches = u.nanos+s.RunningNanoseconds, u.switches+s.RunTimeslices
		}
	}
	machine, err4 := procfs.NewDefaultFS()
	all, err5 := machine.Stat()
	u.idle = uint64((all.CPUTotal.Idle + all.CPUTotal.Iowait) * 1e9)
	u.memory, u.peak, u.reads, u.writes = status.VmRSS, status.VmHWM, calls.SyscR, calls.SyscW
	return u, errors.Join(err1, err2, err3, err4, err5)
}

func runEdge(ctx context.Context, o options) error {
	if o.profiler != "" {
		go func() { slog.Error("profiler", "error", http.ListenAndServe(o.profiler, nil)) }() //nolint:gosec // a benchmark's own
	}
	return daemon.Run(ctx, daemon.Config{Dir: o.dir, Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))})
}

// runClient writes a line once the standing reservations are placed, reads the times of the start and of
// each restart, and writes its figures at the end.
func runClient(ctx context.Context, o options) error {
	w, err1 := scenario.New(o.scenario, o.size)
	folder, err2 := nodedir.OpenNode(o.dir)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	b, err := bench.New(ctx, bench.Config{
		Workload: w, Addresses: map[string]string{folder.Name(): o.api()}, Only: []unit.NodeID{folder.ID},
		Transport: bench.Stream, Retries: record.RetryNone, Sample: 5 * time.Second, Progress: io.Discard, ReadyWait: time.Minute,
	})
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Place(ctx); err != nil {
		return err
	}
	fmt.Println("placed")
	var nanos int64
	if _, err := fmt.Scan(&nanos); err != nil {
		return err
	}
	zero := time.Now().Add(time.Until(time.Unix(0, nanos)))
	rec, err := b.Replay(ctx, zero, unit.TimeOf(zero))
	if err != nil {
		return err
	}
	if len(rec.Requests) > 0 {
		showLatency(rec)
	}
	showTraffic(rec.Samples)
	for range o.restarts {
		var at time.Duration
		if _, err := fmt.Scan(&at); err != nil {
			return err
		}
		showRestart(rec, at)
	}
	return nil
}

// showRestart says for how long calls failed after a restart, and how slow the answers then were.
func showRestart(rec *record.Record, at time.Duration) {
	var answers judge.Histogram
	var failing time.Duration
	for i := range rec.Requests {
		switch r := &rec.Requests[i]; {
		case r.Standing() || r.Due < at || r.Due > at+restartEvery/2:
		case r.First == record.Silent:
			failing = max(failing, r.Due-at)
		default:
			answers.Add(r.Answered - r.Due)
		}
	}
	s := answers.Summary()
	fmt.Printf("calls failed until %d ms after exec; then p50 %.2f, p99 %.1f, max %.1f\n", failing.Milliseconds(), s.P50, s.P99, s.Max)
}

func showLatency(rec *record.Record) {
	var all, late judge.Histogram
	seconds, rejected, sent := make([]judge.Histogram, rec.Duration/time.Second+1), 0, 0
	for i := range rec.Requests {
		if r := &rec.Requests[i]; !r.Standing() && r.First != record.Silent {
			all.Add(r.Answered - r.Due)
			late.Add(r.Sent - r.Due)
			seconds[r.Due/time.Second].Add(r.Answered - r.Due)
			if sent++; r.First != call.OK {
				rejected++
			}
		}
	}
	s := all.Summary()
	fmt.Printf("latency, ms: p50 %.2f, p99 %.2f, p99.9 %.1f, max %.1f; sent late, p99 %.2f; %d reserves, %d not admitted\nslowest of each second:",
		s.P50, s.P99, s.P999, s.Max, late.Summary().P99, sent, rejected)
	for i := range seconds[1:] {
		fmt.Printf(" %.0f", seconds[i].Summary().Max)
	}
	fmt.Println()
}

func showTraffic(samples []record.Sample) {
	if len(samples) < 2 {
		return
	}
	most := slices.MaxFunc(samples, func(a, b record.Sample) int { return a.Peers - b.Peers })
	fmt.Printf("at most %d connections; messages sent a second:", most.Peers)
	for class := range wire.Classes {
		var sent uint64
		for i, s := range samples[1:] {
			sent += s.Messages[class] - min(samples[i].Messages[class], s.Messages[class]) // A restart resets the count.
		}
		fmt.Printf(" %v %.0f", class, float64(sent)/(samples[len(samples)-1].At-samples[0].At).Seconds())
	}
	fmt.Println()
}
