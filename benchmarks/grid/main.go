// Command grid is the benchmark of how links are shared. Each cell is one link with its own number of
// sharers, capacity, demand and kind of traffic. Each argument is a column: a name, and a command
// that runs the simulator. The first column is set against the best of those that -against names.
//
//	go run ./benchmarks/grid -dir /tmp/grid -against old "new=./headroom sim" "old=./headroom-old sim" "seer=./headroom sim --policy seer"
//
// Traces and results are kept in the folder, so a column is run once under each name.
// Tune on "-cells tuned" only, and publish all cells with another seed. See journal/thin-links.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"headroom/internal/lab/judge"
)

var (
	dir     = flag.String("dir", "", "the folder for traces and results")
	seed    = flag.Uint64("seed", 1, "the seed of the traces")
	half    = flag.String("cells", "all", "which cells to run: all, tuned or held")
	callers = flag.String("callers", "probe,none,keep,wait", "what callers do when quota is on its way")
	against = flag.String("against", "", "the columns to set the first against, with commas between")
	jobs    = flag.Int("jobs", runtime.NumCPU(), "simulations at a time")
	brief   = flag.Bool("brief", false, "print only the totals")
)

var callerFlags = map[string][]string{"probe": nil, "none": {"--retries", "none"}, "keep": {"--retries", "keep"}, "wait": {"--wait", "200ms"}}

// column is one program's results, by cell.
type column struct {
	name    string
	command []string
	results []figures
}

func main() {
	flag.Parse()
	if *dir == "" || flag.NArg() == 0 {
		log.Fatal("give -dir, and at least one column as NAME=COMMAND")
	}
	chosen := slices.DeleteFunc(cells(), func(c cell) bool { return *half != "all" && c.tuned() != (*half == "tuned") })
	if err := each(len(chosen), func(i int) error { return chosen[i].write() }); err != nil {
		log.Fatal(err)
	}
	for caller := range strings.SplitSeq(*callers, ",") {
		if _, known := callerFlags[caller]; !known {
			log.Fatalf("no kind of caller is named %q", caller)
		}
		var columns []column
		for _, arg := range flag.Args() {
			name, command, _ := strings.Cut(arg, "=")
			columns = append(columns, column{name, strings.Fields(command), make([]figures, len(chosen))})
		}
		err := each(len(columns)*len(chosen), func(i int) (err error) {
			col, n := &columns[i/len(chosen)], i%len(chosen)
			col.results[n], err = col.run(&chosen[n], caller)
			return err
		})
		if err != nil {
			log.Fatal(err)
		}
		report(caller, chosen, columns)
	}
}

func each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(*jobs)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

func (c *cell) folder() string {
	return filepath.Join(*dir, fmt.Sprintf("seed-%d", *seed), fmt.Sprintf("cell-%02d", c.number))
}

func (c *cell) write() error {
	if _, err := os.Stat(c.folder()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.workload(*seed).Write(context.Background(), c.folder())
}

// run simulates a cell, unless its result is in the folder.
func (col *column) run(c *cell, caller string) (f figures, err error) {
	kept := filepath.Join(c.folder(), col.name+"."+caller+".result")
	if text, err := os.ReadFile(kept); err == nil {
		return f, json.Unmarshal(text, &f)
	}
	args := slices.Concat(col.command, []string{"--json", "--workload", c.folder()}, callerFlags[caller])
	out, err := exec.Command(args[0], args[1:]...).Output()
	if err != nil {
		return f, fmt.Errorf("%s: %w", strings.Join(args, " "), err)
	}
	var result judge.Result
	if err := json.Unmarshal(out, &result); err != nil {
		return f, err
	}
	f = figuresOf(&result)
	text, err := json.Marshal(f)
	if err != nil {
		return f, err
	}
	return f, os.WriteFile(kept, text, 0o644)
}
