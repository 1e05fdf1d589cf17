// Command export times 'headroom export' on a real local cluster: first beside a steady load, and then on the backlog of that load.
//
//	CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/export
//	bin/export -binary bin/headroom
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/local"
)

var (
	binary   = flag.String("binary", "bin/headroom", "the program")
	edges    = flag.Int("edges", 16, "how many edges share the load")
	rate     = flag.Int("rate", 50_000, "reservations a second, each of which makes two events")
	duration = flag.Duration("duration", 10*time.Second, "how long the load lasts")
	targets  = flag.String("targets", "lines,nats,batches,webhook", "which to time")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	fmt.Println("| Target | Events a second | Behind at the end, s | CPU, µs an event | A backlog, events a second | CPU, µs an event | nats-server's | MiB |\n| --- | --- | --- | --- | --- | --- | --- | --- |")
	for target := range strings.SplitSeq(*targets, ",") {
		if err := measure(ctx, target); err != nil {
			log.Panic(target, ": ", err)
		}
	}
}

func measure(ctx context.Context, target string) (err error) {
	dir, err := os.MkdirTemp("", "headroom-export")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := startCluster(ctx, filepath.Join(dir, "cluster"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	var events uint64
	var loaded, behind time.Duration
	live, err := export(ctx, dir, target, func(p *os.Process, state string) (err error) {
		began := time.Now()
		events, err = load(ctx, cluster)
		for loaded = time.Since(began); err == nil && exported(state) < events; time.Sleep(10 * time.Millisecond) {
			err = ctx.Err()
		}
		behind = time.Since(began) - loaded
		return errors.Join(err, p.Signal(syscall.SIGTERM))
	})
	if err != nil {
		return err
	}
	backlog, err := export(ctx, dir, target, func(*os.Process, string) error { return nil }, "--once")
	if err != nil {
		return err
	}
	each := func(cpu time.Duration) float64 { return float64(cpu.Microseconds()) / float64(events) }
	fmt.Printf("| %s | %.0f | %.1f | %.1f | %.0f | %.1f | %.1f | %d |\n", target, float64(events)/loaded.Seconds(), behind.Seconds(), each(cpuOf(live.exporter)),
		float64(events)/backlog.took.Seconds(), each(cpuOf(backlog.exporter)), each(backlog.serverCPU), backlog.exporter.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return nil
}

func startCluster(ctx context.Context, dir string) (*local.Cluster, error) {
	text := "max_ttl: 1h\ntrust_disk: true\nlinks: [{id: uplink-1, capacity: 1Tbps}, {id: ring-1, capacity: 1Tbps}, {id: core-1, capacity: 1Tbps}]\nedges:\n"
	for i := range *edges {
		text += fmt.Sprintf("  - {id: edge-%03d, paths: {out: [uplink-1, ring-1, core-1]}}\n", i)
	}
	network, err := topology.Parse("network.yaml", []byte(text))
	if err != nil {
		return nil, err
	}
	program, err := filepath.Abs(*binary)
	if err != nil {
		return nil, err
	}
	return local.Start(ctx, local.Config{Dir: dir, Topology: network, Binary: program, Log: slog.New(slog.DiscardHandler)})
}

// load admits and releases reservations at the rate, and returns how many events that has made.
func load(ctx context.Context, cluster *local.Cluster) (events uint64, _ error) {
	const period = 100 * time.Millisecond
	together, rounds := max(*rate/(*edges)/int(time.Second/period), 1), int(*duration/period)
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for _, edge := range cluster.Edges() {
		group.Go(func() error {
			c, err := client.New(edge.API, client.Options{})
			if err != nil {
				return err
			}
			defer c.Close()
			for round := 0; round < rounds && err == nil; round++ {
				err = sessions(ctx, c, round*together, together)
				time.Sleep(time.Until(began.Add(time.Duration(round+1) * period)))
			}
			return err
		})
	}
	return uint64(2 * together * rounds * *edges), group.Wait()
}

func sessions(ctx context.Context, c *client.Client, first, count int) error {
	var admits, ends v1.BatchRequest
	for n := first; n < first+count; n++ {
		r := &v1.ReserveRequest{Id: fmt.Sprintf("%036d", n), Owner: fmt.Sprint("home-", n%7500), Path: "out", Kbps: 64, Ttl: durationpb.New(time.Minute), Wait: durationpb.New(5 * time.Second)}
		admits.Operations = append(admits.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
		ends.Operations = append(ends.Operations, &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: r.Id}}})
	}
	answer, err := c.Admission.Batch(ctx, &admits)
	for _, result := range answer.GetResults() {
		if result.GetAdmitted() == nil {
			return fmt.Errorf("a reservation gets %v", result)
		}
	}
	_, endErr := c.Admission.Batch(ctx, &ends)
	return errors.Join(err, endErr)
}

// cost is that of one export.
type cost struct {
	exporter        *os.ProcessState
	took, serverCPU time.Duration
}

func cpuOf(p *os.ProcessState) time.Duration { return p.UserTime() + p.SystemTime() }

// export runs an exporter with a new state and a new target, beside a function.
func export(ctx context.Context, dir, target string, beside func(_ *os.Process, state string) error, flags ...string) (c cost, err error) {
	own, err := os.MkdirTemp(dir, target)
	if err != nil {
		return c, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(own)) }()
	address, stop, err := startTarget(target, own)
	if err != nil {
		return c, err
	}
	defer func() { c.serverCPU = stop() }()
	state := filepath.Join(own, "state.json")
	cmd := exec.CommandContext(ctx, *binary, append([]string{"export", "--dir", filepath.Join(dir, "cluster"), "--to", address, "--state", state}, flags...)...)
	if cmd.Stdout, cmd.Stderr = io.Discard, os.Stderr; target == "batches" {
		cmd.Args = append(cmd.Args, "--batch", "1000")
	}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return c, err
	}
	err = errors.Join(beside(cmd.Process, state), cmd.Wait())
	return cost{exporter: cmd.ProcessState, took: time.Since(began)}, err
}

func startTarget(kind, dir string) (address string, stop func() (serverCPU time.Duration), _ error) {
	switch kind {
	case "lines":
		return "-", func() time.Duration { return 0 }, nil
	case "webhook", "batches":
		s := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
		return s.URL, func() time.Duration { s.Close(); return 0 }, nil
	case "nats":
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", nil, err
		}
		host, port, _ := net.SplitHostPort(l.Addr().String())
		server := exec.Command("nats-server", "--jetstream", "--addr", host, "--port", port, "--store_dir", dir)
		stop = func() time.Duration {
			_, _ = server.Process.Kill(), server.Wait()
			return cpuOf(server.ProcessState)
		}
		return "nats://" + l.Addr().String(), stop, errors.Join(l.Close(), server.Start())
	}
	return "", nil, errors.New("no such target")
}

// exported counts the events that a state file says the target has. The exporter saves it twice a second.
func exported(path string) (events uint64) {
	var state struct {
		Edges map[string]struct {
			Sequence uint64 `json:",string"`
		}
	}
	text, _ := os.ReadFile(path) // It may not be there yet.
	_ = json.Unmarshal(text, &state)
	for _, edge := range state.Edges {
		events += edge.Sequence
	}
	return events
}
