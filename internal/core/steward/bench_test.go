package steward

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// widePlan has every edge share every link of one steward.
func widePlan(links, classes, edges int, generation unit.Generation) *plan.Plan {
	p := &plan.Plan{Version: 1, MaxTTL: time.Hour, Lease: 80 * time.Second, Nodes: make([]plan.Node, edges), Stewards: []plan.Steward{{Generation: generation}}}
	var all []unit.NodeID
	for id := range unit.NodeID(edges) {
		all = append(all, id)
	}
	for i := range links {
		p.Links = append(p.Links, plan.Link{Name: fmt.Sprint(i), Capacity: 100 * unit.Gbps, Sharers: all})
	}
	for i := range classes {
		p.Classes = append(p.Classes, plan.Class{Name: fmt.Sprint(i), UpTo: plan.Whole - plan.Share(i)*5*plan.Percent})
	}
	p.DeriveLimits(&plan.Plan{})
	return p
}

// reportAll checks an edge in, and has it report that it is idle on every link and limit.
func (o *office) reportAll(edge unit.NodeID) {
	var end exchange.End
	o.checkIn(edge)
	var first *wire.Statement
	for ; first == nil; first = o.statement(edge) {
		o.pass(time.Millisecond)
	}
	end.Receive(o.now.Mono, first.Header)
	r := &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Header: end.Next(o.now.Mono, true)}
	for _, link := range o.steward.committed.Links {
		r.Lines = append(r.Lines, wire.ReportLine{Link: link.ID, Urgent: true})
	}
	o.steward.Receive(edge, r)
	o.pass(5 * time.Millisecond)
	clear(o.sent)
}

func heapMiB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

// BenchmarkALargeSteward shows what a leader's memory and its rare duties cost as it grows.
func BenchmarkALargeSteward(b *testing.B) {
	for _, size := range []struct {
		links, classes, edges int
		generation            unit.Generation
	}{{4000, 8, 3, 0}, {200, 0, 100, 0}, {200, 0, 1000, 0}, {200, 0, 1000, 1}} {
		b.Run(fmt.Sprintf("%+v", size), func(b *testing.B) {
			timed := func(name string, each int, do func()) {
				start := time.Now()
				do()
				b.ReportMetric(time.Since(start).Seconds()*1000/float64(each), name+"-ms")
			}
			for b.Loop() {
				var o *office
				before := heapMiB()
				timed("found", 1, func() { o = openOffice(b, widePlan(size.links, size.classes, size.edges, size.generation)) })
				o.pass(2 * time.Second)
				timed("join", size.edges, func() {
					for edge := range unit.NodeID(size.edges) {
						o.reportAll(edge)
					}
				})
				o.pass(2 * time.Second)
				clear(o.sent)
				b.ReportMetric(heapMiB()-before, "MiB")
				timed("forget", 1, func() { o.steward.leader.loseTouch(o.steward.leader.session(0)) })
				timed("snapshot", 1, func() { o.steward.Snapshot() })
				longestStep := func(name string) {
					o.longest = 0
					o.pass(3 * time.Second)
					b.ReportMetric(o.longest.Seconds()*1000, name+"-step-ms")
				}
				next := *o.site.Plan
				next.Version, next.Links = next.Version+1, slices.Clone(next.Links)
				next.Links[0].Capacity /= 2
				next.DeriveLimits(o.site.Plan)
				o.site.Plan = &next
				longestStep("replan")
				timed("elect", 1, func() { o.steward.Lead(2) })
				longestStep("lead")
			}
		})
	}
}
