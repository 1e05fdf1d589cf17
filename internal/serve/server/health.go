package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

const (
	healthCheck = healthpb.Health_Check_FullMethodName
	healthPage  = "/healthz"
)

// health says whether the edge can admit. One that is cut off still can. One that is draining counts as
// healthy too, since callers must still reach it to release.
type health struct {
	healthpb.UnimplementedHealthServer
	backend  Backend
	stopping context.Context
}

// problem is empty if there is none.
func (h *health) problem() string {
	if h.stopping.Err() != nil {
		return "stopping"
	}
	if h.backend.Plan().Nodes[h.backend.Self()].State == plan.Retired {
		return "retired: the edge has been removed from its cluster"
	}
	var edge view.Edge
	h.backend.Do(func(c Core) { edge = c.Edge() })
	switch {
	case edge.DiskStalled:
		return "the disk is not saving"
	case !edge.Ready:
		return "not ready: it is waiting for " + edge.Waiting
	case !edge.Clock.Trusted:
		return "the clock disagrees with the peers'"
	}
	return ""
}

func (h *health) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if problem := h.problem(); problem != "" {
		http.Error(w, problem, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (h *health) Check(_ context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if r.Service != "" && r.Service != v1.AdmissionService_ServiceDesc.ServiceName {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	if h.problem() != "" {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
}

func (h *health) Watch(r *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	last := healthpb.HealthCheckResponse_UNKNOWN
	for {
		stopping := h.stopping.Err() != nil
		now, err := h.Check(stream.Context(), r)
		if err != nil {
			now = &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
		}
		if now.Status != last {
			last = now.Status
			if err := stream.Send(now); err != nil {
				return err
			}
		}
		if stopping {
			return errStopping
		}
		select {
		case <-time.After(time.Second):
		case <-h.stopping.Done():
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
