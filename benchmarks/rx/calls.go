//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/host/loopback"
	"headroom/internal/lab/local"
	"headroom/internal/lab/rxpeer"
)

const voiceKbps = 80

// voice is as large as what Kamailio sends for a call with audio.
var voice = rxpeer.Media(1, voiceKbps, voiceKbps, rxpeer.Number(avp.MediaType, 0), rxpeer.Number(avp.FlowStatus, 2),
	rxpeer.TGPP(avp.CodecData, datatype.OctetString("uplink\noffer\n"+strings.Repeat("a=rtpmap:8 PCMA/8000\n", 8))),
	rxpeer.TGPP(avp.CodecData, datatype.OctetString("downlink\nanswer\n"+strings.Repeat("a=rtpmap:8 PCMA/8000\n", 8))),
	rxpeer.TGPP(avp.MediaSubComponent, rxpeer.Group(rxpeer.Number(avp.FlowNumber, 1), rxpeer.Number(avp.FlowUsage, 0),
		rxpeer.TGPP(avp.FlowDescription, datatype.IPFilterRule("permit out 17 from 192.0.2.1 40000 to 10.0.0.1 40000")),
		rxpeer.TGPP(avp.FlowDescription, datatype.IPFilterRule("permit in 17 from 10.0.0.1 40000 to 192.0.2.1 40000")))))

var actions = slices.Repeat([]*diam.AVP{rxpeer.Number(avp.SpecificAction, 2)}, 7)

func calls(ctx context.Context) (err error) {
	text := "max_ttl: 4h\ntrust_disk: true\nlinks: [{id: inward, capacity: 400Gbps}, {id: outward, capacity: 400Gbps}]\nedges:\n"
	for e := range *edges {
		text += fmt.Sprintf("  - {id: e%d, subscribers: [%s], paths: {up: [inward], down: [outward]}}\n", e, subscribers(e))
	}
	network, err := topology.Parse("network.yaml", []byte(text))
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "headroom-rx")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cluster, err := local.Start(ctx, local.Config{Dir: dir, Topology: network, Binary: *binary})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	g, err := startGateway(ctx, "--dir", dir)
	if err != nil {
		return err
	}
	defer g.stop()
	return measureCalls(ctx, cluster, g)
}

func measureCalls(ctx context.Context, cluster *local.Cluster, g *gateway) error {
	var nodes []procfs.Proc
	for _, e := range cluster.Edges() {
		p, err := procfs.NewProc(cluster.PID(e.ID))
		if err != nil {
			return err
		}
		nodes = append(nodes, p)
	}
	gatewayBefore, _ := used(g.process)
	edgesBefore, _ := used(nodes...)
	n := max(1, int(duration.Seconds()*float64(*rate)))
	waits, err := offer(ctx, g, n)
	if err != nil {
		return err
	}
	gatewayAfter, memory := used(g.process)
	edgesAfter, _ := used(nodes...)
	if err := checkBooks(ctx, cluster, n); err != nil {
		return err
	}
	slices.Sort(waits)
	fmt.Printf("RESULT %d calls at %d a second on one connection, each admitted and released once in both directions\n", n, *rate)
	fmt.Printf("RESULT an AAR took %.1f ms at p50, %.1f at p99 and %.1f at most, from when it was due\n", 1e3*waits[n/2].Seconds(), 1e3*waits[n*99/100].Seconds(), 1e3*waits[n-1].Seconds())
	fmt.Printf("RESULT a call took %d µs of the gateway's processor time and %d µs of the edges'; the gateway had %d MiB\n",
		(gatewayAfter-gatewayBefore).Microseconds()/int64(n), (edgesAfter-edgesBefore).Microseconds()/int64(n), memory)
	return nil
}

// offer begins each call when it is due, whatever has become of the earlier ones.
func offer(ctx context.Context, g *gateway, n int) (waits []time.Duration, err error) {
	waits = make([]time.Duration, n)
	running, going := errgroup.WithContext(ctx)
	began := time.Now()
	for i := 0; i < n && going.Err() == nil; i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		running.Go(func() error {
			id, subscriber := sessionID(i), strings.Replace(subscribers(i%*edges), "0/24", fmt.Sprint(i / *edges % 256), 1)
			if err := g.expect(diam.Success, proxy.AAR(id, append([]*diam.AVP{voice, rxpeer.Subscriber(subscriber)}, actions...)...)); err != nil {
				return err
			}
			waits[i] = time.Since(due)
			time.Sleep(*hold)
			return g.expect(diam.Success, proxy.STR(id))
		})
	}
	return waits, errors.Join(running.Wait(), ctx.Err())
}

// checkBooks holds the edges' events against the answers.
func checkBooks(ctx context.Context, cluster *local.Cluster, n int) error {
	histories := map[string]string{}
	for _, e := range cluster.Edges() {
		if err := readHistories(ctx, e, histories); err != nil {
			return err
		}
	}
	for i := range n {
		for _, path := range []string{"up", "down"} {
			id := "rx/" + sessionID(i) + "/" + path
			if want := fmt.Sprintf("KIND_ADMITTED e%d %s %d;KIND_RELEASED e%[1]d %[2]s %[3]d;", i%*edges, path, voiceKbps); histories[id] != want {
				return fmt.Errorf("the events of %s are %q, and not %q", id, histories[id], want)
			}
		}
	}
	if len(histories) != 2*n {
		return fmt.Errorf("%d calls made %d reservations", n, len(histories))
	}
	return nil
}

func readHistories(ctx context.Context, e loopback.Edge, histories map[string]string) error {
	edge, err := client.New(e.API, client.Options{})
	if err != nil {
		return err
	}
	defer edge.Close()
	for request := (&v1.ListEventsRequest{PageSize: 1000}); ; {
		page, err := edge.Admission.ListEvents(ctx, request)
		if len(page.GetEvents()) == 0 {
			return err
		}
		for _, event := range page.Events {
			r := event.Reservation
			histories[r.Id] += fmt.Sprintf("%v %s %s %d;", event.Kind, e.ID, r.Path, r.Kbps)
		}
		request.After = page.Next
	}
}
