package trial

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// ways are the circuits that the path Guarded can take in an inventory, the best first.
var ways = []string{traffic.Working, spareLink, "protection"}

// hold is how long an alarm that has cleared keeps its circuit down.
const hold = 2 * time.Second

// night is the trial of outages. The script works out the routes by itself, and the record holds the cluster to them.
var night = Trial{Name: "night", routed: true, gateways: true, machines: true, rich: true, spare: true,
	Needs: []string{verdict.Moved, verdict.MovesBack, verdict.Stranded, verdict.EventLives}, script: func(s *stage) {
		outage := func(args ...string) func() {
			return func() { s.must(s.cluster.command(append([]string{"outage"}, args...)...)) }
		}
		// A planned outage begins by itself, through the crash of an edge and a change of every leader.
		from := s.Now() + 9*time.Second
		until := from + 30*time.Second // The alarms must be over by then, also on a slow disk.
		outage("add", ways[0], "--from", s.Time(from), "--until", s.Time(until))()
		s.until(from - 4500*time.Millisecond)
		s.kill("south-1", 0)
		s.kill(s.Leader(ways[1]), 0.5)
		s.until(from - 300*time.Millisecond)
		s.expectWay("planned start", ways[1], from)
		s.kill(s.Leader(ways[1]), 1)
		s.wait(settle)

		// Two alarms cut the detour too. It stays down until the second has cleared, flapped and had twice its hold.
		s.reroute("alarm", ways[2], func() { s.alarm("first", "firing") })
		s.alarm("second", "firing")
		s.alarm("first", "resolved")
		s.change("a longer lease", func(n *history.Network) { n.Lease += time.Millisecond })
		s.wait(3)
		s.alarm("second", "resolved")
		s.wait(0.5)
		s.alarm("second", "firing")
		s.expectWay("end of the hold", ways[1], s.Now()+2*hold)
		s.alarm("second", "resolved")

		// A second outage of the first circuit outlasts the planned one, and everybody's memory.
		outage("add", ways[0])()
		s.until(until + time.Second)
		s.kill("all", 0.2)
		s.wait(settle)
		s.reroute("outage end", ways[0], outage("end", ways[0]))
		s.wait(settle)
		until = s.Now() + 4*time.Second
		s.cutAround("west-2", func() { s.reroute("outage add", ways[1], outage("add", ways[0], "--until", s.Time(until))); s.wait(1) })
		s.expectWay("planned end", ways[0], until)
		s.until(until)
		s.wait(settle + 2)
	}}

func (s *stage) until(at time.Duration) { s.wait((at - s.Now()).Seconds()) }

// takeWay notes that every edge's path Guarded is to take a circuit.
func (s *stage) takeWay(way string) *history.Network {
	plan := s.plan
	plan.Edges = slices.Clone(plan.Edges)
	for i, e := range plan.Edges {
		plan.Edges[i].Paths = maps.Clone(e.Paths)
		plan.Edges[i].Paths[traffic.Guarded] = []string{e.Paths[traffic.Guarded][0], way}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.plan = plan
	return &plan
}

func (s *stage) reroute(label, way string, command func()) {
	s.record(history.Fault{Kind: history.Replanned, Label: label, Plan: s.takeWay(way)}, command, func() {}, func() {})
}

// expectWay records a change that the cluster is to make by itself at a time.
func (s *stage) expectWay(label, way string, at time.Duration) {
	s.NoteFault(history.Fault{Kind: history.Replanned, Label: label, Plan: s.takeWay(way), Start: at - skew, Began: at, Ending: at, Ended: at})
}

// alarm posts what Alertmanager would about the second way.
func (s *stage) alarm(name, status string) {
	body := fmt.Sprintf(`{"version":"4","status":%q,"alerts":[{"status":%[1]q,"fingerprint":%q,"labels":{"alertname":%[2]q,"headroom_outage":%q}}]}`, status, name, ways[1])
	token, unread := s.cluster.token("admin")
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, fmt.Sprint(s.cluster.access.Gateways[traffic.Gateways[0]], "/alerts?hold=", hold), strings.NewReader(body))
	if s.must(errors.Join(unread, err)); err != nil {
		return
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if s.must(err); err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		s.must(fmt.Errorf("the alarm %s, %s, got %s", name, status, response.Status))
	}
}
