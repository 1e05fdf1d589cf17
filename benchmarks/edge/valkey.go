//go:build linux

package main

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/bench"
)

//go:embed broker.lua
var brokerLibrary string

// valkeyScheme begins the address of a Valkey server.
const valkeyScheme = "valkey://"

// startValkey runs a central broker that syncs before it answers. It has no TLS, replica or rewriting of its log, which favours it.
func startValkey(ctx context.Context, o options, folder string) (_ contender, stop func(), _ error) {
	port := strconv.Itoa(o.port + 1)
	p := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(o.core), o.valkey, "--bind", "127.0.0.1", "--port", port, "--dir", folder,
		"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", "0")
	stop, err := startServer(ctx, p, "127.0.0.1:"+port)
	if err != nil {
		return contender{}, nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", "127.0.0.1:"+port)
	if err == nil {
		defer conn.Close()
		out, fill := bufio.NewWriter(conn), []string{"HSET", "free"}
		for link := range hops * tier {
			fill = append(fill, strconv.Itoa(link), "500000000000")
		}
		writeCommand(out, []string{"FUNCTION", "LOAD", brokerLibrary})
		writeCommand(out, fill)
		if err = out.Flush(); err == nil {
			_, err = fmt.Fscanf(conn, "$6\r\nbroker\r\n:%d\r\n", new(int))
		}
	}
	if err != nil {
		stop()
	}
	return contender{name: "valkey", pid: p.Process.Pid, address: valkeyScheme + "127.0.0.1:" + port}, stop, err
}

func writeCommand(out *bufio.Writer, words []string) {
	fmt.Fprintf(out, "*%d\r\n", len(words))
	for _, word := range words {
		fmt.Fprintf(out, "$%d\r\n%s\r\n", len(word), word)
	}
}

// valkeyDriver stands in for a stream with one pipelined connection, and for single calls with a connection for each caller.
type valkeyDriver struct {
	calls chan valkeyCall
	conns []net.Conn
}

type valkeyCall struct {
	words  []string
	result *v1.Result // This stands for the answer 1, which is all that the broker says.
	done   func(*v1.Result)
}

func dialValkey(ctx context.Context, address string, t bench.Transport) (*valkeyDriver, error) {
	const mostWaiting = 1 << 16
	d, conns := &valkeyDriver{calls: make(chan valkeyCall, mostWaiting)}, singleCallers
	if t == bench.Stream {
		conns = 1
	}
	for range conns {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(address, valkeyScheme))
		if err != nil {
			d.Close()
			return nil, err
		}
		d.conns = append(d.conns, conn)
		go d.carry(conn, t == bench.Stream)
	}
	return d, nil
}

func (d *valkeyDriver) carry(conn net.Conn, pipelined bool) {
	in, out := bufio.NewReader(conn), bufio.NewWriterSize(conn, 64<<10)
	finish := func(c valkeyCall) {
		if line, _ := in.ReadSlice('\n'); string(line) != ":1\r\n" {
			c.result = nil
		}
		c.done(c.result)
	}
	sent := make(chan valkeyCall, streamCallers)
	defer close(sent)
	go func() {
		for c := range sent {
			finish(c)
		}
	}()
	for c := range d.calls {
		if writeCommand(out, c.words); !pipelined || len(d.calls) == 0 || len(sent) == cap(sent) {
			_ = out.Flush() // A failure shows as a wrong answer.
		}
		if pipelined {
			sent <- c
		} else {
			finish(c)
		}
	}
}

func (d *valkeyDriver) Submit(op *v1.Operation, done func(*v1.Result)) {
	c := valkeyCall{done: done}
	command := func(function, id string) { c.words = []string{"FCALL", function, "3", "free", "held", "expiry", id} }
	admit := func(function string, r *v1.Reservation, ttl time.Duration) {
		command(function, r.Id)
		r.Links, r.ExpiresAt = make([]string, hops), timestamppb.New(time.Now().Add(ttl))
		c.words = append(c.words, strconv.FormatInt(r.ExpiresAt.AsTime().UnixMilli(), 10))
		c.result = &v1.Result{Result: &v1.Result_Admitted{Admitted: r}}
	}
	switch m := op.Call.(type) {
	case *v1.Operation_Reserve:
		admit("reserve", &v1.Reservation{Id: m.Reserve.Id, Path: m.Reserve.Path, Kbps: m.Reserve.Kbps}, m.Reserve.Ttl.AsDuration())
		c.words = append(c.words, strconv.Itoa(int(m.Reserve.Kbps)))
		path, _ := strconv.Atoi(strings.TrimPrefix(m.Reserve.Path, "path-")) // pathName has made it.
		for hop := range hops {
			c.words = append(c.words, strconv.Itoa(hop*tier+path*(2*hop+1)%tier))
		}
	case *v1.Operation_Extend:
		admit("extend", &v1.Reservation{Id: m.Extend.Id}, m.Extend.GetTtl().AsDuration())
	default:
		command("release", op.GetRelease().GetId())
		c.result = &v1.Result{Result: new(v1.Result_Released)}
	}
	d.calls <- c
}

func (d *valkeyDriver) Close() {
	close(d.calls)
	for _, conn := range d.conns {
		_ = conn.Close() // All calls have been answered.
	}
}
