// Command gateway measures what a gateway adds to a Reserve, and what that costs it.
//
// It runs a real cluster on loopback, and sends the same uneven traffic straight to the edges and through the
// gateway, a second of each in turn. Every Reserve is followed by its Release, and every answer is checked.
//
//	go build -o /tmp/headroom ./cmd/headroom && go run ./benchmarks/gateway -binary /tmp/headroom
//
// For TLS, give it an address in a network namespace of its own:
//
//	unshare -rn sh -c 'ip link set lo up && ip address add 192.0.2.1 dev lo && bin/gateway -binary bin/headroom -host 192.0.2.1'
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

var (
	binary  = flag.String("binary", "headroom", "the program for the edges and the gateway")
	rival   = flag.String("gateway", "", "another program for the gateway, which takes the same arguments")
	host    = flag.String("host", "127.0.0.1", "an address of this machine to serve at; off loopback, every hop has TLS")
	edges   = flag.Int("edges", 12, "how many edges; the nth gets 1/n as much as the first")
	cores   = flag.Int("cores", 4, "the gateway's GOMAXPROCS")
	seconds = flag.Int("seconds", 5, "how long each phase sends each way")
	paused  = flag.Int("paused", -1, "pause the edge with this number, from 0; its calls are still sent, but are not counted")
	dataDir = flag.String("dir", "/dev/shm", "where the edges keep their logs; a disk's own tail would hide the gateway's")
	phases  = flag.String("phases", "grpc:2000,grpc:20000,grpc:50000,stream:50000,json:2000,json:10000,gate:2000",
		"ways in, each with its reserves a second: grpc, stream, json (HTTP/1.1), json2 (HTTP/2) or gate")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(2000) // The callers' own collections would be most of the tail.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp(*dataDir, "headroom-gateway")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	c := &cluster{dir: dir}
	defer c.stop()
	if err := c.start(ctx); err != nil {
		return err
	}
	process, err := procfs.NewProc(c.processes[*edges].Process.Pid)
	if err == nil && *paused >= 0 {
		err = c.processes[*paused].Process.Signal(syscall.SIGSTOP)
	}
	if err != nil {
		return err
	}
	direct, through := c.urls[:*edges], slices.Repeat(c.urls[*edges:], *edges)
	fmt.Println("| Way | Reserves a second: offered | Admitted | Rejected; refused; unsent | Direct p50; p99, ms | Through | Added | Gateway: µs a call | Cores | MiB |")
	fmt.Println(strings.Repeat("| --- ", 10) + "|")
	for phase := range strings.SplitSeq(*phases, ",") {
		name, text, _ := strings.Cut(phase, ":")
		rate, err := strconv.Atoi(text)
		if err != nil || rate <= 0 || ways[name] == nil {
			return fmt.Errorf("%q is not a way and a rate", phase)
		}
		if err := compare(ctx, name, rate, process, [2][]string{direct, through}); err != nil {
			return fmt.Errorf("%s: %w", phase, err)
		}
	}
	return nil
}

// compare prints one row. The URLs are those for each edge, without the gateway and with it.
func compare(ctx context.Context, name string, rate int, gateway procfs.Proc, urls [2][]string) error {
	ctx, cancel := context.WithCancel(ctx) // It closes the connections.
	defer cancel()
	var sides [2]way
	for i, name := range [2]string{strings.Replace(name, "gate", "json", 1), name} { // An edge has no gate.
		var err error
		if sides[i], err = ways[name](ctx, urls[i]); err != nil {
			return err
		}
		if err := newTally().offer(ctx, sides[i], rate, 0); err != nil { // This opens connections, and fetches quota.
			return err
		}
	}
	direct, through := newTally(), newTally()
	before, err := gateway.Stat()
	for second := 1; second <= *seconds && err == nil; second++ {
		err = errors.Join(direct.offer(ctx, sides[0], rate, second), through.offer(ctx, sides[1], rate, second))
	}
	after, statErr := gateway.Stat()
	if err := errors.Join(err, statErr); err != nil {
		return err
	}
	cpu := after.CPUTime() - before.CPUTime()
	fmt.Printf("| %s | %d | %.0f | %d; %d; %d | %.2f; %.2f | %.2f; %.2f | %.2f; %.2f | %.1f | %.2f | %d |\n",
		name, rate, float64(through.admitted)/through.took.Seconds(), through.rejected, through.refused, through.unsent,
		direct.ms(50), direct.ms(99), through.ms(50), through.ms(99), through.ms(50)-direct.ms(50), through.ms(99)-direct.ms(99),
		cpu*1e6/float64(2*through.admitted+through.rejected+through.refused), cpu/through.took.Seconds(), after.ResidentMemory()>>20)
	return nil
}
