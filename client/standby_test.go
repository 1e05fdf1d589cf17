package client_test

import (
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func TestAStandbyThatIsASeedDoesNotSpeakForTheCluster(t *testing.T) {
	machine, edge, standby := startNode(t, "m"), startNode(t, "e"), startNode(t, "e2")
	known := directoryOf(1, machine, edge)
	known.MachinesOnly, known.Nodes[0].StewardMachine, known.Nodes[1].Standby = true, true, &v1.DirectoryNode{Id: standby.id, Url: standby.url}
	publish(directoryOf(2, standby), standby)
	machine.server.Stop()
	if got := openFleet(t, client.FleetOptions{Known: known}, standby.url).Directory(); got.Version() != 1 || len(got.Edges()) != 1 {
		t.Errorf("the fleet has version %d, with %d edges", got.Version(), len(got.Edges()))
	}
}
