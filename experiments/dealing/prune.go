package main

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// prune takes the links that always have ample room off every path. They have no false rejects, and
// playing them takes most of a run's time. Their messages are then not counted.
func prune(w *workload.Workload, rows []request, ends []end) {
	t := w.Topology
	used, peak, sharers := make([]unit.Kbps, len(t.Links)), make([]unit.Kbps, len(t.Links)), make([]map[int]bool, len(t.Links))
	charge := func(q *request, rate unit.Kbps) {
		for _, l := range t.Edges[q.Edge].Paths[q.Path].Links {
			used[l] += rate
			peak[l] = max(peak[l], used[l])
		}
	}
	next := 0
	for _, end := range ends {
		for ; next < len(rows) && rows[next].At <= end.at; next++ {
			charge(&rows[next], rows[next].Rate)
		}
		if end.row >= 0 {
			charge(&rows[end.row], -rows[end.row].Rate)
		}
	}
	for e, edge := range t.Edges {
		for _, p := range edge.Paths {
			for _, l := range p.Links {
				if sharers[l] == nil {
					sharers[l] = map[int]bool{}
				}
				sharers[l][e] = true
			}
		}
	}
	const ample = 25 // of the largest requests, for each sharer
	for _, edge := range t.Edges {
		for i := range edge.Paths {
			edge.Paths[i].Links = slices.DeleteFunc(slices.Clone(edge.Paths[i].Links), func(l unit.LinkID) bool {
				free := t.Links[l].Capacity - peak[l]
				return free > t.Links[l].Capacity/20 && free > ample*w.Largest*unit.Kbps(len(sharers[l]))
			})
		}
	}
}
