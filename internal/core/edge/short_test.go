package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// The tenant's limit lets one of them move. The others are short, and so need no allowance.
func TestALongHeirKeepsItsTurnWhileItFetchesItsAllowance(t *testing.T) {
	net := network{up: "10Gbps", main: "10Gbps", classes: "[{id: urgent}, {id: call}, {id: tv}]", shortTTL: "2m"}
	c := letting{network: net, edgeLimit: 450 * mbps}.start(t)
	c.must(0, c.reserve("alt", 400*mbps, inClass("urgent"), ofTenant(ispB)))
	var stranded []call.Reservation
	for range 8 {
		stranded = append(stranded, c.must(0, c.reserve("tv", 50*mbps, inClass("call"), ofTenant(ispB), lasting(time.Minute))))
	}
	refused := c.cutBesideTV(60)
	heirs := slices.DeleteFunc(stranded, func(r call.Reservation) bool {
		return c.ask(0, about(r, call.Extend, lasting(hour))).Outcome != call.OK
	})
	if len(heirs) != 1 {
		t.Fatalf("there are %d heirs", len(heirs))
	}
	c.release(1, refused...)
	c.within(3*time.Second, "the heir moves", func() bool { return !c.ask(0, about(heirs[0], call.Get)).Reservation.Stranded })
}
