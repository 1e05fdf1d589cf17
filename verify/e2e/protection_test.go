package e2e

import (
	"strings"
	"testing"

	"headroom/internal/lab/workload"
)

// The edge's film is booked on the old link, which the apply takes from its path. Its traffic takes the protection, since the new link is down.
func TestADeadEdgesFilmIsCountedOnItsProtectionAfterAnApplyAndACut(t *testing.T) {
	t.Parallel()
	c := startRanked(t)
	eventually(t, func() error { return c.prints("work", "reserve film --edge e2 --path p --rate 6Gbps --ttl 1h") })
	c.do(workload.Kill, "e2")
	moved := strings.NewReplacer("links: [{", "links: [{id: fresh, capacity: 10Gbps}, {", "e2, paths: {p: {links: [work]", "e2, paths: {p: {links: [fresh]")
	eventually(t, func() error {
		return c.prints("version", "apply --yes", writeFile(t, moved.Replace(rankedNetwork("10Gbps"))))
	})
	eventually(t, func() error { return c.prints("may now take fresh, so", "status") })
	succeeds(t, c.args("link-down fresh")...)
	eventually(t, func() error { return c.prints("may now take spare, so", "status") })
	fails(t, "rejected at link spare", c.args("reserve other --edge e0 --path side --rate 5Gbps --ttl 1h --wait 1s")...)

	c.do(workload.Restart, "e2")
	eventually(t, func() error { return c.prints("spare", "get film --edge e2") })
	eventually(t, func() error { return c.prints("spare", "reserve third --edge e0 --path side --rate 3Gbps --ttl 1h") })
}
