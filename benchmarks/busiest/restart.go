//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/internal/core/disk"
	"headroom/internal/core/node"
)

const (
	restartEvery = 6 * time.Second

	// The crowd's nodes replay their logs beforehand, and listen between these times after the order to start.
	firstListen, lastListen = 20 * time.Millisecond, 80 * time.Millisecond
)

// timeRestarts kills and starts the whole fleet, again and again.
func (c *crowd) timeRestarts(edge measured, zero time.Time) error {
	for i := range c.restarts {
		time.Sleep(time.Until(zero.Add(time.Duration(i+1) * restartEvery)))
		if err := c.timeRestart(edge); err != nil {
			return err
		}
	}
	return edge.measure()
}

func (c *crowd) timeRestart(edge measured) error {
	if err := edge.kill(); err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == nil })
	ready, dead := make(chan time.Time, len(members)), make(chan struct{})
	sharers := 0
	for _, m := range members {
		waits := c.dealsWith(m.id, c.steward)
		if waits {
			sharers++
		}
		m.shard.post(0, func() {
			if m.die(); waits {
				m.ready = ready
			}
			dead <- struct{}{}
		})
		<-dead
	}
	time.Sleep(time.Second)
	opened := make([]*node.Node, len(members))
	var group errgroup.Group
	for i, m := range members {
		group.Go(func() (err error) { opened[i], err = m.open(disk.Own); return err })
	}
	if err := group.Wait(); err != nil {
		return err
	}

	started := time.Now()
	group.Go(func() error {
		time.Sleep(c.late)
		return edge.restart()
	})
	for i, m := range members {
		group.Go(func() error {
			time.Sleep(firstListen + rand.N(lastListen-firstListen))
			return m.listen(opened[i])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var waits []time.Duration
	var sum time.Duration
	for len(waits) < sharers {
		select {
		case at := <-ready:
			waits, sum = append(waits, at.Sub(started)), sum+at.Sub(started)
		case <-time.After(time.Minute):
			return errors.New("the fleet did not recover")
		}
	}
	fmt.Printf("ms until the steward's %d edges can admit: first %d, mean %d, last %d\n",
		sharers, slices.Min(waits).Milliseconds(), sum.Milliseconds()/int64(sharers), slices.Max(waits).Milliseconds())
	return nil
}
