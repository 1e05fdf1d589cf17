package traffic

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// Gateways are the names of the two. Calls through the first name their edge, and through the second a subscriber.
var Gateways = []string{"gateway-1", "gateway-2"}

// WithTenants adds two tenants to an enriched network. The busier edges' load meets each of the limits. The second may not book the batons.
func WithTenants(n history.Network) history.Network {
	n.OwnerLimit = 280_000
	n.Tenants = []history.Tenant{{ID: "isp-a", EdgeLimit: 800_000}, {ID: "isp-b", Classes: []string{history.Ordinary}}}
	for _, edge := range n.Edges {
		for path := range edge.Paths {
			if n.Links[path].Baton == nil && !slices.Contains(n.Tenants[1].Paths, path) {
				n.Tenants[1].Paths = append(n.Tenants[1].Paths, path)
			}
		}
	}
	slices.Sort(n.Tenants[1].Paths)
	return n
}

// WithSubscribers gives each edge a short prefix, and a longer one that lies within the next edge's.
func WithSubscribers(n history.Network) history.Network {
	for i := range n.Edges {
		n.Edges[i].Subscribers = []string{fmt.Sprintf("10.%d.0.0/16", i), fmt.Sprintf("10.%d.7.0/24", i+1)}
	}
	return n
}

// subscriber is an address in either prefix of the edge of that index. It is only ever sent in a header.
func subscriber(edge, n int) string { return fmt.Sprintf("10.%d.%d.%d", edge+n%2, 7*(n%2), 1+n%250) }

// connect dials the edge of that index, and each tenant's ways to it.
func (l *Load) connect(i int) error {
	edge := l.network.Edges[i].ID
	open := func(tenant, gateway, url string, with headers) (*conn, error) {
		c, err := dial(edge, url, l.access.TLS, with)
		if err == nil {
			c.tenant, c.gateway, l.dialled = tenant, gateway, append(l.dialled, c)
		}
		return c, err
	}
	both := new(pair)
	openDirect := func(tenant, token string) (*conn, error) {
		own, err := open(tenant, "", l.access.URLs[edge], withToken(token))
		standby := l.network.Edges[i].Standby
		if err != nil || standby == nil {
			return own, err
		}
		twin, err := open(tenant, "", l.access.URLs[standby.ID], withToken(token))
		if err == nil {
			own.half, own.twin, own.pair = edge, twin, both
			twin.half, twin.twin, twin.pair = standby.ID, own, both
		}
		return own, err
	}
	direct, err := openDirect("", l.access.Token)
	if err != nil {
		return err
	}
	l.conns[edge] = direct
	for n, tenant := range slices.Concat([]history.Tenant{{}}, l.network.Tenants) {
		token := l.access.Tokens[tenant.ID]
		if l.network.Tenants != nil {
			if direct, err = openDirect(tenant.ID, token); err != nil {
				return err
			}
		}
		ways := []*conn{direct}
		if len(l.access.Gateways) > 0 {
			for g, route := range [][2]string{{"headroom-edge", edge}, {"headroom-subscriber", subscriber(i, i+n)}} {
				with := withToken(token)
				with[route[0]] = route[1]
				c, err := open(tenant.ID, Gateways[g], l.access.Gateways[Gateways[g]], with)
				if err != nil {
					return err
				}
				ways = append(ways, c)
			}
			ways[1].other, ways[2].other = ways[2], ways[1]
		}
		l.doors[edge] = append(l.doors[edge], ways)
	}
	return nil
}

// door gives an edge's nth session its way in, and a number for its id. The tenants take turns, and each uses every number.
func (l *Load) door(edge string, n int) (c *conn, number int) {
	tenants := l.doors[edge]
	ways, number := tenants[n%len(tenants)], n/len(tenants)
	return ways[number%len(ways)], number
}

// failedOver goes through the other gateway while the caller's own is down, or has just left a call unanswered.
// What the first still holds can then arrive after later calls. With no gateway, it goes to the half that leads.
func (c caller) failedOver() caller {
	c.conn = c.conn.leading()
	if c.conn.other != nil && (!c.conn.up() || c.Now() < time.Duration(c.conn.failed.Load())+time.Second) {
		c.conn, c.send = c.conn.other, (*conn).unary
	}
	return c
}

// readAsTenants has each tenant list its reservations and follow its events, on the edge of that index.
func (l *Load) readAsTenants(i int) {
	for n, ways := range l.doors[l.network.Edges[i].ID] {
		c := ways[(i+n)%len(ways)]
		l.every(3*time.Second, func() { l.list(c.leading(), history.Only(c.tenant), "") })
		l.workers.Go(func() { l.followEvents(c, history.Only(c.tenant), i%2 == 0) })
	}
}

// intrude has another tenant name the session's tenant, and read or release its id.
func (s *session) intrude() {
	others := slices.DeleteFunc(slices.Concat(s.doors[s.conn.edge]...), func(c *conn) bool { return c.tenant == s.conn.tenant })
	c := others[s.random.IntN(len(others))]
	send := []transport{(*conn).unary, (*conn).overJSON, (*conn).overStream}[s.random.IntN(3)]
	caller{s.Load, c, send, s.id, time.Second}.call(history.Op{Call: []history.Call{history.Get, history.Release}[s.random.IntN(2)]})
}

// stray has a listed tenant ask for the last hop of a path alone, or for a path that it has not been given.
func (s *session) stray() {
	op := history.Op{Call: history.Reserve, Asked: history.Terms{Path: "thin", Kbps: 64}, TTL: time.Second, LastHop: true}
	for _, link := range slices.Sorted(maps.Keys(s.network.Links)) {
		if s.network.Route(s.conn.edge, link) != nil && !s.network.Tenant(s.conn.tenant).MayBook(link) && s.chance(50) {
			op.Asked.Path, op.LastHop = link, false
		}
	}
	other := s.caller
	other.id += "-astray"
	other.call(op)
}

// Search has each gateway search the fleet for an owner once a second, for the last tenant, until the load ends.
func (l *Load) Search() error {
	tenants := l.doors[l.network.Edges[0].ID]
	tenant := tenants[len(tenants)-1][0].tenant
	for _, url := range l.access.Gateways {
		c, err := dial("", url, l.access.TLS, withToken(l.access.Tokens[tenant]))
		if err != nil {
			return err
		}
		l.dialled = append(l.dialled, c)
		l.every(time.Second, func() { l.search(c, history.Only(tenant), owners[1]) })
	}
	return nil
}

// search records its answer as a listing of each edge.
func (l *Load) search(gateway *conn, scope history.Scope, owner string) {
	ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
	defer cancel()
	listing, found := history.Listing{Scope: scope, Owner: owner, Sent: l.Now()}, map[string][]history.Reservation{}
	request := &pb.ListRequest{PageSize: 50, Owner: owner}
	for more := true; more; more = request.GetPageToken() != "" {
		page, err := gateway.admission.List(ctx, request)
		if err != nil {
			return
		}
		for _, r := range page.GetReservations() {
			found[r.GetEdge()] = append(found[r.GetEdge()], l.reservation(r.GetEdge(), r))
		}
		listing.Incomplete = listing.Incomplete || page.GetIncomplete()
		request.PageToken = page.GetNextPageToken()
	}
	listing.Done, listing.Searched = l.Now(), true
	for _, edge := range l.network.Edges {
		listing.Edge, listing.Items = edge.ID, found[edge.ID]
		l.note(func(r *history.Record) { r.Listings = append(r.Listings, listing) })
	}
}
