package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

func TestAHandOverRejectsNoRequestThatWasWaitingForQuota(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		large := func() call.Request {
			r := c.request("out", capacity*3/4, time.Minute)
			r.Wait = 5 * time.Second
			return r
		}
		var got []call.Outcome
		c.AskOn(c.own, large(), func(a *call.Answer) { got = append(got, a.Outcome) })
		batch := call.Request{Op: call.Atomic, Wait: 5 * time.Second, Parts: []call.Request{large(), c.request("out", 1, time.Minute)}}
		c.AskOn(c.own, batch, func(a *call.Answer) { got = append(got, a.Part(0).Outcome, a.Part(1).Outcome) })
		c.own.Stop(nil)
		c.within(time.Second, "both are answered", func() bool { return len(got) == 3 })
		if [3]call.Outcome(got) != [...]call.Outcome{call.NotLeader, call.NotLeader, call.NotLeader} {
			c.fatalf("requests with most of their waits left got %v", got)
		}
	})
}
