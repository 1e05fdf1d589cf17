package workload

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"headroom/internal/config/topology"
)

// The files of a workload folder.
const (
	topologyFile = "topology.yaml"
	traceFile    = "trace.csv"
	eventsFile   = "events.csv"
)

// Load reads a workload folder and checks all of it, which takes one pass over the trace.
// The rows stay on disk.
func Load(dir string) (*Workload, error) {
	topologyPath, err := findFile(dir, topologyFile, "topology.yml", "topology.json")
	if err != nil {
		return nil, err
	}
	tracePath, err := findFile(dir, traceFile)
	if err != nil {
		return nil, err
	}
	eventsPath, err := findFile(dir, eventsFile)
	if err != nil {
		return nil, err
	}
	if topologyPath == "" || tracePath == "" {
		return nil, fmt.Errorf("%s is not a workload folder: it needs %s, and topology.yaml or topology.json", dir, traceFile)
	}
	t, err := topology.Load(topologyPath)
	if err != nil {
		return nil, err
	}
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}

	trace := newTrace(tracePath, t)
	w := &Workload{
		Name:     filepath.Base(absolute),
		Topology: t,
		Source:   func(edges []bool) (Source, error) { return trace.open(edges) },
	}
	if eventsPath != "" {
		w.Events, err = loadEvents(eventsPath, t)
	}
	if err := errors.Join(err, trace.survey(w)); err != nil {
		return nil, err
	}
	for _, e := range w.Events {
		w.Duration = max(w.Duration, e.At)
	}
	return w, nil
}

// findFile returns the path of the one file with any of the names, or "" if there is none.
// It ignores letter case, so that Events.csv is not passed over in silence.
func findFile(dir string, names ...string) (string, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	found := ""
	for _, e := range entries {
		if !slices.Contains(names, strings.ToLower(e.Name())) {
			continue
		}
		if found != "" {
			return "", fmt.Errorf("%s has both %s and %s; keep one", dir, filepath.Base(found), e.Name())
		}
		found = filepath.Join(dir, e.Name())
	}
	return found, nil
}
