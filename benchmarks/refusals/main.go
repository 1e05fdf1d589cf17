// Command refusals times an edge's answers during a storm of rejections, on a real local cluster.
//
//	CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/refusals
//	bin/refusals -binary bin/headroom -export
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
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
	rate     = flag.Int("rate", 50_000, "rejections a second, in batches of 50")
	duration = flag.Duration("duration", 5*time.Second, "how long each storm lasts")
	exports  = flag.Bool("export", false, "also time each storm beside 'headroom export --rejections'")
)

const network = `
max_ttl: 1h
trust_disk: true
links: [{id: access, capacity: 1Tbps}, {id: ring, capacity: 1Tbps}, {id: full, capacity: 10Mbps}]
edges: [{id: e0, paths: {open: [access, ring], full: [access, ring, full]}}]
`

func main() {
	flag.Parse()
	debug.SetGCPercent(-1) // The callers' own pauses would count as latency.
	debug.SetMemoryLimit(4 << 30)
	fmt.Println("| Ids | Export | Rejections a second | Their batches' p50, p99, ms | Admits' p50, p99, ms | The edge's CPU, µs a rejection | Exported |\n| --- | --- | --- | --- | --- | --- | --- |")
	for _, exported := range slices.Compact([]bool{false, *exports}) {
		for _, ids := range []int{1 << 30, 1000} {
			if err := measure(context.Background(), ids, exported); err != nil {
				log.Panic(err)
			}
		}
	}
}

func measure(ctx context.Context, ids int, exported bool) (err error) {
	dir, err := os.MkdirTemp("", "headroom-refusals")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	t, err := topology.Parse("network.yaml", []byte(network))
	program, unfound := filepath.Abs(*binary)
	if err = errors.Join(err, unfound); err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Config{Dir: filepath.Join(dir, "cluster"), Topology: t, Binary: program, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	var lines lineCounter
	export := exec.CommandContext(ctx, program, "export", "--rejections", "--to", "-", "--state", filepath.Join(dir, "state"), "--dir", filepath.Join(dir, "cluster"))
	if export.Stdout, export.Stderr = &lines, os.Stderr; exported {
		err = export.Start()
	}
	var refused, admitted []time.Duration
	if err == nil {
		refused, admitted, err = storm(ctx, cluster.Edges()[0].API, ids)
	}
	time.Sleep(time.Second)
	debug.FreeOSMemory()
	before := childrensCPU() // A child counts once it has ended.
	err = errors.Join(err, cluster.Stop())
	cpu := childrensCPU() - before
	if export.Process != nil {
		err = errors.Join(err, export.Process.Signal(syscall.SIGTERM), export.Wait())
	}
	if err != nil {
		return err
	}
	rejections := float64(len(refused) * batch)
	fmt.Printf("| %d | %t | %.0f | %s | %s | %.2f | %d |\n", min(ids, int(rejections)), exported, rejections/duration.Seconds(), spread(refused), spread(admitted),
		float64(cpu.Microseconds())/rejections, lines.rejections)
	return nil
}

// lineCounter counts the rejections in an export's output.
type lineCounter struct {
	rejections int
	rest       []byte
}

func (c *lineCounter) Write(text []byte) (int, error) {
	c.rest = append(c.rest, text...)
	whole := bytes.LastIndexByte(c.rest, '\n') + 1
	c.rejections += bytes.Count(c.rest[:whole], []byte(`"headroom.request.rejected"`))
	c.rest = append(c.rest[:0], c.rest[whole:]...)
	return len(text), nil
}

func childrensCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &used) // It fails only for a wrong argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("%.2f, %.2f", 1e3*times[len(times)/2].Seconds(), 1e3*times[len(times)*99/100].Seconds())
}

const batch, admitsASecond = 50, 500

func storm(ctx context.Context, address string, ids int) (refused, admitted []time.Duration, _ error) {
	reserve := func(id, path string, kbps uint32) *v1.ReserveRequest {
		return &v1.ReserveRequest{Id: id, Owner: "home-" + id, Path: path, Kbps: kbps, Ttl: durationpb.New(time.Hour)}
	}
	flooder, err := client.New(address, client.Options{Patience: time.Minute})
	quiet, other := client.New(address, client.Options{})
	if err = errors.Join(err, other); err != nil {
		return nil, nil, err
	}
	defer flooder.Close()
	defer quiet.Close()
	if _, err := flooder.Reserve(ctx, reserve("filler", "full", 10_000)); err != nil {
		return nil, nil, err
	}
	var both errgroup.Group
	both.Go(func() (err error) {
		refused, err = paced(*rate/batch, func(n int) error {
			requests := new(v1.BatchRequest)
			for i := range batch {
				r := reserve("session-"+strconv.Itoa((n*batch+i)%ids), "full", 8000)
				requests.Operations = append(requests.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
			}
			answer, err := flooder.Admission.Batch(ctx, requests)
			if err == nil && slices.ContainsFunc(answer.Results, func(r *v1.Result) bool { return r.GetRejected() == nil }) {
				err = fmt.Errorf("not all were rejected: %v", answer)
			}
			return err
		})
		return err
	})
	both.Go(func() (err error) {
		admitted, err = paced(admitsASecond, func(n int) error {
			_, err := quiet.Reserve(ctx, reserve("call-"+strconv.Itoa(n), "open", 100))
			return err
		})
		return err
	})
	err = both.Wait()
	return refused, admitted, err
}

// paced makes so many calls a second, one at a time, and returns how long each took.
func paced(perSecond int, call func(n int) error) (times []time.Duration, _ error) {
	for began, n := time.Now(), 0; time.Since(began) < *duration; n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(perSecond))))
		sent := time.Now()
		if err := call(n); err != nil {
			return nil, err
		}
		times = append(times, time.Since(sent))
	}
	return times, nil
}
