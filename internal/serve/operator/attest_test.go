package operator

import (
	"testing"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
)

func TestOnlyTheWordOnTheWholeDiskReachesTheEdge(t *testing.T) {
	atDesk(t, func(d *desk) {
		for want, disk := range []v1.Disk{v1.Disk_DISK_REPLICAS_INTACT, v1.Disk_DISK_INTACT} {
			d.expect(disk.String(), codes.OK, failure(d.via.Attest(d.ctx, &v1.AttestRequest{Edge: d.edgeName(), Disk: disk})))
			if d.edge.vouches != want {
				d.Errorf("after %v the edge's log has been vouched for %d times", disk, d.edge.vouches)
			}
		}
	})
}
