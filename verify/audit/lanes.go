package main

import (
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// lanes are the free shares of this process's cores. A trial keeps to its own, since a load or a judge
// that collects its garbage takes every core that it may, and would be charged to the other trials' edges.
type lanes chan []string

// newLanes parts the cores into so many, of at least one core each.
func newLanes(count int) (lanes, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	count = min(max(count, 1), len(cores))
	free := make(lanes, count)
	for i := range count {
		free <- cores[i*len(cores)/count : (i+1)*len(cores)/count]
	}
	return free, nil
}

// take waits for so many lanes, or all that there are, and lists their cores for taskset. Only one goroutine may call it.
func (l lanes) take(count int) (cores string, giveBack func()) {
	var taken [][]string
	var lists []string
	for range min(count, cap(l)) {
		lane := <-l
		taken, lists = append(taken, lane), append(lists, lane...)
	}
	return strings.Join(lists, ","), func() {
		for _, lane := range taken {
			l <- lane
		}
	}
}
