//go:build linux

// Command lanes compares three ways of shipping frames to a backup: with all other messages, on a lane, and as datagrams.
// It runs the real transport and no node, and prints what each end spends and how long a tail a lost disk would have.
//
//	go build ./experiments/lanes && experiments/lanes/line.sh 1 2 ./lanes -way lane
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
	"headroom/internal/host/pki"
	"headroom/internal/host/socket"
	"headroom/internal/host/stopwatch"
)

var (
	way     = flag.String("way", "lane", "main, lane, datagram, or none for what the rest of this program costs")
	rate    = flag.Float64("rate", 390, "frames a second")
	own     = flag.Float64("own", 390, "the backup's own syncs a second")
	size    = flag.Int("size", 100, "bytes of a frame")
	length  = flag.Duration("for", 5*time.Second, "how long to measure")
	end     = flag.Int("end", -1, "internal: 0 is the edge, and 1 the backup")
	dir     = flag.String("dir", "", "internal")
	address = [2]string{"10.99.0.1:7000", "10.99.0.2:7000"}
	space   = [2]string{"lanes-edge", "lanes-backup"}
)

const warmUp = time.Second

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// record is what one end has seen.
type record struct {
	Sent     []time.Duration // Each frame was saved then.
	Looks    []look
	CPU      time.Duration
	Switches int64
}

// look says that the backup's kernel had so many frames at a time.
type look struct {
	At  time.Duration
	Has int
}

func main() {
	if flag.Parse(); *end >= 0 {
		check(json.NewEncoder(os.Stdout).Encode(runEnd()))
		return
	}
	keys := must(os.MkdirTemp("", "lanes"))
	defer func() { check(os.RemoveAll(keys)) }()
	authority := must(pki.NewAuthority("lanes"))
	check(os.WriteFile(filepath.Join(keys, "ca"), authority.CertPEM(), 0o600))
	var records [2]record
	var ends sync.WaitGroup
	for i := range records {
		check(os.WriteFile(filepath.Join(keys, fmt.Sprint(i)), must(authority.Issue(pki.Subject{ID: unit.NodeID(i)}, time.Hour)), 0o600))
		cmd := exec.Command("ip", slices.Concat([]string{"netns", "exec", space[i], must(os.Executable()), "-end", fmt.Sprint(i), "-dir", keys}, os.Args[1:])...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
		ends.Go(func() { check(json.Unmarshal(must(cmd.Output()), &records[i])) })
	}
	ends.Wait()
	report(records[0], records[1])
}

// report takes the tail at each look to be the age of the oldest frame that had not come.
func report(edge, backup record) {
	var tails []float64
	for _, l := range backup.Looks {
		if l.Has < len(edge.Sent) {
			tails = append(tails, max(l.At-edge.Sent[l.Has], 0).Seconds()*1e3)
		}
	}
	slices.Sort(tails)
	at := func(q float64) float64 { return tails[int(q*float64(len(tails)-1))] }
	frames := *rate * length.Seconds()
	fmt.Printf("%-8s µs a frame: edge %.0f, backup %.0f; backup's switches %.2f; tail in %d looks, ms: p50 %.1f, p90 %.1f, p99 %.1f, most %.1f\n", *way,
		edge.CPU.Seconds()*1e6/frames, backup.CPU.Seconds()*1e6/frames, float64(backup.Switches)/frames, len(tails), at(.5), at(.9), at(.99), at(1))
}

// node counts the frames that have come without a gap.
type node struct {
	mu  sync.Mutex
	has int
}

func (n *node) receive(_ unit.NodeID, batch []wire.Message) {
	for _, m := range batch {
		if ship, ok := m.(*wire.Ship); ok && len(ship.Parts) > 0 && int(ship.Prev.In(ship.Prev.Run)) <= n.has {
			n.has = max(n.has, int(ship.Parts[len(ship.Parts)-1].End.In(ship.Parts[len(ship.Parts)-1].End.Run)))
		}
	}
}

func (n *node) Receive(from unit.NodeID, batch []wire.Message) {
	n.Sweep(func(to peer.Receiver) { to(from, batch) })
}

func (n *node) Sweep(sweep func(peer.Receiver)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	sweep(n.receive)
}

func (*node) ServePeer(context.Context, unit.NodeID, []byte) ([]byte, error) { return nil, nil }

func runEnd() (r record) {
	log := slog.New(slog.DiscardHandler)
	identity := must(pki.LoadIdentity(unit.NodeID(*end), filepath.Join(*dir, fmt.Sprint(*end)), must(os.ReadFile(filepath.Join(*dir, "ca"))), log))
	p := &plan.Plan{Nodes: []plan.Node{{PeerAddr: address[0]}, {PeerAddr: address[1]}}, Features: plan.BaseFeatures}
	if *way == "lane" {
		p.Features = plan.GrowthFeatures
	}
	t, n := must(peer.New(peer.Config{Identity: identity, Plan: p, Log: log})), new(node)
	t.Start(must(net.Listen("tcp", address[*end])), n)
	send, sweep := func(m *wire.Ship) { t.Send(1, m) }, t.SweepAll
	switch *way {
	case "datagram":
		g := newDatagrams(t, n)
		send, sweep = g.send, g.sweep
	case "none":
		send = func(*wire.Ship) {}
	}

	from := stopwatch.SinceBoot() + warmUp
	if *end == 0 {
		data := make([]byte, *size)
		go often(*rate, func() {
			n.Sweep(func(peer.Receiver) {
				pos := unit.Position(len(r.Sent))
				r.Sent = append(r.Sent, stopwatch.SinceBoot())
				send(&wire.Ship{Prev: unit.Mark{}.At(pos), Parts: []wire.Part{{End: unit.Mark{}.At(pos + 1), Frame: disk.Frame{Data: data}}}})
			})
		})
	} else {
		go often(*own, func() { n.Sweep(sweep) })
		go often(40, func() { // A look reads, and so sends an acknowledgement. More looks would flatter the lane.
			n.Sweep(func(to peer.Receiver) {
				now := stopwatch.SinceBoot()
				if sweep(to); now > from {
					r.Looks = append(r.Looks, look{now, n.has})
				}
			})
		})
	}
	var before, after syscall.Rusage
	time.Sleep(warmUp)
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	time.Sleep(*length)
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	time.Sleep(time.Duration(1-*end) * warmUp / 2) // The edge outlasts the last look.
	n.mu.Lock()
	r.CPU = time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	r.Switches = after.Nvcsw - before.Nvcsw
	return r
}

// often calls a function at random times, so many a second.
func often(perSecond float64, f func()) {
	rung := make(chan struct{}, 1)
	for alarm := must(socket.NewAlarm(func() { rung <- struct{}{} })); perSecond > 0; f() {
		alarm.Set(1 + time.Duration(rand.ExpFloat64()/perSecond*1e9))
		<-rung
	}
}
