package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/wire"
)

// The thaw of a link recalls every holder. One that missed it would stand still with all of its slack.
func TestARecallThatIsLostIsRepeatedUntilItIsAnswered(t *testing.T) {
	o := openOffice(t, widePlan(1, 0, 2, 1))
	var end exchange.End
	first := o.join(0, &end)
	report := func(h exchange.Header) {
		o.steward.Receive(0, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Header: h, Lines: []wire.ReportLine{{}}})
		o.pass(time.Millisecond)
	}
	report(end.Next(o.now.Mono, true))
	o.checkIn(1)
	o.pass(500 * time.Millisecond)
	repeated := o.statement(0)
	if !repeated.Header.Full || len(repeated.Lines) != 1 || !repeated.Lines[0].Urgent {
		t.Fatalf("in place of the recall the edge is sent %+v", repeated)
	}
	end.Receive(o.now.Mono, repeated.Header)
	end.Hurry(o.now.Mono)
	report(end.Next(o.now.Mono, true))
	if m := o.statement(0); len(m.Lines) != 1 || m.Lines[0].Urgent {
		t.Fatalf("after its answer the edge is sent %+v", m)
	}
}
