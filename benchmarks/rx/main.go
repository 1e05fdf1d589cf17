//go:build linux

// Command rx measures a real gateway's Diameter Rx door, and checks every answer.
//
//	go build -o /tmp/headroom ./cmd/headroom
//	go run ./benchmarks/rx -binary /tmp/headroom calls
//	go run ./benchmarks/rx -binary /tmp/headroom -edges 10000 takeover
//
// calls offers a steady rate of calls to real edges. takeover starts a gateway before stand-in edges that already hold
// sessions, since no one machine can run 10,000 real ones.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/prometheus/procfs"

	"headroom/internal/lab/rxpeer"
)

const proxy = rxpeer.Host("pcscf.ims.mnc001.mcc001.3gppnetwork.org")

var (
	binary   = flag.String("binary", "", "the headroom program")
	edges    = flag.Int("edges", 4, "edges in the fleet")
	cores    = flag.Int("cores", 4, "the gateway's GOMAXPROCS")
	rate     = flag.Int("rate", 5000, "calls: how many begin each second")
	duration = flag.Duration("for", 20*time.Second, "calls: how long they keep beginning")
	hold     = flag.Duration("hold", 2*time.Second, "calls: how long each lasts")
	sessions = flag.Int("sessions", 100_000, "takeover: how many the fleet holds")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	run := map[string]func(context.Context) error{"calls": calls, "takeover": takeover}[flag.Arg(0)]
	if *binary == "" || run == nil || min(*edges, *cores, *rate, *sessions) < 1 || *edges > 1<<16 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		log.Fatal("FAIL: ", err)
	}
}

func sessionID(i int) string { return fmt.Sprintf("%s;1700000000;%d", proxy, i) }

func subscribers(edge int) string { return fmt.Sprintf("10.%d.%d.0/24", edge/256, edge%256) }

// gateway is a running 'headroom gateway', and one connection to its Rx door.
type gateway struct {
	cache string
	*rxpeer.Peer
	cmd     *exec.Cmd
	process procfs.Proc
	api     string
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

func startGateway(ctx context.Context, flags ...string) (*gateway, error) {
	api, apiErr := freeAddress()
	door, doorErr := freeAddress()
	cache, cacheErr := os.MkdirTemp("", "headroom-rx")
	if err := errors.Join(apiErr, doorErr, cacheErr); err != nil {
		return nil, err
	}
	g := &gateway{api: api, cache: cache, cmd: exec.CommandContext(ctx, *binary, append([]string{"gateway", "--listen", api, "--rx", door}, flags...)...)}
	g.cmd.Env, g.cmd.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores), "XDG_CACHE_HOME="+cache), os.Stderr
	if err := g.cmd.Start(); err != nil {
		return nil, err
	}
	err := await(ctx, func() error {
		conn, err := net.Dial("tcp", door)
		if err == nil {
			g.Peer = rxpeer.New(conn, proxy)
			g.process, err = procfs.NewProc(g.cmd.Process.Pid)
			err = errors.Join(err, g.expect(diam.Success, proxy.CER(rxpeer.Rx)))
		}
		return err
	})
	if err != nil {
		g.stop()
	}
	return g, err
}

func (g *gateway) stop() { _, _, _ = g.cmd.Process.Kill(), g.cmd.Wait(), os.RemoveAll(g.cache) }

func (g *gateway) expect(code uint32, request *diam.Message) error {
	answer, err := g.Ask(request)
	if err == nil && answer.Code() != code {
		return fmt.Errorf("command %d got %d %q, and not %d", request.Header.CommandCode, answer.Code(), answer.Why(), code)
	}
	return err
}

// used is the processor time and the resident memory of some processes.
func used(processes ...procfs.Proc) (cpu time.Duration, mebibytes int) {
	for _, p := range processes {
		stat, _ := p.Stat() // The answers show if one has died.
		cpu, mebibytes = cpu+time.Duration(stat.CPUTime()*float64(time.Second)), mebibytes+stat.ResidentMemory()>>20
	}
	return cpu, mebibytes
}

func await(ctx context.Context, ready func() error) error {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := ready(); err == nil || ctx.Err() != nil || time.Since(began) > time.Minute {
			return err
		}
	}
}
