package metrics

import (
	"strconv"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/serve/refused"
)

func TestTheSeriesOfRefusalsAreBounded(t *testing.T) {
	if topology.CheckName(otherLinks) == nil {
		t.Errorf("a link may be called %q", otherLinks)
	}
	var c refusedCounts
	now := time.Now()
	for link := range 2000 {
		for _, reason := range []call.Reason{call.LinkFull, call.QuotaOnItsWay, call.CutOff} {
			c.add(&refused.Refusal{At: now, Link: strconv.Itoa(link), Reason: reason, Rate: 5})
		}
	}
	if other := c.counts[refusedKind{link: otherLinks, reason: call.LinkFull}]; len(c.counts) != mostBlamed+3 || other.ids != 2000-mostBlamed || other.rate != 5*(2000-mostBlamed) {
		t.Errorf("there are %d label sets, and other links have %+v", len(c.counts), other)
	}
	for _, link := range []string{"0", "late"} {
		c.add(&refused.Refusal{At: now.Add(staleAfter), Link: link, Reason: call.LinkFull})
	}
	if busy, late := c.counts[refusedKind{link: "0", reason: call.LinkFull}], c.counts[refusedKind{link: "late", reason: call.LinkFull}]; busy.ids != 2 || late.ids != 1 || c.blamed != 2 {
		t.Errorf("after the others have stood still, a busy link has %+v, and a new one %+v, of %d", busy, late, c.blamed)
	}
}
