//go:build generated

package main

import (
	"fmt"
	"time"

	"headroom/internal/core/unit"
)

const (
	run = 0x9e3779b97f4a7c15
	now = unit.Time(1_800_000_000 * time.Second)
)

var header = Header{Seq: 48211, Ack: 48102, Urgent: true}

func report(lines int) *Report {
	r := &Report{Group: Group{Steward: 7}, Header: header, Epoch: 1, Run: run, Pos: 1_204_331, Promise: 8_400_112}
	for i := range lines {
		r.Lines = append(r.Lines, ReportLine{Link: unit.LinkID(900 + i), Returned: 81_200_000, Used: 412_000, Urgent: i == 0, Signal: Signal{
			Requests: 12_500, Freed: 48_000, Refill: 9000, Trip: 8000, Idle: 41_000,
			Sizes:  Sizes{Samples: 64, Mean: 4100, Sample: 2500, Large: 15_000, Peak: 25_000, PeakEvery: 40, Recurs: true},
			Timing: Timing{AfterRequest: Gaps{Count: 9, ByClass: [6]uint8{0, 1, 2, 3, 1, 0}}, AfterRelease: Gaps{Count: 7, ByClass: [6]uint8{0, 0, 2, 3, 1, 0}}, Burst: 1},
		}})
	}
	return r
}

func statement(lines int) *Statement {
	s := &Statement{Group: Group{Steward: 7}, Header: header, Term: 4, Epoch: 1, Run: run, Horizon: now,
		Witness: Witness{Promise: 8_400_113, Entry: EntryID{Term: 4, Index: 2_100_400}}}
	for i := range lines {
		s.Lines = append(s.Lines, StatementLine{Link: unit.LinkID(900 + i), Granted: 81_700_000, Returned: 81_200_000,
			Advice: Advice{Low: 30_000, Keep: 80_000, High: 160_000, TooLarge: 900_000, Promised: 1_400_000, Turnover: 2_000_000, Trip: 12_000}})
	}
	return s
}

func entry() *Entry {
	e := new(Entry)
	for i := range 4 {
		c := Caller{Node: unit.NodeID(200 + i), Epoch: 1, Run: run, Pos: 1_204_331}
		e.Ops = append(e.Ops, Op{Grant: &Transfer{Caller: c, Link: 900, Total: 81_700_000}}, Op{Return: &Transfer{Caller: c, Link: 901, Total: 81_200_000}})
	}
	return e
}

func raft() *Raft {
	return &Raft{Route: Route{Steward: 7, From: 1<<24 | 12, To: 1<<24 | 13}, Type: 3, Term: 4, Entry: EntryID{Term: 4, Index: 2_100_400}, Commit: 2_100_400,
		Entries: []RaftEntry{{Term: 4, Data: make([]byte, 256)}}, Roster: 3, Fitness: 2, Sync: 1400 * time.Microsecond}
}

func ship() *Ship {
	s := &Ship{Attempt: Attempt{Run: run, N: 1}, Prev: Mark{Incarnation: run, Run: run, Pos: 1_204_331}, SentAt: unit.Mono(40 * time.Hour)}
	for range 4 {
		s.Parts = append(s.Parts, Part{End: s.Prev, Frame: Frame{Data: make([]byte, 200)}})
	}
	return s
}

// fleetPlan has 10,000 edges with 20 paths each, and 50,000 links.
func fleetPlan() *Plan {
	p := &Plan{Cluster: "5f3a9c0e7b1d", Version: 12, MaxTTL: time.Hour, Lease: time.Hour, Links: make([]Link, 50_000)}
	for i := range p.Links {
		p.Links[i] = Link{Name: fmt.Sprint("link-", i), Capacity: 10 * unit.Gbps, Steward: unit.StewardID(i / 100)}
	}
	for id := range unit.NodeID(10_000) {
		n := Node{Name: fmt.Sprint("edge-", id), Region: fmt.Sprint("region-", id/20), PeerAddr: fmt.Sprintf("edge-%d.example:7401", id),
			APIAddr: fmt.Sprintf("edge-%d.example:7400", id), Backups: []unit.NodeID{id ^ 1, id ^ 2}, Peers: []unit.NodeID{id ^ 1, id ^ 2, id ^ 3, id ^ 4}, Tracked: true}
		for k := range 20 {
			path := Path{Name: fmt.Sprint("to-", k)}
			for hop := range 4 {
				link := (int(id)*5 + k*977 + hop*12_503) % len(p.Links)
				path.Links, p.Links[link].Sharers = append(path.Links, unit.LinkID(link)), append(p.Links[link].Sharers, id)
			}
			n.Paths = append(n.Paths, path)
		}
		p.Nodes = append(p.Nodes, n)
	}
	return p
}
