package pair

import (
	"context"
	"errors"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// The watcher has one address, and makes no other call.
func TestReadersFollowATakeover(t *testing.T) {
	n := start(t, topology)
	leader, gateway, edge := n.paired(), n.StartGateway().URL, n.eitherHalf()
	ctx, cancel := context.WithTimeout(t.Context(), rig.Hung)
	defer cancel()
	watcher, watched := rig.Connect(t, n.url(leader), client.Options{}), make(chan error, 1)
	go func() { watched <- awaitRelease(ctx, watcher, "late") }()
	time.Sleep(2 * time.Second)
	n.Do(workload.Kill, leader)
	rig.Eventually(t, func() error {
		_, err := edge.Reserve(ctx, request("late"))
		return err
	})
	rig.Check(t, errors.Join(edge.Release(ctx, "late"), <-watched))
	_, err := rig.Connect(t, gateway, client.Options{Edge: own}).Rejections.ListRefused(ctx, new(v1.ListRefusedRequest))
	rig.Check(t, err)
	n.restart(leader)
}
