package daemon

import (
	"log/slog"
	"reflect"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/peer"
	"headroom/internal/host/wal"
)

func TestTheLayoutOfADiskFollowsThePlan(t *testing.T) {
	p := &plan.Plan{Nodes: []plan.Node{
		{Backups: []unit.NodeID{3, 4}}, {Backups: []unit.NodeID{4, 3}}, {State: plan.Retired},
		{Backups: []unit.NodeID{1, 4}}, {Backups: []unit.NodeID{1}, FormerBackups: []unit.NodeID{3}},
	}}
	for self, want := range map[unit.NodeID][]unit.NodeID{0: nil, 3: {0, 1}} {
		if got := layoutOf(p, self); !reflect.DeepEqual(got, wal.Layout{Owners: want, CopySize: p.CopySize()}) {
			t.Errorf("node %d has %+v", self, got)
		}
	}
}

func TestOneSyncTakesBothWords(t *testing.T) {
	p := &plan.Plan{Nodes: []plan.Node{
		{TrustDisk: plan.TrustAlways}, {TrustSync: true}, {TrustDisk: plan.TrustAlways, TrustSync: true},
	}}
	for self, want := range []bool{false, false, true} {
		if got := layoutOf(p, unit.NodeID(self)); got.TrustsSync != want {
			t.Errorf("node %d has %+v", self, got)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestOnlyTheCopiesOfTheDriversPlanClaimSpace(t *testing.T) {
	for _, backups := range [][]unit.NodeID{{0}, nil} {
		p := &plan.Plan{Cluster: nodedir.NewClusterID(), Version: 1, Stewards: make([]plan.Steward, 1), Nodes: []plan.Node{
			{Name: "a", PeerAddr: "127.0.0.1:1", APIAddr: "127.0.0.1:2"},
			{Name: "b", PeerAddr: "127.0.0.1:3", APIAddr: "127.0.0.1:4", Backups: backups},
		}}
		folder := must(nodedir.OpenNode(must(nodedir.Found(t.TempDir(), p, time.Hour)).NodeDir(0)))
		transport := must(peer.New(peer.Config{Identity: must(folder.Identity(slog.Default())), Plan: p, Log: slog.Default()}))
		saved := make(chan struct{}, 1)
		store, _, err := wal.Open(wal.Config{Dir: t.TempDir(), Saved: func(disk.LogID, int) { signal(saved) }})
		if err != nil {
			t.Fatal(err)
		}
		store.Write(disk.LogID{Kind: disk.Backup, N: 1}, disk.Frame{Base: true, Prompt: true})
		<-saved
		(&driver{transport: transport, store: store}).setPlan(p)
		// The edge's log is made only now, so its first look at the disk follows the plan.
		if claimed := store.Space().Claimed; (claimed > 0) != (backups != nil) {
			t.Errorf("with the backups %v, the copy claims %d bytes", backups, claimed)
		}
		transport.Close()
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	}
}
