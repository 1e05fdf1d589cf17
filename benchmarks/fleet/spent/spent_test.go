//go:build linux

package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"headroom/internal/lab/judge"
)

func TestASampleCountsAsItsInnermostTellingFrame(t *testing.T) {
	all, err := readSymbols(strings.NewReader("300 T ext4_sync_file\n100 T schedule\n200 t net_rx_action\t[module]\n400 T do_syscall_64\n"))
	if err != nil {
		t.Fatal(err)
	}
	const kernel = 1<<64 - 128
	for _, c := range []struct {
		stack []uint64
		want  activity
	}{
		{nil, computing},
		{[]uint64{kernel, 0x110, 0x410}, switching},
		{[]uint64{kernel, 0x110, 0x300, 0x410}, disk},
		{[]uint64{kernel, 0x2ff, 0x310, 0x410}, network},
	} {
		if got := all.activityOf(c.stack); got != c.want {
			t.Errorf("%x counts as %s, want %s", c.stack, got, c.want)
		}
	}
}

func TestTheTableSetsTheLastTenthApart(t *testing.T) {
	run, floor := judge.Result{Duration: 10}, judge.Result{}
	var machines []machine
	for i := range 20 {
		name := fmt.Sprint("edge-", i)
		m := machine{Nodes: []string{name}, Cores: 1, Trace: counters{Elapsed: 10 * time.Second, Flushes: 3000}}
		e := judge.Edge{Name: name, Latency: judge.Latency{Count: 1000, P50: 1, P99: 4}}
		switch i {
		case 3:
			m.Trace.Stolen, e.Latency.P99 = 4*time.Second, 40
		case 7:
			e.Latency.Count, e.Latency.P99 = 3000, 8
		}
		machines, run.PerEdge = append(machines, m), append(run.PerEdge, e)
		floor.PerEdge = append(floor.PerEdge, judge.Edge{Name: name, Latency: judge.Latency{Count: 1000, P50: 0.5, P99: 2}})
	}
	machines = append(machines, machine{Nodes: []string{"steward"}, Cores: 4, Trace: counters{Elapsed: 10 * time.Second, Stolen: 2 * time.Second}})
	var out strings.Builder
	if err := table(&out, &run, &floor, machines); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"| The one over the other | 2.00 | 4.00 | 20.0 |",
		"| Flushes of the disks | 3.00 | 3.00 | 3.00 |",
		"| The host has taken the core | 0.00 | 20.0 | 5.00 |",
		"| Its host took 1% of its core or more | 0 | 1 | 1 |",
		"| It had twice the median edge's requests | 0 | 1 | 1 |",
		"| None of those | 18 | 0 | 0 |",
	} {
		if !strings.Contains(out.String(), row) {
			t.Errorf("no row %s in\n%s", row, &out)
		}
	}
}
