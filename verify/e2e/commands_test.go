package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/workload"
)

func TestEveryViewSaysThatAClassIsOverItsLoweredLimit(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("big", "e1", "8Gbps")
	next := writeFile(t, "classes: [{id: call}, {id: tv, up_to: 50%}]\n"+edgesOnOneLink(3, "10Gbps"))
	eventually(t, func() error { return c.prints("more than its new limit for tv", "apply", next) })
	eventually(t, func() error { return c.prints("its lowered limit: shared (tv)", "status") })
	eventually(t, func() error { return c.prints("limit reached", "status e2") })
	check(t, c.prints("8Gbps", "get big --edge e1"))
	fails(t, "no live reservation", c.args("get big --edge e2")...)
}

func TestALinkShowsAReservationAtOnce(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("r1", "e1", "8Mbps")
	c.admits("r2", "e2", "3Mbps")
	check(t, c.prints("11Mbps (0.1%)", "link shared"))
}

func TestAListingGivesTheCursorForTheEventsAfterIt(t *testing.T) {
	c := startConsole(t, 3)
	c.admits("before", "e1", "8Mbps")
	var listed v1.ListResponse
	check(t, protojson.Unmarshal([]byte(succeeds(t, c.args("list --json --edge e1")...)), &listed))
	c.admits("after", "e1", "8Mbps")
	if out := succeeds(t, c.args("events --json --edge e1 --after", listed.EventCursor)...); strings.Contains(out, "before") || !strings.Contains(out, "after") {
		t.Errorf("the events after the listing are %s", out)
	}
	fails(t, "'headroom list --json'", c.args("events --edge e2 --after", listed.EventCursor)...)

	var start v1.ListResponse
	check(t, protojson.Unmarshal([]byte(succeeds(t, c.args("list --json --edge e2")...)), &start))
	c.admits("unread", "e2", "8Mbps")
	fails(t, "go on with --after "+start.EventCursor, c.args("events --edge e2 --after", listed.EventCursor)...)
}

func TestACutOffEdgeIsFoundRunningWithoutTheClustersFolder(t *testing.T) {
	c := startConsole(t, 4)
	c.admits("held", "e1", "9Gbps")
	c.do(workload.Cut, "e1")
	fails(t, "but running", "fence", "end", "e1", "--yes", "--api", c.Edges()[1].API, "--credential", filepath.Join(c.dir, "admin.json"))
}

func TestFenceEndWaitsForAnEdgeThatHasJustStarted(t *testing.T) {
	c := startTrusting(t, 4, "false")
	c.admits("held", "e1", "9Gbps")
	c.do(workload.PowerOff, "e1")
	c.do(workload.Cut, "e1")
	c.do(workload.Restart, "e1")
	eventually(t, func() error { return c.prints("not ready", "status e1") })
	ended := make(chan error, 1)
	go func() { ended <- c.prints("have ended", "fence end e1 --keep-restored --yes --edge e1") }()
	check(t, c.prints("not ready", "status e1"))
	c.do(workload.Heal, "all")
	check(t, <-ended)
	check(t, c.prints(`"unconfirmed": false`, "get held --json --edge e1"))
}
