package server

import (
	"net/http"
	"net/url"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	"headroom/internal/serve/operator"
)

var (
	errNoClientToken = status.Error(codes.Unauthenticated, `this edge needs the client token, as "Authorization: Bearer TOKEN"`)
	errCrossOrigin   = status.Error(codes.PermissionDenied, "web pages from other origins may not call this API")
	errForeignHost   = status.Error(codes.PermissionDenied, "this edge asks for no credentials, so it answers only to localhost or a loopback address")
)

// guard decides who may call. It acts on headers, before any body is read.
type guard struct {
	isClient, isAdmin func(token string) bool
}

func bearerToken(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func (g guard) admitsClient(authorization string) bool {
	if g.isClient == nil {
		return true
	}
	token := bearerToken(authorization)
	return token != "" && (g.isClient(token) || g.isAdmin(token))
}

// grpc guards every gRPC method but the health check, which probes call without credentials.
// Browsers cannot speak gRPC.
func (g guard) grpc(method, authorization string) error {
	if g.admitsClient(authorization) || method == healthCheck {
		return nil
	}
	return errNoClientToken
}

func (g guard) client(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.admitsClient(r.Header.Get("Authorization")) {
			refuse(w, r, errNoClientToken)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (g guard) admin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token := bearerToken(r.Header.Get("Authorization"))
		if token == "" || !g.isAdmin(token) {
			refuse(w, r, operator.ErrNotAdmin)
			return
		}
		next.ServeHTTP(w, r.WithContext(operator.WithToken(r.Context(), token)))
	})
}

// admitsHost matters where no token is asked for: a page that points its own name at 127.0.0.1
// counts as the same origin.
func (g guard) admitsHost(host string) bool {
	return g.isClient != nil || api.IsLoopback((&url.URL{Host: host}).Hostname())
}

// againstBrowsers stops a web page from using the operator's browser to reach the API.
func (g guard) againstBrowsers(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !g.admitsHost(r.Host):
			refuse(w, r, errForeignHost)
		case origins.Check(r) != nil:
			refuse(w, r, errCrossOrigin)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
