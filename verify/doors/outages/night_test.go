package outages

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// night is a cluster with callers, and the record that they and the operator keep.
type night struct {
	cluster
	clients map[string]*client.Client

	dead string // This edge is down at present.

	mutex sync.Mutex
	record
}

// call keeps asking an edge for short and long reservations, and releases some of the long ones.
func (n *night) call(ctx context.Context, edge, shift string, random *rand.Rand) {
	var long []string
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(10 * time.Millisecond)
		r := &v1.ReserveRequest{
			Id: fmt.Sprint(edge, "-", shift, "-", i), Path: "vod", Class: "tv", Kbps: 4000 + random.Uint32N(8000), Ttl: durationpb.New(time.Second), Wait: durationpb.New(100 * time.Millisecond),
		}
		if random.IntN(3) == 0 {
			r.Class, r.Kbps = "call", 500
		}
		if random.IntN(2) == 0 {
			r.Ttl = durationpb.New(10 * time.Minute)
		}
		answer, err := n.clients[edge].Admission.Reserve(n.t.Context(), r)
		if admitted := answer.GetAdmitted(); admitted != nil {
			n.mutex.Lock()
			n.admitted = append(n.admitted, admitted)
			n.mutex.Unlock()
			if r.Ttl.AsDuration() > time.Second {
				long = append(long, r.Id)
			}
		}
		if err == nil && len(long) > 0 && i%40 == 0 {
			_, err = n.clients[edge].Admission.Release(n.t.Context(), &v1.ReleaseRequest{Id: long[0]})
			long = long[1:]
		}
		if err != nil {
			n.t.Error(err)
			return
		}
	}
}

// step has something change the routes, no earlier than some time, and waits until every edge has moved or stranded all that it has.
func (n *night) step(from time.Time, east, west []string, change func()) {
	n.t.Helper()
	change()
	routes := routesBy(east, west)
	rig.Eventually(n.t, func() error {
		return cmp.Or(n.readEvents(), n.misplaced(routes, n.dead))
	})
	n.eras[len(n.eras)-1].until = time.Now()
	n.eras = append(n.eras, era{span{from, from.Add(time.Hour)}, routes})
}

func (n *night) readEvents() error {
	for _, edge := range edges {
		for caughtUp := edge == n.dead; !caughtUp; {
			page, err := n.clients[edge].Admission.ListEvents(n.t.Context(), &v1.ListEventsRequest{After: n.cursors[edge], PageSize: 1000})
			if err != nil {
				return err
			}
			n.cursors[edge], caughtUp = page.Next, page.CaughtUp
			for _, e := range page.Events {
				n.hear(edge, e)
			}
		}
	}
	return nil
}

// awaitLoad waits until the east's live reservations are more than some link could take.
func (n *night) awaitLoad(kbps uint32) {
	n.t.Helper()
	rig.Eventually(n.t, func() error {
		rig.Check(n.t, n.readEvents())
		var sum uint32
		for _, s := range n.live {
			if s.edge != "w1" && s.until.After(time.Now().Add(time.Minute)) {
				sum += s.Kbps
			}
		}
		return rig.Unless(sum > kbps, "the east has only %d kbps", sum)
	})
}

func (n *night) arbiter() (leader string) {
	rig.Eventually(n.t, func() error {
		status, err := n.clients["e1"].Status.GetCluster(n.t.Context(), &v1.GetClusterRequest{Fresh: true})
		if err != nil {
			return err
		}
		leader = status.Stewards[0].Leader
		return rig.Unless(leader != "", "nobody orders changes")
	})
	return leader
}

func TestANightOfOutages(t *testing.T) {
	t.Parallel()
	direct, round, last := []string{"EAST/east"}, []string{"WEST/west", "CROSS/east"}, []string{"LAST/east"}
	usual, spare := []string{"WEST/west", "A3/w1"}, []string{"WEST/west", "B3/w1"}
	n := &night{cluster: start(t), clients: map[string]*client.Client{}, record: newRecord(routesBy(direct, usual))}
	alarms := n.startAlertmanager(3 * time.Second)
	for _, edge := range edges {
		n.clients[edge] = n.Client(edge)
	}

	// A maintenance is planned, and the node that was to begin it dies.
	maintenance := time.Now().Add(10 * time.Second)
	n.Headroom("outage", "add", "river", "--from", maintenance.Format(time.RFC3339Nano), "--until", "1h")
	for _, edge := range edges {
		n.prints("river", "status", "--api", n.API(edge))
	}
	calling, hangUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer hangUp()
	for i, edge := range []string{"e1", "w1"} {
		callers.Go(func() { n.call(calling, edge, "all", rand.New(rand.NewPCG(1, uint64(i)))) })
	}
	callingE2, hangUpE2 := context.WithCancel(calling)
	defer hangUpE2()
	e2Done := make(chan struct{})
	callers.Go(func() {
		defer close(e2Done)
		n.call(callingE2, "e2", "early", rand.New(rand.NewPCG(1, 2)))
	})
	n.awaitLoad(400_000)
	dead := n.arbiter()
	n.Do(workload.Kill, dead)
	n.step(maintenance, round, usual, func() { n.await("river", 1, (*v1.Outage).GetInForce) })
	n.Do(workload.Restart, dead)

	// The way round is cut too, beside a dead edge.
	hangUpE2()
	<-e2Done
	rig.Check(n.t, n.readEvents())
	n.dead = "e2"
	n.Do(workload.Kill, n.dead)
	n.step(time.Now(), last, usual, func() { n.Headroom("link-down", "CROSS/east", "CROSS/west") })
	n.Do(workload.Restart, n.dead)
	n.dead = ""
	n.step(time.Now(), last, usual, func() {})
	callers.Go(func() { n.call(calling, "e2", "later", rand.New(rand.NewPCG(2, 0))) })

	// An alarm about another circuit flaps.
	n.step(time.Now(), last, spare, func() {
		alarms.set("AdjacencyDown", "A3", true)
		for range 3 {
			alarms.set("LossOfLight", "A3", true)
			n.await("A3", 2, firing)
			alarms.set("LossOfLight", "A3", false)
			n.await("A3", 1, firing)
		}
	})

	// The last resort is widened, and the repairs come in another order than the faults.
	n.widened = time.Now()
	n.step(n.widened, last, spare, func() {
		n.Headroom("apply", "--yes", rig.WriteFile(t, "wider.yaml", strings.Replace(inventory, "300Mbps", "500Mbps", 1)))
	})
	n.step(time.Now(), direct, spare, func() { n.Headroom("outage", "end", "river") })
	n.step(time.Now(), direct, usual, func() {
		alarms.set("AdjacencyDown", "A3", false)
		n.await("A3", 0, (*v1.Outage).GetInForce)
	})
	n.step(time.Now(), direct, usual, func() { n.Headroom("outage", "end", "CROSS") })
	hangUp()
	callers.Wait()

	rig.Check(n.t, n.readEvents())
	n.prints("(the schedule)  change outage duct:river: it has begun", "history")
	n.judge(t)
}
