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
	Needs: []string{verdict.Moved, verdict.MovesBack, verdict.Stranded, verdict.EventLives, verdict.KeptAhead}, script: func(s *stage) {
		// A planned outage begins by itself, through the crash of an edge and a change of every leader.
		from := s.Now() + 9*time.Second
		until := from + 30*time.Second // The alarms must be over by then, also on a slow disk.
		s.outage("add", ways[0], "--from", s.Time(from), "--until", s.Time(until))()
		announced := s.Now()
		s.until(from - 4500*time.Millisecond)
		s.kill("south-1", 0)
		s.kill(s.Leader(ways[1]), 0.5)
		s.until(from - 300*time.Millisecond)
		s.expectWay("planned start", ways[1], announced, from)
		s.kill(s.Leader(ways[1]), 1)
		s.wait(settle)

		// Two alarms cut the detour too, beside a dead edge. It stays down until the second has cleared, flapped and had twice its hold.
		s.killAround("south-2", func() { s.reroute("alarm", ways[2], func() { s.alarm("first", "firing") }); s.wait(0.5) })
		s.alarm("second", "firing")
		s.alarm("first", "resolved")
		s.change("a longer lease", func(n *history.Network) { n.Lease += time.Millisecond })
		s.wait(3)
		cleared := s.Now()
		s.alarm("second", "resolved")
		s.wait(0.5)
		s.alarm("second", "firing")
		s.inTime("the flap", cleared+hold)
		cleared = s.Now()
		taken := s.alarm("second", "resolved")
		s.expectWayBetween("end of the hold", ways[1], 0, cleared+2*hold, taken+2*hold)

		// A second outage of the first circuit outlasts the planned one, and everybody's memory.
		s.outage("add", ways[0])()
		s.inTime("the second outage", until)
		s.until(until + time.Second)
		s.kill("all", 0.2)
		s.wait(settle)
		s.reroute("outage end", ways[0], s.outage("end", ways[0]))
		s.wait(settle)
		announced, until = s.Now(), s.Now()+4*time.Second
		s.cutAround("west-2", func() {
			s.reroute("outage add", ways[1], s.outage("add", ways[0], "--until", s.Time(until)))
			s.wait(1)
		})
		s.expectWay("planned end", ways[0], announced, until)
		s.until(until)
		s.wait(settle + 2)
	}}

func (s *stage) outage(args ...string) func() {
	return func() { s.must(s.cluster.command(append([]string{"outage"}, args...)...)) }
}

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

// expectWay records a change that the cluster is to make by itself at a time, and has known of since another.
func (s *stage) expectWay(label, way string, announced, at time.Duration) {
	s.expectWayBetween(label, way, announced, at, at)
}

func (s *stage) expectWayBetween(label, way string, announced, first, last time.Duration) {
	s.NoteFault(history.Fault{Kind: history.Replanned, Label: label, Plan: s.takeWay(way), Link: way, Announced: announced,
		Start: first - skew, Began: last, Ending: last, Ended: last})
}

// inTime fails the trial if a step has come too late for the routes that the script expects.
func (s *stage) inTime(step string, by time.Duration) {
	if late := s.Now() - by; late > 0 {
		s.must(fmt.Errorf("%s came %v too late for the script", step, late))
	}
}

// alarm posts what Alertmanager would about the second way, and like it sends that again after a server's error.
// It returns when the last attempt began.
func (s *stage) alarm(name, status string) (sent time.Duration) {
	const patience, pause = 10 * time.Second, 0.1
	body := fmt.Sprintf(`{"version":"4","status":%q,"alerts":[{"status":%[1]q,"fingerprint":%q,"labels":{"alertname":%[2]q,"headroom_outage":%q}}]}`, status, name, ways[1])
	for first := s.Now(); ; s.wait(pause) {
		sent = s.Now()
		code, err := s.postAlerts(body)
		if err == nil && code >= http.StatusInternalServerError && sent-first < patience {
			continue
		}
		if s.must(err); code >= http.StatusMultipleChoices {
			s.must(fmt.Errorf("the alarm %s, %s, got the status %d", name, status, code))
		}
		return sent
	}
}

func (s *stage) postAlerts(body string) (status int, _ error) {
	token, unread := s.cluster.token("admin")
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, fmt.Sprint(s.cluster.access.Gateways[traffic.Gateways[0]], "/alerts?hold=", hold), strings.NewReader(body))
	if err = errors.Join(unread, err); err != nil {
		return 0, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
