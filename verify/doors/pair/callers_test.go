package pair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/rxpeer"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// way makes one attempt to reserve an id.
type way func(ctx context.Context, id string) error

func once(c *client.Client) way {
	return func(ctx context.Context, id string) error {
		answer, err := c.Admission.Reserve(ctx, request(id))
		return rig.Unless(answer.GetAdmitted() != nil, "%v, %v", answer, err)
	}
}

// streamed opens another stream only after a failure.
func streamed(c *client.Client) way {
	var s *client.Stream
	return func(ctx context.Context, id string) (err error) {
		if s == nil {
			if s, err = c.Stream(ctx); err != nil {
				return err
			}
		}
		outcome := make(chan error, 1)
		if err = s.Submit(&v1.Operation{Call: &v1.Operation_Reserve{Reserve: request(id)}}, func(r *v1.Result, err error) {
			outcome <- rig.Unless(r.GetAdmitted() != nil, "%v, %v", r, err)
		}); err == nil {
			err = <-outcome
		}
		if err != nil {
			s = nil
		}
		return err
	}
}

func inJSON(url string) way {
	return func(ctx context.Context, id string) error { return reserveInJSON(ctx, url, id) }
}

const overRx = "rx"

func (n *network) startRx() (*rig.Gateway, *rxpeer.Peer) {
	t, rx := n.t, rig.FreeAddress(n.t)
	gateway := n.StartGateway("--rx", rx, "--rx-host", "gateway.example.net", "--rx-peer", "pcscf.example.net=127.0.0.0/8")
	n.gateway = gateway.URL
	conn, err := net.Dial("tcp", rx)
	rig.Check(t, err)
	peer := rxpeer.New(conn, "pcscf.example.net")
	t.Cleanup(peer.Close)
	_, err = peer.Ask(peer.CER(rxpeer.Rx))
	rig.Check(t, err)
	return gateway, peer
}

func (n *network) ways() map[string]way {
	t := n.t
	gateway, peer := n.startRx()
	fleet, err := client.NewFleet(t.Context(), []string{n.API("e1")}, client.FleetOptions{})
	rig.Check(t, err)
	t.Cleanup(func() { rig.Check(t, fleet.Close()) })
	ofFleet, err := fleet.Edge(own)
	rig.Check(t, err)
	viaGateway := rig.Connect(t, gateway.URL, client.Options{Edge: own})
	return map[string]way{
		"client":         once(n.Client(own)),
		"stream":         streamed(n.Client(own)),
		"fleet":          once(ofFleet),
		"gateway-grpc":   once(viaGateway),
		"gateway-stream": streamed(viaGateway),
		"gateway-json":   inJSON(gateway.URL),
		"gate": func(ctx context.Context, id string) error {
			_, err := get(ctx, gateway.URL+"/gate?path=p&kbps=1&ttl=1h&id="+id)
			return err
		},
		overRx: func(_ context.Context, id string) error {
			a, err := peer.Ask(peer.AAR(id, rxpeer.Subscriber(subscriber), rxpeer.Media(1, 1, 1)))
			if err != nil {
				return err
			}
			return rig.Unless(a.Code() == diam.Success, "%d %s", a.Code(), a.Why())
		},
	}
}

// traffic keeps reserving in each of some ways.
type traffic struct {
	t    *testing.T
	stop func()

	mu       sync.Mutex
	admitted map[string][]string // By way.
	refused  map[string]error    // The first refusal of each way.
}

func (n *network) startTraffic(ways map[string]way) *traffic {
	var callers sync.WaitGroup
	running, cancel := context.WithCancel(n.t.Context())
	tr := &traffic{t: n.t, admitted: map[string][]string{}, refused: map[string]error{}, stop: func() { cancel(); callers.Wait() }}
	n.t.Cleanup(tr.stop)
	for name, reserve := range ways {
		rig.Eventually(n.t, func() error { return reserve(n.t.Context(), name) })
		tr.note(name, name, nil)
		callers.Go(func() {
			for i := 0; running.Err() == nil; i++ {
				id := fmt.Sprint(name, i)
				tr.note(name, id, reserve(n.t.Context(), id))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	tr.flows()
	return tr
}

func (tr *traffic) note(way, id string, err error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	switch {
	case err != nil:
		tr.refused[way] = cmp.Or(tr.refused[way], fmt.Errorf("%s at %s: %w", id, time.Now().Format(time.StampMilli), err))
	case way == overRx:
		tr.admitted[way] = append(tr.admitted[way], "rx/pcscf.example.net/"+id+"/down")
	default:
		tr.admitted[way] = append(tr.admitted[way], id)
	}
}

func (tr *traffic) metNoRefusal() {
	tr.t.Helper()
	tr.mu.Lock()
	defer tr.mu.Unlock()
	rig.Check(tr.t, errors.Join(slices.Collect(maps.Values(tr.refused))...))
}

// flows waits until every way has had some more admits.
func (tr *traffic) flows() {
	tr.t.Helper()
	wanted := map[string]int{}
	rig.Eventually(tr.t, func() (err error) {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		for way, ids := range tr.admitted {
			if wanted[way] == 0 {
				wanted[way] = len(ids) + 10
			}
			err = errors.Join(err, rig.Unless(len(ids) >= wanted[way], "%s gets no admits: %v", way, tr.refused[way]))
		}
		return err
	})
}

// check stops the traffic, and looks for each of its admits in the edge's listing and in an export of its events.
func (n *network) check(tr *traffic) {
	n.t.Helper()
	tr.stop()
	live := map[string]bool{}
	for r, err := range n.Client(own).List(n.t.Context()) {
		rig.Check(n.t, err)
		live[r.Id] = true
	}
	events := n.Headroom("export", "--to", "-", "--once", "--state", filepath.Join(n.t.TempDir(), "state"))
	for _, ids := range tr.admitted {
		for _, id := range ids {
			rig.Check(n.t, rig.Unless(live[id] && strings.Contains(events, `"`+id+`"`), "%s was admitted, but is live: %v, or has no event", id, live[id]))
		}
	}
	for line := range strings.Lines(events) {
		rig.Check(n.t, rig.Unless(!strings.Contains(line, "a gap"), "the export says: %s", line))
	}
}

func TestRestartingOneHalfAtATimeRefusesNoCaller(t *testing.T) {
	n := start(t, topology)
	tr := n.startTraffic(n.ways())
	leader := n.paired()
	for _, half := range []string{other[leader], leader, other[leader]} {
		n.restart(half)
		tr.flows()
	}
	n.check(tr)
	tr.metNoRefusal()
}

func TestEveryCallerLeavesALeaderThatDiesInSilence(t *testing.T) {
	n := start(t, topology)
	tr, edge := n.startTraffic(n.ways()), n.eitherHalf()
	session, err := edge.StartSession(t.Context(), request("session"))
	rig.Check(t, err)
	watched := make(chan error)
	go func() { watched <- awaitRelease(t.Context(), edge, "session") }()
	for round := range 2 {
		leader := n.paired()
		n.Do(workload.Pause, leader)
		tr.flows()
		if round == 1 {
			rig.Check(t, errors.Join(session.Release(t.Context()), <-watched))
		}
		n.Do(workload.Resume, leader)
	}
	n.paired()
	n.check(tr)
}

func TestRxAbortsACallThatIsStrandedAfterATakeover(t *testing.T) {
	n := start(t, topology)
	n.reserve("first")
	_, peer := n.startRx()
	rig.Eventually(t, func() error {
		a, err := peer.Ask(peer.AAR("call", rxpeer.Subscriber(subscriber), rxpeer.Media(1, 1, 1)))
		if err != nil {
			return err
		}
		return rig.Unless(a.Code() == diam.Success, "%d %s", a.Code(), a.Why())
	})
	leader := n.paired()
	n.Do(workload.Pause, leader)
	defer n.Do(workload.Resume, leader)
	n.leads(other[leader])
	n.Headroom("link-down", "l")
	for hung := time.After(rig.Hung); ; {
		select {
		case request := <-peer.Requests:
			rig.Check(t, rig.Unless(request != nil, "the gateway has hung up"))
			rig.Check(t, peer.Reply(request, diam.Success))
			if request.Header.CommandCode == diam.AbortSession {
				return
			}
		case <-hung:
			t.Fatal("the call was not aborted")
		}
	}
}

// awaitRelease fails if the events up to that of a release skip or repeat any.
func awaitRelease(ctx context.Context, edge *client.Client, id string) error {
	var last uint64
	for page, err := range edge.WatchEvents(ctx, "") {
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			if last != 0 && e.Sequence != last+1 {
				return fmt.Errorf("event %d follows event %d", e.Sequence, last)
			}
			if last = e.Sequence; e.Kind == v1.Kind_KIND_RELEASED && e.Reservation.Id == id {
				return nil
			}
		}
	}
	return errors.New("the watch has ended")
}

// startHAProxy runs the example's configuration in front of two halves, and returns its URL.
func startHAProxy(t *testing.T, ownURL, standbyURL string) string {
	haproxy, front := rig.Installed(t, "haproxy"), rig.FreeAddress(t)
	example, err := os.ReadFile("../../../examples/haproxy-pair.cfg")
	rig.Check(t, err)
	address := func(url string) string { return strings.TrimPrefix(url, "http://") }
	config := strings.NewReplacer("127.0.0.1:7001", front, "127.0.0.1:7002", rig.FreeAddress(t), "127.0.0.1:7101", address(ownURL), "127.0.0.1:7201", address(standbyURL)).Replace(string(example))
	rig.Start(t, haproxy, "-db", "-f", rig.WriteFile(t, "haproxy.cfg", config)).AwaitListening(front)
	return "http://" + front
}

func TestHAProxyFollowsTheLeaderByItsHealth(t *testing.T) {
	n := start(t, topology)
	tr := n.startTraffic(map[string]way{"haproxy": inJSON(startHAProxy(t, n.url(own), n.url(standby)))})
	for range 2 {
		leader := n.paired()
		if text, err := get(t.Context(), n.url(other[leader])+"/healthz"); err == nil || text != "standing by: "+leader+" leads\n" {
			t.Errorf("the health of the half that stands by is %q", text)
		}
		n.restart(leader)
		tr.flows()
	}
	tr.metNoRefusal()
	leader := n.paired()
	n.Do(workload.Cut, leader) // HAProxy still reaches it, so it must say that it cannot answer.
	tr.flows()
	rig.Eventually(t, func() error {
		_, err := get(t.Context(), n.url(leader)+"/healthz")
		return rig.Unless(err != nil, "a leader that has been replaced says that it is healthy")
	})
	n.Do(workload.Heal, leader)
	n.paired()
	n.check(tr)
}
