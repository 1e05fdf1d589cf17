// Command commands measures the CPU time and peak memory of the commands that handle a whole fleet or a whole table,
// and what the Go client costs its caller. It runs several builds in turn, so that a busy machine slows all alike.
//
// The nodes that it starts dial thousands of others that do not run, so give it a network of its own:
//
//	go build -o /tmp/new ./cmd/headroom && go build -o /tmp/measure ./benchmarks/commands
//	unshare -rn sh -c 'ip link set lo up && /tmp/measure -binaries /tmp/old,/tmp/new fleet list calls'
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	binaryList = flag.String("binaries", "headroom", "the builds to compare; the first also runs the edge for list and calls")
	rounds     = flag.Int("rounds", 3, "how often each is measured")
	edgeCounts = flag.String("edges", "100,1000,10000", "for fleet: its sizes")
	services   = flag.Int("services", 30, "for fleet: the paths of each edge")
	tableSizes = flag.String("reservations", "15000,1500000", "for list: the table's sizes, rising")
	callers    = flag.String("callers", "1,4,16,64,256,1024", "for calls: how many goroutines make them")
	scratch    = flag.String("dir", "/dev/shm", "where the clusters' folders go")
)

func binaries() []string { return strings.Split(*binaryList, ",") }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	parts := map[string]func(context.Context, string) error{"fleet": fleets, "list": listings, "calls": calls}
	for _, name := range flag.Args() {
		if parts[name] == nil {
			return fmt.Errorf("%q is not fleet, list or calls", name)
		}
		dir, err := os.MkdirTemp(*scratch, "headroom-commands")
		if err != nil {
			return err
		}
		if err := errors.Join(parts[name](ctx, dir), os.RemoveAll(dir)); err != nil {
			return err
		}
	}
	return nil
}

// forEach takes numbers with commas between them.
func forEach(list string, f func(int) error) error {
	for text := range strings.SplitSeq(list, ",") {
		n, err := strconv.Atoi(text)
		if err == nil {
			err = f(n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// execute runs a command to its end.
func execute(ctx context.Context, out io.Writer, binary string, args ...string) (*os.ProcessState, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdout, cmd.Stderr = out, &complaint
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", cmd, err, &complaint)
	}
	return cmd.ProcessState, nil
}

// build is one of the programs that are compared, with what it has taken so far.
type build struct {
	path    string
	figures map[string]figures // By the command's title.
}

// figures has a column for each round, and a hash of the last output.
type figures struct{ cpu, wall, memory, output string }

func (b *build) measure(ctx context.Context, title string, args ...string) error {
	output, began := sha256.New(), time.Now()
	state, err := execute(ctx, output, b.path, args...)
	if err != nil {
		return err
	}
	f := b.figures[title]
	f.wall += fmt.Sprintf(" %6.2f", time.Since(began).Seconds())
	f.cpu += fmt.Sprintf(" %6.2f", (state.UserTime() + state.SystemTime()).Seconds())
	f.memory += fmt.Sprintf(" %4d", state.SysUsage().(*syscall.Rusage).Maxrss>>10) // Linux counts KiB.
	f.output = fmt.Sprintf("%.4x", output.Sum(nil))
	b.figures[title] = f
	return nil
}

// compare has the builds take turns at a round, and prints what they measured, even if some rounds failed.
func compare(size int, round func(*build) error) (err error) {
	var builds []*build
	for _, path := range binaries() {
		builds = append(builds, &build{path, map[string]figures{}})
	}
	for _, b := range slices.Repeat(builds, *rounds) {
		err = errors.Join(err, round(b))
	}
	for _, b := range builds {
		for _, title := range slices.Sorted(maps.Keys(b.figures)) {
			f := b.figures[title]
			fmt.Printf("%-18s %-16s %8d  CPU s%s  wall s%s  MiB%s  output %s\n", filepath.Base(b.path), title, size, f.cpu, f.wall, f.memory, f.output)
		}
	}
	return err
}

// startNodes runs some nodes of a cluster until stop is called.
func startNodes(ctx context.Context, binary, dir string, nodes ...string) (stop func(), _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var running []*exec.Cmd
	stop = func() {
		cancel()
		for _, node := range running {
			_ = node.Wait() // It was killed.
		}
	}
	for _, name := range nodes {
		node := exec.CommandContext(ctx, binary, "edge", "--dir", filepath.Join(dir, "nodes", name))
		if err := node.Start(); err != nil {
			stop()
			return nil, err
		}
		running = append(running, node)
	}
	return stop, nil
}

// persevere repeats a step until the nodes have started.
func persevere(ctx context.Context, step func() error) error {
	for giveUp := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err := step(); err == nil || ctx.Err() != nil || time.Now().After(giveUp) {
			return err
		}
	}
}
