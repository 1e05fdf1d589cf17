package migrate

import (
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestOnlyALeaderShowsThatSilentMembersHaveBeenUpgradedOrReplaced(t *testing.T) {
	var asked wire.Message
	peers := eavesdropper{home: wire.Group{Steward: 2}, send: func(_ unit.NodeID, m wire.Message) { asked = m }}
	call := rollCall{1: silent, 2: silent, 3: silent}

	peers.Receive(4, []wire.Message{&wire.Ping{Started: true}, &wire.Alive{}, &wire.Inventory{}, &wire.RaftProbe{}, &wire.Bundle{Parts: []wire.Message{&wire.TakeNumber{}, &wire.Hello{}}}})
	if call.suffices(peers.led.Load()) {
		t.Fatal("a node that has started on an empty folder passes for an upgraded cluster")
	}
	if hello, ok := asked.(*wire.Hello); !ok || hello.Group != peers.home {
		t.Fatalf("the peer was not asked who leads, but %v", asked)
	}
	peers.Receive(4, []wire.Message{&wire.Bundle{Parts: []wire.Message{&wire.Redirect{Group: peers.home, Leader: 9}}}})
	if !call.suffices(peers.led.Load()) {
		t.Fatal("it waits for members that have been replaced")
	}
}
