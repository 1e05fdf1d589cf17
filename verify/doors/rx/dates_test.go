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
	p := n.gateway().connect()
	n.inTail(func() {})
	p.soonGets(diam.Success, func() *diam.Message { return p.AAR("new", rxpeer.Subscriber(home), rxpeer.Media(1, 50, 50)) })
	answer, err := n.edge.Admission.Reserve(t.Context(), &v1.ReserveRequest{Id: "late", Path: "up", Kbps: 1, Ttl: durationpb.New(time.Minute)})
	rig.Check(t, errors.Join(err, rig.Unless(answer.GetRejected().GetEdgeTime() != nil, "a Reserve with no date gets %v", answer)))
}
