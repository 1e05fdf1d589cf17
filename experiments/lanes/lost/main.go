//go:build linux

// Command lost counts the admits that a lost disk really loses. It runs an edge under load in one network namespace, and its two
// backups and its stewards in another. It kills the edge and its line in the same instant, and starts it on an empty disk.
//
//	go build ./experiments/lanes/lost && experiments/lanes/line.sh 2 1 ip netns exec lanes-edge ./lost -binary ./headroom
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

var (
	binary  = flag.String("binary", "headroom", "the program to try")
	rate    = flag.Int("rate", 2000, "reserves a second")
	trials  = flag.Int("trials", 5, "so many disks are lost")
	backups = flag.String("backups", "running", "what befalls the backups: a list of the names in faults.go")
	images  = flag.String("images", "/dev/shm", "the folder for the backups' own file systems, where a fault needs them")
)

const topology = `max_ttl: 1h
trust_disk: true
stewards:
  - {id: s1, peer: "10.99.0.2:7010", api: "10.99.0.2:7110"}
  - {id: s2, peer: "10.99.0.2:7011", api: "10.99.0.2:7111"}
  - {id: s3, peer: "10.99.0.2:7012", api: "10.99.0.2:7112"}
links:
  - {id: up, capacity: 100Gbps}
edges:
  - {id: a, peer: "10.99.0.1:7000", api: "127.0.0.1:7100", paths: {p: [up]}}
  - {id: b, peer: "10.99.0.2:7001", api: "10.99.0.2:7101", paths: {p: [up]}}
  - {id: c, peer: "10.99.0.2:7002", api: "10.99.0.2:7102", paths: {p: [up]}}
`

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	flag.Parse()
	for name := range strings.SplitSeq(*backups, ",") {
		f, known := faults[name]
		if !known {
			panic("there is no fault " + name)
		}
		for range *trials {
			fmt.Printf("%s: %s\n", name, trial(f))
		}
	}
}

// cluster is one trial's processes.
type cluster struct {
	dir   string
	nodes map[string]*exec.Cmd
}

func (c cluster) folder(name string) string { return filepath.Join(c.dir, "c", "nodes", name) }

func (c cluster) start(name, space string) {
	cmd := exec.Command("nsenter", "--net=/run/netns/"+space, *binary, "edge", "--dir", c.folder(name))
	cmd.Env = append(os.Environ(), "HEADROOM_RUN_DIR="+filepath.Join("/dev/shm", filepath.Base(c.dir), name))
	log := must(os.OpenFile(filepath.Join(c.dir, name+".log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))
	defer log.Close()
	cmd.Stderr = log
	check(cmd.Start())
	c.nodes[name] = cmd
}

// showTrouble prints the panics and data races that the nodes have logged.
func (c cluster) showTrouble() {
	for name := range c.nodes {
		if log := string(must(os.ReadFile(filepath.Join(c.dir, name+".log")))); strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic") {
			fmt.Println(log)
		}
	}
}

func (c cluster) wipe(name string) {
	for _, gone := range append(must(filepath.Glob(c.folder(name)+"/data*")), filepath.Join("/dev/shm", filepath.Base(c.dir), name)) {
		check(os.RemoveAll(gone))
	}
}

func (c cluster) signal(s syscall.Signal, names ...string) {
	for _, name := range names {
		_ = c.nodes[name].Process.Signal(s)
	}
}

func trial(f fault) string {
	c := cluster{must(os.MkdirTemp("", "lost")), map[string]*exec.Cmd{}}
	marks := filepath.Join("/dev/shm", filepath.Base(c.dir))
	defer func() {
		for _, cmd := range c.nodes {
			_, _ = cmd.Process.Kill(), cmd.Wait()
		}
		c.removeDisks()
		c.showTrouble()
		_, _ = os.RemoveAll(c.dir), os.RemoveAll(marks)
	}()
	check(os.WriteFile(c.dir+"/t.yaml", []byte(topology), 0o600))
	if said, err := exec.Command(*binary, "init", "--topology", c.dir+"/t.yaml", "--dir", c.dir+"/c").CombinedOutput(); err != nil {
		panic(string(said))
	}
	if f.ownDisks {
		c.giveDisks()
	}
	c.start("a", "lanes-edge")
	for _, name := range []string{"b", "c", "s1", "s2", "s3"} {
		c.start(name, "lanes-backup")
	}
	var credential struct{ Token string }
	check(json.Unmarshal(must(os.ReadFile(c.dir+"/c/client.json")), &credential))
	edge := must(client.New("http://127.0.0.1:7100", client.Options{Token: credential.Token, Patience: -1}))
	defer edge.Close()
	await(func() error { return reserve(edge, "first") })
	time.Sleep(2 * time.Second)

	load, stop := context.WithCancel(context.Background())
	admitted := make(chan map[string]time.Time)
	go func() { admitted <- admit(load, edge) }()
	time.Sleep(time.Second + rand.N(500*time.Millisecond))
	f.before.do(c)
	lostAt := time.Now()
	f.with.do(c) // The backups get no time to catch up. What the edge admits meanwhile adds to the count, but not to the oldest's age.
	c.signal(syscall.SIGKILL, "a")
	setLine(0)
	stop()
	missing := <-admitted
	count := len(missing)

	_ = c.nodes["a"].Wait()
	time.Sleep(3 * time.Second) // By then the dead machine's kernel has given up its connections.
	c.wipe("a")
	setLine(unix.IFF_UP)
	mendLine()
	c.start("a", "lanes-edge")
	f.after.do(c)
	await(func() error { return reserve(edge, "again") })
	for r, err := range edge.List(context.Background()) {
		if !errors.Is(err, client.ErrIncomplete) { // Every list ends so after a break.
			check(err)
			delete(missing, r.GetId())
		}
	}
	ages := []time.Duration{0}
	for _, at := range missing {
		ages = append(ages, lostAt.Sub(at))
	}
	return fmt.Sprintf("lost %d of %d admits, the oldest by %.1f ms", len(missing), count, slices.Max(ages).Seconds()*1e3)
}

func reserve(edge *client.Client, id string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := edge.Reserve(ctx, &v1.ReserveRequest{Id: id, Path: "p", Kbps: 1, Ttl: durationpb.New(10 * time.Minute)})
	return err
}

// admit returns when each admit was answered.
func admit(ctx context.Context, edge *client.Client) map[string]time.Time {
	var mu sync.Mutex
	var calls sync.WaitGroup
	answered := map[string]time.Time{}
	for n, began := 0, time.Now(); ctx.Err() == nil; n++ {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / time.Duration(*rate))))
		calls.Go(func() {
			if id := fmt.Sprint(n); reserve(edge, id) == nil {
				mu.Lock()
				defer mu.Unlock()
				answered[id] = time.Now()
			}
		})
	}
	calls.Wait()
	return answered
}

func await(try func() error) {
	for giveUp := time.Now().Add(40 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(giveUp) {
			panic(err)
		}
	}
}

// setLine takes the edge's line down or up, without the milliseconds that starting a program would take.
func setLine(flags uint16) {
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
	defer func() { check(unix.Close(fd)) }()
	request := must(unix.NewIfreq("line"))
	request.SetUint16(flags)
	check(unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, request))
}
