package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	"headroom/api/reason"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
)

const (
	gatePath = access.Gate
	// advisoryHeader has the reason for which a viewer who passes would have been refused.
	advisoryHeader = "Headroom-Advisory"

	defaultTTL  = 30 * time.Second
	shortestTTL = time.Second
	// gatePatience is for all of one request's calls to the edge.
	gatePatience = 5 * time.Second
)

// errorHeader has the reason of a refusal, since a web server reads no body.
const errorHeader = "Headroom-Error"

var gateParameters = []string{"id", "path", "kbps", "ttl", "class"}

// gate tells a web server, by an HTTP status alone, whether it may send a viewer the next piece of a stream.
type gate struct {
	*gateway
	clocks sync.Map // It has an *edgeClock for each edge's id.
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	err := g.decide(w.Header(), r)
	if advice := adviceIn(err); advice != nil {
		w.Header().Set(advisoryHeader, advice.Reason.String())
		g.counts.advisory.Inc()
		err = nil
	}
	code, decided := gateStatus(err)
	g.counts.gate.WithLabelValues(strconv.Itoa(code)).Inc()
	if !decided {
		g.counts.failed(err)
		w.Header().Set("Retry-After", "1")
	}
	if err != nil {
		why, text := reason.Split(err)
		w.Header().Set(errorHeader, why.String())
		http.Error(w, text, code)
		return
	}
	w.WriteHeader(code)
}

// gateStatus gives 403 to every sound request that is not admitted, even if no edge has decided it.
func gateStatus(err error) (_ int, decided bool) {
	switch status.Code(err) {
	case codes.OK:
		return http.StatusNoContent, true
	case codes.FailedPrecondition:
		return http.StatusForbidden, true
	case codes.InvalidArgument:
		return http.StatusBadRequest, true
	case codes.Unauthenticated, codes.PermissionDenied:
		if !errors.Is(err, errUnguarded) { // No token would do.
			return http.StatusUnauthorized, true
		}
	}
	return http.StatusForbidden, false
}

func (g *gate) decide(header http.Header, r *http.Request) error {
	v, err := parseViewer(r.URL.RawQuery, min(defaultTTL, g.Topology.Directory().MaxTTL()))
	if err != nil {
		return err
	}
	if len(r.Header[api.SubscriberHeader]) > 1 { // One of them may be the viewer's own.
		return reason.InvalidRequest.Errorf("%s is given twice", api.SubscriberHeader)
	}
	to, err := g.routeOf(gatePath, requestOf(r).header)
	switch {
	case err != nil:
		return err
	case to.node == nil:
		return api.ErrNoRoute
	case to.subscriber.IsValid():
		v.owner = to.subscriber.String()
	}
	header.Set(api.EdgeHeader, to.node.ID)
	defer g.working(r.Context())()
	g.vet(r.Context(), to)
	t, err := g.begin(intake.FromContext(r.Context()), to, callBytes)
	if err != nil {
		return err
	}
	defer t.end()
	clock, _ := g.clocks.LoadOrStore(to.node.ID, new(edgeClock))
	v.edge, v.clock = t, clock.(*edgeClock)
	v.claims = v.ttl <= longestClaimed && g.Topology.Directory().ServesEnsure()
	ctx, cancel := context.WithTimeout(r.Context(), gatePatience)
	defer cancel()
	return v.keep(ctx)
}

// parseViewer refuses a parameter that comes twice, since a viewer could have put the second into a part of its URL.
func parseViewer(rawQuery string, ttl time.Duration) (*viewer, error) {
	invalid := func(format string, args ...any) (*viewer, error) {
		return nil, reason.InvalidRequest.Errorf(format+"; ask for /gate?id=ID&path=PATH&kbps=N[&ttl=30s][&class=CLASS]", args...)
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return invalid("%v", err)
	}
	for name, values := range query {
		switch {
		case !slices.Contains(gateParameters, name):
			return invalid("there is no parameter %.40q", name)
		case len(values) > 1:
			return invalid("%s is given twice", name)
		}
	}
	v := &viewer{id: query.Get("id"), path: query.Get("path"), class: query.Get("class"), ttl: ttl}
	if v.id == "" || v.path == "" {
		return invalid("id or path is missing")
	}
	kbps, err := strconv.ParseUint(query.Get("kbps"), 10, 32)
	if v.kbps = uint32(kbps); err != nil || kbps == 0 {
		return invalid("kbps must be a whole number from 1 to 4294967295, and not %.40q", query.Get("kbps"))
	}
	if text := query.Get("ttl"); text != "" {
		if v.ttl, err = time.ParseDuration(text); err != nil || v.ttl < shortestTTL {
			return invalid("ttl must be a time of at least %s, with its unit, and not %.40q", shortestTTL, text)
		}
	}
	return v, nil
}
