//go:build linux

// Spent shows where the time of a fleet's run went. It looks at the machines from outside, so it suits any release.
//
//	spent watch FILE COMMAND...                      on each machine, around its 'headroom bench'; it needs root
//	spent table [-floor BARE.json] RUN.json FILE...  afterwards, with the judge's figures and every machine's FILE
//
// fleet.sh runs the first if it was packed with WATCH.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"

	"headroom/internal/lab/judge"
)

const usage = "usage: spent watch FILE COMMAND... | spent table [-floor BARE.json] RUN.json FILE..."

func main() {
	log.SetFlags(0)
	var err error
	switch {
	case len(os.Args) > 3 && os.Args[1] == "watch":
		err = watch(os.Args[2], os.Args[3:])
	case len(os.Args) > 3 && os.Args[1] == "table":
		err = tableOfFiles(os.Args[2:])
	default:
		log.Fatal(usage)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func tableOfFiles(args []string) error {
	flags := flag.NewFlagSet("table", flag.ExitOnError)
	floorPath := flags.String("floor", "", "the figures of benchmarks/bare, on the same machines and trace")
	if flags.Parse(args) != nil || flags.NArg() < 2 {
		log.Fatal(usage)
	}
	var run, floor judge.Result
	if err := read(flags.Arg(0), &run); err != nil {
		return err
	}
	if *floorPath != "" {
		if err := read(*floorPath, &floor); err != nil {
			return err
		}
	}
	machines := make([]machine, flags.NArg()-1)
	for i, path := range flags.Args()[1:] {
		if err := read(path, &machines[i]); err != nil {
			return err
		}
	}
	return table(os.Stdout, &run, &floor, machines)
}

func read(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
