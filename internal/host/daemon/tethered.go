package daemon

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/peer"
	"headroom/internal/host/tether"
)

// A tethered edge looks whether it can admit, until it can. It looks less often as time passes,
// since a slow start means a machine with hundreds of edges and no time to spare.
const (
	firstPoll   = 10 * time.Millisecond
	longestPoll = 500 * time.Millisecond
)

// readOrders closes its result when the input ends.
func readOrders(in io.Reader) <-chan tether.Order {
	orders := make(chan tether.Order)
	go func() {
		defer close(orders)
		for decoder := json.NewDecoder(in); ; {
			var o tether.Order
			if decoder.Decode(&o) != nil {
				return
			}
			orders <- o
		}
	}()
	return orders
}

// obey puts an order in force. The caller holds d.mu.
func (d *driver) obey(o tether.Order) {
	d.transport.Block(o.Blocked)
	if d.delay != nil && d.delay.by != o.Delay {
		close(d.delay.queue)
		d.delay = nil
	}
	if d.delay == nil && o.Delay > 0 {
		d.delay = newDelayLine(o.Delay, d.transport)
	}
}

// serveTether takes orders and reports until either the context or the orders end.
func (d *driver) serveTether(ctx context.Context, order tether.Order, orders <-chan tether.Order, out io.Writer) {
	encoder := json.NewEncoder(out)
	var report, sent tether.Report
	for started := time.Now(); ; {
		var poll <-chan time.Time
		if !report.Ready {
			d.with(func(n *node.Node) { report.Ready, report.Waiting = hasStarted(n) })
			poll = time.After(min(firstPoll+time.Since(started)/8, longestPoll))
		}
		p := d.Plan()
		report.Serial, report.Version, report.Plan = order.Serial, p.Version, nil
		if order.WantPlan {
			report.Plan = p
		}
		if report != sent {
			sent = report
			_ = encoder.Encode(report) // if the parent is gone, the orders end too
		}
		select {
		case next, ok := <-orders:
			if !ok {
				return
			}
			order = next
			d.with(func(*node.Node) { d.obey(order) })
		case <-d.newPlan:
		case <-poll:
		case <-ctx.Done():
			return
		}
	}
}

// delayLine holds messages back, in order, as a slow network would.
type delayLine struct {
	by    time.Duration
	queue chan delayed
}

type delayed struct {
	to      unit.NodeID
	message wire.Message
	due     time.Time
}

func newDelayLine(by time.Duration, t *peer.Transport) *delayLine {
	line := &delayLine{by: by, queue: make(chan delayed, 1<<14)}
	go func() {
		for m := range line.queue {
			time.Sleep(time.Until(m.due))
			t.Send(m.to, m.message)
		}
	}()
	return line
}

// add drops the message if the line is full.
func (l *delayLine) add(to unit.NodeID, m wire.Message) {
	select {
	case l.queue <- delayed{to, wire.Kept(m), time.Now().Add(l.by)}:
	default:
	}
}
