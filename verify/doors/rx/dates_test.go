package rx

import (
	"errors"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

func TestANewCallIsAdmittedWhileItsEdgeRejectsLateReserves(t *testing.T) {
	n := startNetwork(t)
	n.inTail(func() {})
	for _, path := range []string{"up", "down"} { // These fetch the quota.
		rig.Eventually(t, func() error {
			_, err := n.edge.Reserve(t.Context(), &v1.ReserveRequest{Id: "new-" + path, Path: path, Kbps: 100, Ttl: durationpb.New(time.Hour)})
			return err
		})
		rig.Check(t, n.edge.Release(t.Context(), "new-"+path))
	}
	p := n.gateway().connect()
	p.gets(diam.Success, p.AAR("new", rxpeer.Subscriber(home), rxpeer.Media(1, 50, 50)))
	answer, err := n.edge.Admission.Reserve(t.Context(), &v1.ReserveRequest{Id: "late", Path: "up", Kbps: 1, Ttl: durationpb.New(time.Minute)})
	rig.Check(t, errors.Join(err, rig.Unless(answer.GetRejected().GetEdgeTime() != nil, "a Reserve with no date gets %v", answer)))
}
