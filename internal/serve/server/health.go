package server

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
	"headroom/internal/serve/access"
	"headroom/internal/serve/operator"
)

const (
	healthCheck = healthpb.Health_Check_FullMethodName

	// Health/Watch needs no token, so what it can cost is bounded: its watchers share one look in each healthPoll.
	healthPoll        = time.Second
	maxHealthWatchers = 1024
)

// health says whether the edge can admit. One that is cut off still can, and so can one with a steward away. One that is draining counts as
// healthy too, since callers must still reach it to release. Of a pair, only the half that leads is healthy.
type health struct {
	healthpb.UnimplementedHealthServer
	backend  Backend
	guard    *guard
	stopping context.Context

	watchers, strangers atomic.Int32 // Those without a token are counted apart, so that they shut nobody else out.

	mu     sync.Mutex
	looked time.Time
	during <-chan struct{} // The lead was this at that look.
	seen   healthpb.HealthCheckResponse_ServingStatus
}

func isProbe(r *http.Request) bool {
	return r.URL.Path == access.Health || r.URL.Path == "/" && r.Method == http.MethodOptions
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
	if operator.NeedsCallers(&edge) {
		return ""
	}
	return operator.WhyItAdmitsNothing(h.backend.Plan(), &edge)
}

func (h *health) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if problem := h.problem(); problem != "" {
		http.Error(w, problem, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (h *health) status() healthpb.HealthCheckResponse_ServingStatus {
	if h.problem() != "" {
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
	return healthpb.HealthCheckResponse_SERVING
}

func (h *health) recentStatus(during <-chan struct{}) healthpb.HealthCheckResponse_ServingStatus {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.looked) >= healthPoll/2 || h.stopping.Err() != nil || h.during != during {
		h.seen, h.looked, h.during = h.status(), time.Now(), during
	}
	return h.seen
}

func isKnownService(name string) bool {
	return name == "" || name == v1.AdmissionService_ServiceDesc.ServiceName
}

func (h *health) Check(_ context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if !isKnownService(r.Service) {
		return nil, reason.UnknownName.New("unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: h.status()}, nil
}

func (h *health) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	now := &healthpb.HealthCheckResponse{Status: h.status()}
	return &healthpb.HealthListResponse{Statuses: map[string]*healthpb.HealthCheckResponse{"": now, v1.AdmissionService_ServiceDesc.ServiceName: now}}, nil
}

func (h *health) Watch(r *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	watchers := &h.watchers
	if !h.guard.hasToken(callerOf(stream.Context())) {
		watchers = &h.strangers
	}
	defer watchers.Add(-1)
	if watchers.Add(1) > maxHealthWatchers {
		return reason.Overloaded.Errorf("the edge has %d watchers of its health, which is the limit", maxHealthWatchers)
	}
	known, last := isKnownService(r.Service), healthpb.HealthCheckResponse_UNKNOWN
	for {
		stopping, now := h.stopping.Err() != nil, healthpb.HealthCheckResponse_SERVICE_UNKNOWN
		_, leadChanged := h.guard.half.lead.get()
		if known {
			now = h.recentStatus(leadChanged)
		}
		if now != last {
			last = now
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: now}); err != nil {
				return err
			}
		}
		if stopping {
			return errStopping
		}
		select {
		case <-time.After(healthPoll):
		case <-leadChanged:
		case <-h.stopping.Done():
		case <-stream.Context().Done():
			return cutShort(stream.Context())
		}
	}
}
