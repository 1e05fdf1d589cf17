// Planchange times the turns that a new plan takes from one ordinary node, during which it answers no request.
//
//	go run ./benchmarks/planchange -edges 10000
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/scenario"
)

// host encodes each message within the turn, as the daemon does, and drops everything else.
type host struct{}

func (host) Send(_ unit.NodeID, m wire.Message) { wire.Append(nil, m) }
func (host) Write(disk.LogID, disk.Frame)       {}
func (host) Read(disk.LogID)                    {}
func (host) Answer(call.Ticket, *call.Answer)   {}
func (host) Note(string, ...any)                {}
func (host) Remember(disk.LogID, []byte)        {}

func main() {
	edges := flag.Int("edges", 1000, "edges in the fleet")
	flag.Parse()
	if err := run(*edges); err != nil {
		log.Fatal(err)
	}
}

func run(edges int) error {
	w, err := scenario.New("evening", scenario.Options{Edges: edges})
	if err != nil {
		return err
	}
	p := placement.Found(w.Topology, "timed")
	self := unit.NodeID(edges / 2)
	now := unit.Instant{Wall: unit.TimeOf(time.Now()), Mono: unit.Mono(time.Hour)}
	n, err := node.Open(node.Config{Self: self, Plan: p, Rand: rand.New(rand.NewPCG(1, 1)), Founder: true}, host{}, nil, now)
	if err != nil {
		return err
	}
	timed := func(what string, f func()) {
		began := time.Now()
		f()
		n.Flush()
		fmt.Printf("%s %.1f ms; ", what, time.Since(began).Seconds()*1000)
	}
	for range 3 {
		next, peer := *n.Plan(), p.Nodes[self].Peers[0]
		next.Version++
		var m wire.Message
		encoded := wire.Append(nil, &wire.NewPlan{Plan: &next})
		if timed("decoding, outside the lock,", func() { m, err = wire.Decode(encoded) }); err != nil {
			return err
		}
		timed("saving", func() { n.Receive(peer, m) })
		timed("adopting", func() { n.Saved(disk.LogID{Kind: disk.Plan}, 1) })
		timed("telling one peer", func() { n.Receive(peer, &wire.Ping{}) })
		if fmt.Printf("%d bytes\n", len(encoded)); n.Plan().Version != next.Version {
			return errors.New("the plan was not adopted")
		}
	}
	return nil
}
