package server

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/operator"
)

var (
	errNoToken     = status.Error(codes.Unauthenticated, `this edge needs a token, such as the client token, as "Authorization: Bearer TOKEN"`)
	errWrongToken  = status.Error(codes.Unauthenticated, "the token is not one of this cluster's, or it has been revoked")
	errCrossOrigin = status.Error(codes.PermissionDenied, "web pages from other origins may not call this API")
	errForeignHost = status.Error(codes.PermissionDenied, "this edge asks for no credentials, so it answers only to localhost or a loopback address")
)

// unsureOfToken leads with the edge's problem, if it has one, since that is what to mend. The health page tells it to anybody.
func unsureOfToken(problem string) error {
	if problem == "" {
		return status.Error(codes.Unavailable, "the edge has yet to hear that its plan is the current one, so it cannot know whether the token has been revoked; "+
			"if it is a steward machine and all of those have lost their disks, give it a folder from 'headroom cert issue'")
	}
	return status.Error(codes.Unavailable, "the edge cannot yet tell who may call it, and reports: "+problem)
}

// roleFor returns the role that a call needs, by the path of its URL. A method that is added to
// AdmissionService needs the role reserve, and one added to AdminService the role admin, unless it is listed here.
func roleFor(path string) plan.Role {
	switch path {
	case healthCheck, healthpb.Health_Watch_FullMethodName, healthpb.Health_List_FullMethodName:
		return plan.RoleNone
	case v1.AdmissionService_Get_FullMethodName, v1.AdmissionService_List_FullMethodName,
		v1.AdmissionService_ListEvents_FullMethodName, v1.AdmissionService_WatchEvents_FullMethodName:
		return plan.RoleRead
	case v1.AdminService_SetLinkState_FullMethodName, v1.AdminService_GetBasis_FullMethodName, v1.AdminService_GetPlan_FullMethodName:
		return plan.RoleOperate
	}
	switch service, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); service {
	case v1.AdmissionService_ServiceDesc.ServiceName:
		return plan.RoleReserve
	case v1.AdminService_ServiceDesc.ServiceName:
		return plan.RoleAdmin
	}
	return plan.RoleRead
}

// guard decides who may call. It acts on headers, before any body is read.
type guard struct {
	plan                      func() *plan.Plan
	adminDigest, clientDigest pki.Digest
	isRescue                  func(token string) bool
	log                       *slog.Logger
	planNews                  planNews

	keyring atomic.Pointer[keyring]
	// stranger stands for every caller without a valid token. Its role is reserve on loopback, and otherwise none.
	stranger holder
}

// keyring is the tokens that are valid under one plan. Finding one by its digest takes a time that
// tells nothing of the token.
type keyring struct {
	plan    *plan.Plan
	holders map[pki.Digest]*holder
}

// holder is whoever has a token. Each has a log of its own, so that one's refusals cannot hide another's.
type holder struct {
	plan.Token
	refusals intake.SparseLog
}

func newGuard(c *Config) *guard {
	g := &guard{plan: c.Backend.Plan, adminDigest: c.AdminDigest, clientDigest: c.ClientDigest, isRescue: c.IsRescueToken, log: c.Log}
	g.planNews.backend, g.planNews.patience = c.Backend, time.Now().Add(cmp.Or(c.planPatience, planPatience))
	if c.TLS == nil {
		g.stranger.Role = plan.RoleReserve
	}
	g.stranger.refusals.Log = c.Log
	g.keyring.Store(new(keyring))
	return g
}

// rescuer holds the token of a rescue, which is in no plan.
var rescuer = &holder{Token: plan.Token{Name: "rescue", Role: plan.RoleAdmin}}

func (g *guard) identify(token string, need plan.Role) *holder {
	if token == "" {
		return &g.stranger
	}
	k := g.keyring.Load()
	if p := g.plan(); k.plan != p {
		k = &keyring{p, map[pki.Digest]*holder{}}
		for _, t := range p.Keyring(string(g.adminDigest), string(g.clientDigest)) {
			k.holders[pki.Digest(t.Digest)] = &holder{Token: t, refusals: intake.SparseLog{Log: g.log}}
		}
		g.keyring.Store(k)
	}
	digest := pki.DigestOf(token)
	if h := k.holders[digest]; h != nil {
		return h
	}
	if (isForOperators(need) || need == plan.RoleRead) && g.isRescue != nil && g.isRescue(token) && !slices.Contains(k.plan.Tokens, plan.SpentToken(string(digest))) {
		return rescuer
	}
	return &g.stranger
}

func isForOperators(need plan.Role) bool { return need == plan.RoleAdmin || need == plan.RoleOperate }

func (g *guard) operatorToken(token string) plan.Token {
	return g.identify(token, plan.RoleOperate).Token
}

func bearerToken(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// allows reports whether check is sure to pass a call that needs a role.
func (g *guard) allows(need plan.Role, authorization string) bool {
	return g.stranger.Role.Allows(need) && authorization == "" || g.planNews.known.Load() && g.identify(bearerToken(authorization), need).Role.Allows(need)
}

// check refuses a call that its token does not allow, and logs that.
func (g *guard) check(ctx context.Context, path, authorization string) error {
	token, need := bearerToken(authorization), roleFor(path)
	if g.allows(need, authorization) {
		return nil
	}
	var news planState
	if token != "" {
		news = g.planNews.look()
	}
	believed := g.planNews.believes(news, path)
	mayBeNew := news.unsure || token != "" && g.planNews.mayLackTokens()
	h := g.identify(token, need) // This comes last, since the news may have brought the token or revoked it.
	var err error
	switch {
	case h.Role.Allows(need) && (believed || h == rescuer || g.stranger.Role.Allows(need)):
		return nil
	case h.Role.Allows(need) && news.yieldsInTime(path):
		err = api.ErrJustStarted
	case h.Role.Allows(need):
		err = unsureOfToken(news.problem)
	case h != &g.stranger:
		err = operator.WrongRole(h.Token, need)
	case mayBeNew:
		err = api.ErrEarlyToken
	case token != "":
		err = errWrongToken
	case isForOperators(need):
		err = operator.ErrNotAdmin
	default:
		err = errNoToken
	}
	const mostLogged = 100
	h.refusals.Warn("refused a call", "call", path[:min(len(path), mostLogged)],
		"client", intake.FromContext(ctx).RemoteAddr().String(), "cause", status.Convert(err).Message())
	return err
}

// protect is check for the route at a path.
func (g *guard) protect(path string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		authorization := r.Header.Get("Authorization")
		if authorization != "" && !g.stranger.Role.Allows(roleFor(path)) {
			g.planNews.await(r.Context(), path)
		}
		if err := g.check(r.Context(), path, authorization); err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// admitsHost matters where no token is asked for: a page that points its own name at 127.0.0.1
// counts as the same origin. A request without a host is from no browser.
func (g *guard) admitsHost(host string) bool {
	return g.stranger.Role == plan.RoleNone || host == "" || api.IsLoopback((&url.URL{Host: host}).Hostname())
}

// againstBrowsers stops a web page from using the operator's browser to reach the API. Browsers cannot speak gRPC.
func (g *guard) againstBrowsers(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !g.admitsHost(r.Host) && !isProbe(r): // Health is open to all, and a proxy's probe names any host.
			refuse(w, r, errForeignHost)
		case origins.Check(r) != nil:
			refuse(w, r, errCrossOrigin)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
