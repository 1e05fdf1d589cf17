package rx

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/lab/rxpeer"
	"headroom/verify/doors/rig"
)

func (n *network) fetchQuota() {
	t := n.t
	for _, path := range []string{"up", "down"} {
		rig.Eventually(t, func() error {
			_, err := n.edge.Reserve(t.Context(), &v1.ReserveRequest{Id: "new-" + path, Path: path, Kbps: 100, Ttl: durationpb.New(time.Hour)})
			return err
		})
		rig.Check(t, n.edge.Release(t.Context(), "new-"+path))
	}
}

func TestANewCallIsAdmittedWhileItsEdgeRejectsLateReserves(t *testing.T) {
	n := startNetwork(t)
	n.inTail(func() {})
	n.fetchQuota()
	p := n.gateway().connect()
	p.gets(diam.Success, p.AAR("new", rxpeer.Subscriber(home), rxpeer.Media(1, 50, 50)))
	answer, err := n.edge.Admission.Reserve(t.Context(), &v1.ReserveRequest{Id: "late", Path: "up", Kbps: 1, Ttl: durationpb.New(time.Minute)})
	rig.Check(t, errors.Join(err, rig.Unless(answer.GetRejected().GetEdgeTime() != nil, "a Reserve with no date gets %v", answer)))
}

// lateCopyGets has a new gateway get the first request of a call whose admit and end a disk has taken with it.
func lateCopyGets(t *testing.T, code uint32, flags uint8) (*network, peer) {
	n := startNetwork(t)
	g := n.gateway()
	p := g.connect()
	p.opens()
	p.gets(diam.Success, p.STR(session))
	first := p.AAR("brief", rxpeer.Subscriber(home), rxpeer.Media(1, 50, 50))
	n.inTail(func() {
		p.gets(diam.Success, first)
		p.gets(diam.Success, p.STR("brief"))
		rig.Check(t, g.Stop(syscall.SIGTERM))
	})
	n.fetchQuota()
	first.Header.CommandFlags |= flags
	p = n.gateway().connect()
	p.gets(code, first)
	return n, p
}

func TestARetransmissionRevivesNoCallWhoseEndWasLost(t *testing.T) {
	const serviceNotAuthorized = 5063
	n, _ := lateCopyGets(t, serviceNotAuthorized, diam.RetransmittedFlag)
	n.holds("")
}

// It has the same bytes as a new call, so only the peer can tell.
func TestAnUnmarkedLateRequestIsUndoneOnceItsPeerDisownsTheCall(t *testing.T) {
	n, p := lateCopyGets(t, diam.Success, 0)
	for request := range p.Requests {
		if request.Header.CommandCode == diam.ReAuth {
			n.holds("down=50 up=50")
			rig.Check(t, p.Reply(request, diam.UnknownSessionID))
			break
		}
	}
	n.holds("")
}
