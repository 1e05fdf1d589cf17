//go:build linux

// Bare is the least that a durable server can be: one thread that reads its calls, syncs and answers.
// It syncs as often as an edge with the same topology would: twice on a trusted disk, unless that has trust_sync.
// It admits everything, has no peers, and would freeze with its disk.
//
// It stands in for 'headroom edge' under 'headroom bench --edge-binary', so that it gets the same client, TLS
// and arrivals as an edge. Only such a run's latencies mean anything. It serves the batch stream alone.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"log/slog"
	"net"
	"os"
	"runtime/debug"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/tether"
)

func main() {
	dir := flag.String("dir", "", "the node's folder")
	flag.Bool(tether.Flag, true, "it is always so")
	if len(os.Args) < 2 || os.Args[1] != "edge" || flag.CommandLine.Parse(os.Args[2:]) != nil {
		log.Fatal("give this program to 'headroom bench' as its --edge-binary")
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(1 << 30)
	if err := run(*dir); err != nil {
		log.Fatal(err)
	}
}

func run(dir string) error {
	folder, err := nodedir.OpenNode(dir)
	if err != nil {
		return err
	}
	identity, identityErr := folder.Identity(slog.Default())
	store, storeErr := openStore(nodedir.DataDir(dir), folder.Plan, folder.ID)
	address := folder.Plan.Nodes[folder.ID].APIAddr
	_, port, addressErr := net.SplitHostPort(address)
	if err := errors.Join(identityErr, storeErr, addressErr); err != nil {
		return err
	}
	s := &server{name: folder.Name(), store: store}
	if !nodedir.IsLoopback(address) {
		address, s.tls = ":"+port, identity.APIConfig()
		s.tls.NextProtos = []string{"h2", "http/1.1"}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go s.accept(listener)

	orders, reports := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for order := (tether.Order{}); orders.Decode(&order) == nil; {
		if err := reports.Encode(tether.Report{Serial: order.Serial, Ready: true, Version: folder.Plan.Version}); err != nil {
			return err
		}
	}
	return nil
}
