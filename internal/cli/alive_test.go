package cli

import (
	"context"
	"fmt"
	"net"
	"testing"

	"google.golang.org/grpc"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
)

// namedStatus answers as an edge with some name.
type namedStatus struct {
	v1.UnimplementedStatusServiceServer
	name string
}

func (s namedStatus) GetEdge(context.Context, *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	return &v1.GetEdgeResponse{Id: s.name}, nil
}

func TestAnEdgeThatHasMissedItsRenumberingIsNotTakenForDead(t *testing.T) {
	for name, c := range map[string]struct {
		tenant v1.StatusServiceServer // It listens at the edge's first address.
		alive  bool
	}{
		"the edge":        {namedStatus{name: "e0"}, true},
		"another edge":    {namedStatus{name: "e1"}, false},
		"another service": {v1.UnimplementedStatusServiceServer{}, false},
	} {
		listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
		v1.RegisterStatusServiceServer(server, c.tenant)
		go func() { _ = server.Serve(listener) }() // It ends with the test.
		t.Cleanup(server.Stop)

		const file = "max_ttl: 1h\nlinks: [{id: l, capacity: 1Gbps}]\nedges: [{id: e0, api: %q, paths: {p: [l]}}]"
		p := placement.Found(parseTopology(t, fmt.Sprintf(file, listener.Addr())), "test")
		for _, address := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
			var err error
			if p, _, err = placement.Change(p, parseTopology(t, fmt.Sprintf(file, address)), 3); err != nil {
				t.Fatal(err)
			}
		}
		if _, a := newScriptedEdge(t); a.answersDirectly(p, "e0") != c.alive {
			t.Errorf("with %s at its former address, the edge counts as alive: %v", name, !c.alive)
		}
	}
}
