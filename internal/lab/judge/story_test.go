package judge

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

// The paths of the test network. The first two share the link "core".
const (
	fromA record.PathID = iota
	fromB
	thinFromB
)

const (
	core unit.LinkID = iota
	upA
	thinLink
)

// story builds a record by hand. It starts as a run that passes.
type story struct{ record.Record }

func newStory() *story {
	s := &story{}
	s.Duration = 20 * sec
	s.Network = record.Network{
		MaxTTL: time.Hour, Lease: time.Minute,
		Links: []record.Link{{Name: "core", Capacity: 1000}, {Name: "up-a", Capacity: 2000}, {Name: "thin", Capacity: 100, Thin: true}},
		Edges: []record.Edge{{Name: "a"}, {Name: "b", FirstPath: fromB}},
		Paths: []record.Path{
			{Edge: 0, Name: "tv", Links: []unit.LinkID{upA, core}},
			{Edge: 1, Name: "tv", Links: []unit.LinkID{core}},
			{Edge: 1, Name: "call", Links: []unit.LinkID{thinLink}},
		},
	}
	s.Parts = []record.Part{{}}
	s.release(s.admit(0, fromA, 600), 100*ms)
	s.release(s.admit(200*ms, fromB, 600), 300*ms)
	return s
}

func (s *story) at(i int) *record.Request { return &s.Requests[i] }

// ask sends a request that is answered a millisecond later.
func (s *story) ask(due time.Duration, p record.PathID, rate unit.Kbps, reply record.Reply) int {
	r := record.NewRequest(due, p, rate, time.Minute, record.Never)
	r.Send(due)
	r.Answer(due+ms, reply)
	s.Requests = append(s.Requests, r)
	return len(s.Requests) - 1
}

func (s *story) admit(due time.Duration, p record.PathID, rate unit.Kbps) int {
	return s.ask(due, p, rate, record.Reply{Outcome: call.OK, Expires: due + time.Minute})
}

func (s *story) reject(due time.Duration, p record.PathID, rate unit.Kbps) int {
	links := s.Network.Paths[p].Links
	return s.ask(due, p, rate, record.Reply{Outcome: call.Rejected, Reason: call.QuotaOnItsWay, Link: links[len(links)-1]})
}

func (s *story) expire(i int, at time.Duration) int {
	s.at(i).TTL, s.at(i).Expires = at-s.at(i).Due, at
	return i
}

func (s *story) release(i int, at time.Duration) int {
	r := s.at(i)
	r.Hold, r.ReleaseSent, r.ReleaseAcked = at-max(r.Due, 0), at, at+ms
	return i
}

func (s *story) read(i int, at time.Duration, outcome call.Outcome) *record.Read {
	s.Reads = append(s.Reads, record.Read{Sent: at, Answered: at + ms, Request: uint32(i), Outcome: outcome})
	return &s.Reads[len(s.Reads)-1]
}

func (s *story) event(at time.Duration, action record.Action, edges ...unit.NodeID) {
	s.Events = append(s.Events, record.Event{At: at, Action: action, Edges: edges})
}

// wipeA takes edge a's disk at 10 s.
func (s *story) wipeA() {
	s.event(10*sec, record.Kill, 0)
	s.event(11*sec, record.Wipe, 0)
	s.event(12*sec, record.Restart, 0)
}

// addEdges adds edges that have no paths.
func (s *story) addEdges(n int) {
	for range n {
		s.Network.Edges = append(s.Network.Edges, record.Edge{FirstPath: thinFromB + 1})
	}
}

// split gives each edge a clock of its own.
func (s *story) split(clockError time.Duration) {
	s.Parts = []record.Part{{Edges: []unit.NodeID{0}, ClockError: clockError}, {Edges: []unit.NodeID{1}, ClockError: clockError}}
}

func (s *story) judge() *Result { return Judge(&s.Record) }
