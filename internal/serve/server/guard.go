package server

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"headroom/api"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/operator"
)

var (
	errNoToken     = reason.BadToken.New(`this edge needs a token, such as the client token, as "Authorization: Bearer TOKEN"`)
	errWrongToken  = reason.BadToken.New("the token is not one of this cluster's, or it has been revoked")
	errCrossOrigin = reason.NotAllowed.New("web pages from other origins may not call this API")
	errForeignHost = reason.NotAllowed.New("this edge has no TLS, so it answers only to localhost or a loopback address")
)

// unsureOfToken leads with the edge's problem, if it has one, since that is what to mend. The health page tells it to anybody.
func unsureOfToken(problem string) error {
	if problem == "" {
		return reason.Unavailable.New("the edge has yet to hear that its plan is the current one, so it cannot know whether the token has been revoked; " +
			"if it is a steward machine and all of those have lost their disks or been put back, give it a folder from 'headroom cert issue'")
	}
	return reason.Unavailable.New("the edge cannot yet tell who may call it, and reports: " + problem)
}

// guard decides who may call. It acts on headers, before any body is read.
type guard struct {
	plan                      func() *plan.Plan
	adminDigest, clientDigest pki.Digest
	isRescue                  func(token string) bool
	log                       *slog.Logger
	planNews                  planNews
	addressee                 addressee
	half                      *half
	parties                   *parties

	keyring  atomic.Pointer[keyring]
	renewing sync.Mutex // It is held to make the next keyring.
	stranger caller     // It stands for every caller without a valid token, and has no role.
	// On loopback these two take its place, and may reserve for the default tenant. See tokenless.
	own, local *caller
	rescuer    caller // It has the token of a rescue, which is in no plan.
}

// keyring is the tokens that are valid under one plan. Finding one by its digest takes a time that
// tells nothing of the token.
type keyring struct {
	plan    *plan.Plan
	callers map[pki.Digest]*caller
}

func newGuard(c *Config, parties *parties) *guard {
	g := &guard{plan: c.Backend.Plan, adminDigest: c.AdminDigest, clientDigest: c.ClientDigest, isRescue: c.IsRescueToken, log: c.Log, parties: parties}
	g.planNews.backend, g.planNews.patience = c.Backend, time.Now().Add(cmp.Or(c.planPatience, planPatience))
	g.addressee.backend, g.stranger.party = c.Backend, parties.strangers
	if c.TLS == nil {
		implied := plan.Token{Role: plan.RoleReserve}
		g.own = &caller{Token: implied, party: parties.of(implied), right: newRight(), refusals: intake.SparseLog{Log: c.Log}}
		g.local = &caller{Token: implied, party: g.own.party, right: newRight(), refusals: intake.SparseLog{Log: c.Log}}
	}
	g.rescuer.Token, g.rescuer.party = plan.Token{Name: "rescue", Role: plan.RoleAdmin}, parties.operators
	g.stranger.refusals.Log, g.rescuer.refusals.Log = c.Log, c.Log
	g.stranger.right, g.rescuer.right = newRight(), newRight()
	g.keyring.Store(new(keyring))
	return g
}

func (g *guard) currentKeyring() *keyring {
	if k := g.keyring.Load(); k.plan == g.plan() {
		return k
	}
	g.renewing.Lock()
	defer g.renewing.Unlock()
	if was, p := g.keyring.Load(), g.plan(); was.plan != p {
		g.keyring.Store(g.keyringAfter(was, p))
	}
	return g.keyring.Load()
}

// keyringAfter hands on the rights of the tokens that a new plan leaves as they were, and ends the others.
func (g *guard) keyringAfter(was *keyring, p *plan.Plan) *keyring {
	k := &keyring{p, map[pki.Digest]*caller{}}
	for _, t := range p.Keyring(string(g.adminDigest), string(g.clientDigest)) {
		who := &caller{Token: t, party: g.parties.of(t), refusals: intake.SparseLog{Log: g.log}}
		if before := was.callers[pki.Digest(t.Digest)]; before != nil && before.Role == t.Role && before.Tenant == t.Tenant {
			who.right = before.right
		} else {
			who.right = newRight()
		}
		k.callers[pki.Digest(t.Digest)] = who
	}
	for digest, before := range was.callers {
		if now := k.callers[digest]; now == nil || now.right.Context != before.right.Context {
			before.right.revoke(errWrongToken)
		}
	}
	if g.local != nil && p.EverHadTenants() {
		g.local.right.revoke(errNoToken)
	}
	return k
}

// tokenless returns who calls without a valid token. Beside tenants that could be any of them, so only the node's own account keeps its role.
func (g *guard) tokenless(ctx context.Context, authorization string) *caller {
	switch {
	case g.local == nil:
		return &g.stranger
	case authorization == "" && intake.FromContext(ctx).IsOwnAccounts():
		return g.own
	case g.plan().EverHadTenants():
		return &g.stranger
	}
	return g.local
}

func (g *guard) hasToken(who *caller) bool {
	return who != &g.stranger && who != g.local && who != g.own
}

// isOpen reports whether anybody on this machine may make the calls that need some role.
func (g *guard) isOpen(need plan.Role) bool {
	return need == plan.RoleNone || g.local != nil && g.local.Role.Allows(need) && !g.plan().EverHadTenants()
}

func (g *guard) callerWith(ctx context.Context, authorization string, need plan.Role) *caller {
	if who := g.identify(intake.BearerToken(authorization), need); who != &g.stranger {
		return who
	}
	return g.tokenless(ctx, authorization)
}

func (g *guard) identify(token string, need plan.Role) *caller {
	if token == "" {
		return &g.stranger
	}
	k, digest := g.currentKeyring(), pki.AppendDigest(make([]byte, 0, pki.DigestBytes), token)
	if who := k.callers[pki.Digest(digest)]; who != nil {
		return who
	}
	if (isForOperators(need) || need == plan.RoleRead) && g.isRescue != nil && g.isRescue(token) && !slices.Contains(k.plan.Tokens, plan.SpentToken(string(digest))) {
		return &g.rescuer
	}
	return &g.stranger
}

func isForOperators(need plan.Role) bool { return need == plan.RoleAdmin || need == plan.RoleOperate }

func (g *guard) operatorToken(token string) plan.Token {
	return g.identify(token, plan.RoleOperate).Token
}

// admit lets a call in, or refuses it, by its headers. The context that it returns says who calls.
func (g *guard) admit(ctx context.Context, path string, header func(name string) string) (context.Context, error) {
	who, err := g.check(ctx, path, header("Authorization"))
	if err != nil {
		return nil, g.half.yield(path, err)
	}
	return who.calls(ctx), cmp.Or(g.addressee.checkEdge(header), g.half.yield(path, g.addressee.checkSubscriber(header)), g.half.check(path))
}

func (g *guard) admitGRPC(ctx context.Context, path string, header func(name string) string) (context.Context, error) {
	ctx, err := g.admit(ctx, path, header)
	if err != nil && !g.plan().Allows(plan.GrowthFeatures) {
		err = message.AsReleased(err)
	}
	return ctx, err
}

// recognize returns the caller if check is sure to pass a call, and otherwise nil. Either way, from now
// on the call's connection counts against the party of any valid token that it has shown.
func (g *guard) recognize(ctx context.Context, path, authorization string) *caller {
	rule, _ := access.Of(path)
	need := rule.Role
	who := g.callerWith(ctx, authorization, need)
	sure := rule.Allows(&who.Token) && (authorization == "" || authorization == intake.AnotherAccount || g.hasToken(who) && g.planNews.known.Load())
	if g.hasToken(who) || sure && need != plan.RoleNone {
		intake.FromContext(ctx).Join(who.party.Party)
	}
	if !sure {
		return nil
	}
	return who
}

// check refuses a call that its token does not allow, and logs that.
func (g *guard) check(ctx context.Context, path, authorization string) (*caller, error) {
	if who := g.recognize(ctx, path, authorization); who != nil {
		return who, nil
	}
	rule, _ := access.Of(path)
	token, need := intake.BearerToken(authorization), rule.Role
	var news planState
	if token != "" {
		news = g.planNews.look()
	}
	believed := g.planNews.believes(news, path)
	mayBeNew := news.unsure || token != "" && g.planNews.mayLackTokens()
	who := g.callerWith(ctx, authorization, need) // This comes last, since the news may have brought the token or revoked it.
	// Even where no token is needed, one that may be a tenant's must not act for the default tenant.
	mayBeTenants := who == g.local && isForCallers(path) && mayBeNew
	var err error
	switch allowed := rule.Allows(&who.Token) && !mayBeTenants; {
	case allowed && (believed || who == &g.rescuer || g.isOpen(need)):
		return who, nil
	case allowed && news.yieldsInTime(path):
		err = api.ErrJustStarted
	case allowed:
		err = unsureOfToken(news.problem)
	case who.Tenant != unit.DefaultTenant:
		err = reason.NotAllowed.Errorf("the token %q belongs to the tenant %q, so it reaches only that tenant's reservations", who.Name, who.Tenant)
	case g.hasToken(who):
		err = operator.WrongRole(who.Token, need)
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
	who.refusals.Warn("refused a call", "call", path[:min(len(path), mostLogged)],
		"client", intake.FromContext(ctx).RemoteAddr().String(), "cause", status.Convert(err).Message())
	return nil, err
}

// recheck ends a stream whose token has been revoked since it began.
func (g *guard) recheck(ctx context.Context, path, authorization string) error {
	now, err := g.check(ctx, path, authorization)
	if was := callerOf(ctx); err == nil && (now.Tenant != was.Tenant || now.Role != was.Role) {
		return errWrongToken
	}
	return err
}

// protect is admit for the route at a path.
func (g *guard) protect(path string, next http.Handler) http.Handler {
	need := access.Declared(path).Role
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" && !g.isOpen(need) {
			g.planNews.await(r.Context(), path)
		}
		ctx, err := g.admit(r.Context(), path, r.Header.Get)
		if err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// admitsHost matters where no token is asked for: a page that points its own name at 127.0.0.1
// counts as the same origin. A request without a host is from no browser.
func (g *guard) admitsHost(host string) bool {
	return g.local == nil || host == "" || api.IsLoopback((&url.URL{Host: host}).Hostname())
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
