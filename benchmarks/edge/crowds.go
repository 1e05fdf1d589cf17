//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/socket"
	"headroom/internal/lab/bench"
)

// crowdVariable, holding crowdOrders as JSON, makes this program a crowd. In the same process, its handshakes would delay the steady caller.
const crowdVariable = "EDGE_BENCHMARK_CROWD"

// crowd is many callers, each with a connection of its own and one Reserve at a time.
type crowd struct {
	name      string
	transport bench.Transport
	callers   int
	rate      int // All of them make so many calls a second. If it is saturated, each connects anew as soon as it has an answer.
}

var allCrowds = []crowd{
	{name: "none"},
	{"homes-3500", bench.JSON, 3500, 1000},
	{"homes-7500", bench.JSON, 7500, 1000},
	{"grpc-3500", bench.Unary, 3500, 1000},
	{"grpc-7500", bench.Unary, 7500, 1000},
	{"storm", bench.JSON, 512, saturated},
	{"grpc-storm", bench.Unary, 512, saturated},
	{waves, bench.JSON, 100, saturated},
	{comeback, bench.JSON, 7500, saturated},
	{hastyComeback, bench.JSON, 7500, saturated},
}

// waves is a storm whose callers begin their handshakes together, some time after they have connected.
const waves = "waves"

// nextWave holds a handshake back, since crypto/tls asks for a session just before it sends its first message.
type nextWave struct{}

func (nextWave) Get(string) (*tls.ClientSessionState, bool) {
	const every = 250 * time.Millisecond
	time.Sleep(time.Until(time.Now().Truncate(every).Add(every)))
	return nil, false
}

func (nextWave) Put(string, *tls.ClientSessionState) {}

type crowdOrders struct {
	Name, Address, Cluster string
	From, Until            time.Time
}

// gathering is how long a crowd has to connect, before anything is measured.
const gathering = 10 * time.Second

// crowds times a steady caller beside each crowd, under TLS. Each build has its turn at each crowd.
func crowds(ctx context.Context, o options) error {
	if err := leaveCore(o.core); err != nil {
		return err
	}
	o.tls = true
	fmt.Printf("%-11s %-12s | steady p50, p99, longest, ms | CPU%%  MiB | the crowd's admits a second, failures, and p50, p99 in ms\n", "", "")
	for _, c := range allCrowds {
		if o.only != "" && !slices.Contains(strings.Split(o.only, ","), c.name) {
			continue
		}
		for binary := range strings.SplitSeq(o.binary, ",") {
			own := o
			own.binary = binary
			if err := c.timeBeside(ctx, own); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c crowd) timeBeside(ctx context.Context, o options) error {
	s, err := newSite(ctx, o, network(false))
	if err != nil {
		return err
	}
	defer s.close()
	edge, from := contender{pid: s.processes[0].Process.Pid, address: s.address(0), options: s.caller}, time.Now().Add(warmUp)
	if c.rate != saturated {
		from = from.Add(gathering)
	}
	steady := &churning{churn: churn{transport: bench.Unary, mix: pairs, rate: o.rates[0]}, from: from, until: from.Add(o.window)}
	orders, err := json.Marshal(crowdOrders{c.name, edge.address, filepath.Join(s.folder, "cluster"), from, steady.until})
	if err != nil {
		return err
	}
	var printed []byte
	var cpu time.Duration
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return steady.run(ctx, edge) })
	group.Go(func() (err error) {
		cpu, err = cpuBetween(ctx, edge.pid, from, steady.until)
		return err
	})
	group.Go(func() (err error) {
		command := exec.CommandContext(ctx, "/proc/self/exe")
		command.Env, command.Stderr = []string{crowdVariable + "=" + string(orders), "GOGC=400"}, os.Stderr
		printed, err = command.Output()
		return err
	})
	err = group.Wait()
	process, procErr := procfs.NewProc(edge.pid)
	status, statusErr := process.NewStatus()
	took := steady.took.h.Summary()
	fmt.Printf("%-11s %-12.12s | %8.2f %8.2f %10.1f | %4.0f %4d | %s\n", c.name, filepath.Base(o.binary),
		took.P50, took.P99, took.Max, 100*cpu.Seconds()/o.window.Seconds(), status.VmHWM>>20, printed)
	return errors.Join(err, procErr, statusErr)
}

// crowding is a crowd at work.
type crowding struct {
	crowd
	crowdOrders
	options  client.Options
	admitted timings
	failures atomic.Int64
}

func becomeCrowd(orders string) (err error) {
	c := new(crowding)
	if err := json.Unmarshal([]byte(orders), &c.crowdOrders); err != nil {
		return err
	}
	if c.crowd = allCrowds[slices.IndexFunc(allCrowds, func(k crowd) bool { return k.name == c.Name })]; c.callers == 0 {
		return nil
	}
	if c.options, err = secureCaller(c.Cluster); err != nil {
		return err
	}
	if c.name == waves {
		c.options.TLS.ClientSessionCache = nextWave{}
	}
	_ = socket.MakeRoom(2 * c.callers) // With a lower limit, the crowd only stalls now and then.
	switch ctx := context.Background(); {
	case homePatience[c.name] != 0:
		c.comeBack(ctx)
	case c.rate == saturated:
		err = c.storm(ctx)
	default:
		err = c.dwell(ctx)
	}
	took := c.admitted.h.Summary()
	fmt.Printf("%6.0f %6d %8.2f %8.2f", float64(took.Count)/c.Until.Sub(c.From).Seconds(), c.failures.Load(), took.P50, took.P99)
	return err
}

// dwell has each caller call once in turn, and then at random.
func (c *crowding) dwell(ctx context.Context) error {
	drivers := make([]*bench.Driver, c.callers)
	var calls sync.WaitGroup
	var failed error
	gap := func() time.Duration { return time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(c.rate)) }
	err := bench.Pace(ctx, c.Until, gap, func(n int, due time.Time) {
		if n >= c.callers {
			n = rand.IntN(c.callers)
		} else if failed == nil {
			drivers[n], failed = bench.NewDriver(ctx, c.Address, c.transport, c.options)
		}
		if failed == nil {
			calls.Add(1)
			c.call(drivers[n], due, calls.Done)
		}
	})
	calls.Wait()
	return errors.Join(err, failed)
}

func (c *crowding) storm(ctx context.Context) error {
	var callers errgroup.Group
	for range c.callers {
		callers.Go(func() error {
			for answered := make(chan struct{}); time.Now().Before(c.Until); {
				began := time.Now()
				driver, err := bench.NewDriver(ctx, c.Address, c.transport, c.options)
				if err != nil {
					return err
				}
				c.call(driver, began, func() { answered <- struct{}{} })
				<-answered
				driver.Close()
			}
			return nil
		})
	}
	return callers.Wait()
}

func (c *crowding) call(driver *bench.Driver, due time.Time, done func()) {
	op := reserve(fmt.Sprintf("%036x", rand.Uint64()), rand.IntN(paths), 2*time.Second)
	driver.Submit(op, func(r *v1.Result) {
		defer done()
		switch now := time.Now(); {
		case now.Before(c.From) || now.After(c.Until):
		case r.GetAdmitted().GetId() == op.GetReserve().Id:
			c.admitted.add(now.Sub(due))
		default:
			c.failures.Add(1)
		}
	})
}
