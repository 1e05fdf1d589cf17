package client_test

import (
	"bufio"
	"log/slog"
	"os"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestKnownIssueAFleetDoesNotFindStewardMachinesThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	before, after, edge := startNode(t, "m"), startNode(t, "m"), startNode(t, "e")
	with := func(version uint32, machine *fleetNode) *v1.Directory {
		d := directoryOf(version, machine, edge)
		d.MachinesOnly, d.Nodes[0].StewardMachine = true, true
		return d
	}
	before.server.Stop()
	publish(with(2, after), after, edge)
	told, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	defer told.Close()
	f := openFleet(t, client.FleetOptions{Known: with(1, before), Log: slog.New(slog.NewTextHandler(log, nil))}, edge.url)
	f.Refresh()
	line, _ := bufio.NewReader(told).ReadString('\n')
	if !strings.Contains(line, "going on with the last topology") || f.Directory().Version() != 1 {
		t.Errorf("the fleet has version %d, and says %s", f.Directory().Version(), line)
	}
	if v := openFleet(t, client.FleetOptions{}, edge.url).Directory().Version(); v != 2 {
		t.Errorf("a new fleet has version %d", v)
	}
}
