package edge_test

import (
	"reflect"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// follow reads to the present, lists at each break, and counts those.
func (c *cluster) follow(cursor call.EventCursor) (events []call.Event, breaks int) {
	c.t.Helper()
	for {
		switch a := c.ask(0, call.Request{Op: call.ListEvents, After: cursor}); {
		case a.Outcome == call.OutOfRange && breaks < 100:
			cursor = c.ask(0, call.Request{Op: call.List, After: cursor}).Page.After
			breaks++
		case a.Outcome != call.OK:
			c.t.Fatalf("the reader at %+v gets %+v", cursor, a)
		case len(a.Page.Events) == 0:
			return events, breaks
		default:
			events, cursor = append(events, a.Page.Events...), a.Page.After
		}
	}
}

func TestAReaderThatSleepsThroughManyDoubtsGetsEachEventOnce(t *testing.T) {
	const doubts = 40
	c := newCluster(t, network{untrusted: true})
	var held []call.Reservation
	for range doubts {
		held = append(held, c.must(0, c.reserve("tv", mbps)))
	}
	_, cursor := c.events(call.EventCursor{})
	for _, r := range held {
		c.release(0, r)
		c.reboot()
		c.Run(time.Second)
	}
	all, _ := c.events(call.EventCursor{})
	if len(all) != 2*doubts {
		t.Fatalf("the edge keeps %d events", len(all))
	}
	if got, breaks := c.follow(cursor); !reflect.DeepEqual(got, all[doubts:]) || breaks != 0 {
		t.Errorf("the reader is told of %d breaks, and gets %+v", breaks, got)
	}
}

func TestAListAfterADoubtLeadsToTheEventsSinceThen(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"a power loss": (*cluster).reboot,
		"a lost disk":  func(c *cluster) { c.wipe(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, network{untrusted: true})
			held := c.must(0, c.reserve("tv", mbps))
			_, cursor := c.events(call.EventCursor{})
			c.Run(time.Second)
			fault(c)
			c.release(0, held)
			if got, breaks := c.follow(cursor); len(got) != 1 || got[0].Kind != call.Released || breaks != 0 {
				t.Errorf("the reader is told of %d breaks, and gets %+v", breaks, got)
			}
			if got, _ := c.events(c.ask(0, call.Request{Op: call.List}).Page.After); len(got) > 0 {
				t.Errorf("a new reader gets %+v from before its listing", got)
			}
		})
	}
}
