package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// A reroute keeps all of the machine's cores busy. So the first edges get one each, as every real edge has, and the process that times them gets two.

// launcher pins an edge before it starts, since it then decides how to schedule its work. All else shares the last cores, commands too.
const launcher = `#!/bin/sh
cores=%d-%d number=${3##*/edge-}
if [ "$1" = edge ] && [ "$number" -lt %d ] 2>/dev/null; then
	cores=$number
	unset GOMAXPROCS
fi
exec taskset --cpu-list "$cores" %q "$@"
`

// shareCores pins this process, and returns a program that stands in for the binary.
func shareCores(ctx context.Context, dir string) (program string, _ error) {
	if most := min(*edges, runtime.NumCPU()-3); *apart < 1 || *apart > most {
		return "", fmt.Errorf("-apart must be from 1 to %d", most)
	}
	own := fmt.Sprint(*apart, "-", *apart+1)
	if out, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", own, fmt.Sprint(os.Getpid())).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	program = filepath.Join(dir, "launch")
	return program, os.WriteFile(program, fmt.Appendf(nil, launcher, *apart+2, runtime.NumCPU()-1, *apart, *binary), 0o700) //nolint:gosec // It is a script.
}

// cpuTime is how long some edges have run, on average.
func cpuTime(edges []*edge) (sum time.Duration) {
	for _, e := range edges {
		threads, _ := procfs.AllThreads(e.pid) // An edge that has gone fails its calls.
		for _, t := range threads {
			if s, err := t.Schedstat(); err == nil {
				sum += time.Duration(s.RunningNanoseconds)
			}
		}
	}
	return sum / time.Duration(len(edges))
}
