package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// These tests are of a nearly full book that lapses whole in doubt. See journal/bug-overdue-ids-fill-an-edge.md.

// room fills the first edge, and returns how many reservations it then has.
func (c *cluster) room() int {
	c.t.Helper()
	c.flood(func() call.Request { return c.reserve("alt", 1, waiting) })
	return len(c.list(0, ""))
}

// lapseAFullBook also returns the room that such an edge has when it is not in doubt.
func lapseAFullBook(t *testing.T) (c *cluster, overdue []call.Reservation, room int) {
	small := func() *cluster { return startCluster(t, network{untrusted: true}, smallMachine, 1) }
	c, room = small(), small().room()
	c.mustAll(room*9/10, func(int) call.Request { return c.reserve("alt", 1, waiting, lasting(30*time.Second)) })
	overdue = c.list(0, "")
	c.reboot()
	c.Run(2 * call.DeadTime)
	return c, overdue, room
}

func TestEveryOverdueReservationOfAFullBookMayStillBeLive(t *testing.T) {
	c, overdue, room := lapseAFullBook(t)
	outcomes := map[call.Outcome]int{}
	for batch := range slices.Chunk(overdue, 500) {
		var regains []call.Request
		for _, r := range batch {
			regain := regaining(r)
			waiting(&regain)
			regains = append(regains, regain)
		}
		for _, a := range c.askAll(0, regains...) {
			outcomes[a.Outcome]++
		}
	}
	if outcomes[call.OK] < room/4 || outcomes[call.OK]+outcomes[call.Overloaded] != len(overdue) {
		t.Fatalf("only memory may refuse a regain, but the outcomes of %d are %v", len(overdue), outcomes)
	}
}

func TestKnownIssueOverdueIDsTakeOverAQuarterOfAnEdgesRoom(t *testing.T) {
	c, _, room := lapseAFullBook(t)
	left := c.room()
	if left >= room*3/4 {
		t.Fatalf("the edge takes %d of %d, so this is no longer a known issue", left, room)
	}
	t.Logf("expected to fail: the empty edge takes only %d of %d", left, room)
	c.endFences(0, true)
	if left = c.room(); left < room*9/10 {
		t.Fatalf("with its fence ended the edge takes %d of %d", left, room)
	}
}
