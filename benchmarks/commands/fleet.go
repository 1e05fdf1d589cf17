package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// inventory has 25 edges on each metro node, and those on a ring of eight cities that host the services.
func inventory(edges int) []byte {
	const cities, edgesInMetro = 8, 25
	var text, circuits bytes.Buffer
	circuit := func(id, from, to string, metric int) {
		fmt.Fprintf(&circuits, "  - {id: %s, ends: [%s, %s], capacity: 100Gbps, metric: %d}\n", id, from, to, metric)
	}
	fmt.Fprintln(&text, "max_ttl: 1h\ntrust_disk: true\nstewards:")
	for i := range 3 {
		fmt.Fprintf(&text, "  - {id: s%d, region: r%[1]d, peer: '127.2.0.%d:7100', api: '127.2.0.%[2]d:7101'}\n", i, i+1)
	}
	fmt.Fprintln(&text, "nodes:")
	for i := range cities {
		fmt.Fprintf(&text, "  - {id: c%d}\n", i)
		circuit(fmt.Sprint("K", i), fmt.Sprint("c", i), fmt.Sprint("c", (i+1)%cities), 100+1<<i)
	}
	for i := range edges {
		metro := i / edgesInMetro
		if i%edgesInMetro == 0 {
			fmt.Fprintf(&text, "  - {id: m%d}\n", metro)
			circuit(fmt.Sprint("M", metro), fmt.Sprint("m", metro), fmt.Sprint("c", metro%cities), 1)
		}
		fmt.Fprintf(&text, "  - {id: e%d, edge: true, region: r%d, peer: '127.1.%d.%d:7100', api: '127.1.%[3]d.%[4]d:7101'}\n", i, metro%cities, i/250, i%250+1)
		circuit(fmt.Sprint("A", i), fmt.Sprint("e", i), fmt.Sprint("m", metro), 1)
	}
	fmt.Fprintf(&text, "circuits:\n%sservices:\n", &circuits)
	for i := range *services {
		fmt.Fprintf(&text, "  - {id: service-%d, from: [c%d]}\n", i, i%cities)
	}
	return text.Bytes()
}

func fleets(ctx context.Context, dir string) error {
	return forEach(*edgeCounts, func(edges int) error { return fleet(ctx, dir, edges) })
}

// routeInto writes a topology with the last build. This process must stay small, since a child's peak memory begins at its parent's.
func routeInto(ctx context.Context, path string, args ...string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = execute(ctx, file, binaries()[len(binaries())-1], append([]string{"route"}, args...)...)
	return errors.Join(err, file.Close())
}

// fleet runs only the steward machines, so apply finds every edge silent, and its wall time is mostly spent waiting for them.
func fleet(ctx context.Context, dir string, edges int) error {
	source, whole, cut, cluster := filepath.Join(dir, "inventory.yaml"), filepath.Join(dir, "whole.yaml"), filepath.Join(dir, "cut.yaml"), filepath.Join(dir, "cluster")
	if err := errors.Join(os.WriteFile(source, inventory(edges), 0o600), routeInto(ctx, whole, source), routeInto(ctx, cut, source, "--down", "K0")); err != nil {
		return err
	}
	at := func(args ...string) []string { return append(args, "--dir", cluster, "--edge", "s0") }
	return compare(edges, func(b *build) error {
		err := errors.Join(os.RemoveAll(cluster), b.measure(ctx, "route", "route", source), b.measure(ctx, "init", "init", "--topology", whole, "--dir", cluster))
		if err != nil {
			return err
		}
		stop, err := startNodes(ctx, b.path, cluster, "s0", "s1", "s2")
		if err != nil {
			return err
		}
		defer stop()
		return errors.Join(
			persevere(ctx, func() error { return b.measure(ctx, "topology", at("topology")...) }),
			b.measure(ctx, "topology --json", at("topology", "--json")...),
			b.measure(ctx, "apply", at("apply", cut, "--yes")...),
		)
	})
}
