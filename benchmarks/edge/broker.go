//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	_ "embed"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
)

// This file has a central broker on Valkey as a contender. It has TLS and syncs before it answers, as an edge does.
// It has no replicas, events or tombstones, and never rewrites its log, all of which favours it.

//go:embed broker.lua
var brokerLibrary string

// startBroker borrows a site's folder, certificate and links.
func startBroker(ctx context.Context, o options, s *site) (_ contender, stop func(), _ error) {
	identity := filepath.Join(s.nodeFolder(0), "node.pem")
	pid, stop, err := startPinned(ctx, o, o.valkey, "--bind", "127.0.0.1", "--port", "0", "--tls-port", strconv.Itoa(o.port),
		"--tls-cert-file", identity, "--tls-key-file", identity, "--tls-auth-clients", "no",
		"--dir", s.folder, "--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", "0")
	if err != nil {
		return contender{}, nil, err
	}
	b := &broker{address: fmt.Sprint("127.0.0.1:", o.port), tls: s.caller.TLS, paths: map[string][]string{}}
	for _, p := range s.network.Edges[0].Paths {
		for _, l := range p.Links {
			b.paths[p.Name] = append(b.paths[p.Name], s.network.Links[l].ID)
		}
	}
	fill := []string{"HSET", "free"}
	for _, l := range s.network.Links {
		fill = append(fill, l.ID, fmt.Sprint(int64(l.Capacity)))
	}
	if err := b.load(ctx, fill); err != nil {
		stop()
		return contender{}, nil, err
	}
	return contender{"valkey", pid, b.connect}, stop, nil
}

type broker struct {
	address string
	tls     *tls.Config
	paths   map[string][]string // Its callers know the links of each.
}

func (b *broker) dial(ctx context.Context) (net.Conn, error) {
	return (&tls.Dialer{Config: b.tls}).DialContext(ctx, "tcp", b.address)
}

// load gives the broker its functions and its links. If it refuses either, the first call fails.
func (b *broker) load(ctx context.Context, fill []string) error {
	conn, err := b.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write(appendCommand(appendCommand(nil, []string{"FUNCTION", "LOAD", brokerLibrary}), fill))
	for replies, line := bufio.NewReader(conn), "$"; err == nil && line[0] != ':' && line[0] != '-'; {
		line, err = replies.ReadString('\n')
	}
	return err
}

func appendCommand(buf []byte, words []string) []byte {
	buf = fmt.Appendf(buf, "*%d\r\n", len(words))
	for _, word := range words {
		buf = fmt.Appendf(buf, "$%d\r\n%s\r\n", len(word), word)
	}
	return buf
}

// connect stands in for a stream with one pipelined connection, and for any other transport with a connection for each call in flight.
func (b *broker) connect(ctx context.Context, t bench.Transport) (driver, error) {
	conns, together := singleCallers, 1
	if t == bench.Stream {
		conns, together = 1, streamCallers
	}
	d := &brokerDriver{broker: b, calls: make(chan brokerCall, 4*streamCallers)}
	for range conns {
		conn, err := b.dial(ctx)
		if err != nil {
			d.Close()
			return nil, err
		}
		d.carriers.Go(func() { d.carry(conn, together) })
	}
	return d, nil
}

type brokerDriver struct {
	*broker
	calls    chan brokerCall
	carriers sync.WaitGroup
}

type brokerCall struct {
	command []string
	success *v1.Result // The broker says only whether a call has succeeded.
	done    func(*v1.Result)
}

func (d *brokerDriver) Submit(op *v1.Operation, done func(*v1.Result)) {
	c := brokerCall{done: done}
	function := func(name string, args ...string) []string {
		return append([]string{"FCALL", name, "3", "free", "held", "expiry"}, args...)
	}
	if r := op.GetReserve(); r != nil {
		expiry, links := time.Now().Add(r.Ttl.AsDuration()), d.paths[r.Path]
		c.command = append(function("reserve", r.Id, fmt.Sprint(r.Kbps), fmt.Sprint(expiry.UnixMilli())), links...)
		c.success = &v1.Result{Result: &v1.Result_Admitted{Admitted: &v1.Reservation{Id: r.Id, Path: r.Path, Kbps: r.Kbps, Links: links, ExpiresAt: timestamppb.New(expiry)}}}
	} else {
		c.command, c.success = function("release", op.GetRelease().Id), &v1.Result{Result: new(v1.Result_Released)}
	}
	d.calls <- c
}

func (d *brokerDriver) Close() {
	close(d.calls)
	d.carriers.Wait()
}

// carry sends the calls that wait, up to so many together, and then reads their replies.
func (d *brokerDriver) carry(conn net.Conn, together int) {
	defer conn.Close()
	replies := bufio.NewReader(conn)
	for first := range d.calls {
		sent := []brokerCall{first}
		for len(sent) < together && len(d.calls) > 0 {
			sent = append(sent, <-d.calls)
		}
		var buf []byte
		for _, c := range sent {
			buf = appendCommand(buf, c.command)
		}
		_, _ = conn.Write(buf) // The replies are then missing.
		for _, c := range sent {
			if reply, _ := replies.ReadString('\n'); reply != ":1\r\n" {
				c.success = nil
			}
			c.done(c.success)
		}
	}
}
