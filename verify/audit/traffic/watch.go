package traffic

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

func (l *Load) list(c *conn, scope history.Scope, owner string) {
	ctx, cancel := context.WithTimeout(l.ctx, 2*time.Second)
	defer cancel()
	listing := history.Listing{Edge: c.edge, Scope: scope, Owner: owner, Sent: l.Now()}
	request := &pb.ListRequest{PageSize: 200, Owner: owner}
	for more := true; more; more = request.GetPageToken() != "" {
		page, err := c.admission.List(ctx, request)
		if err != nil {
			return
		}
		for _, r := range page.GetReservations() {
			listing.Items = append(listing.Items, l.reservation(c.edge, r))
		}
		listing.Incomplete = listing.Incomplete || page.GetIncomplete()
		request.PageToken = page.GetNextPageToken()
	}
	listing.Done = l.Now()
	l.note(func(r *history.Record) { r.Listings = append(r.Listings, listing) })
}

func (l *Load) askEdge(c *conn) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	reply, err := c.leading().status.GetEdge(ctx, &pb.GetEdgeRequest{})
	if err != nil {
		return
	}
	seen := history.EdgeStatus{Edge: c.edge, Done: l.Now(), Release: reply.GetVersion(), Paired: reply.GetPair().GetPaired(), Horizons: map[string]time.Duration{}}
	for _, share := range reply.GetShares() {
		seen.Fenced = seen.Fenced || share.GetFenced()
		if share.GetHorizon() != nil {
			seen.Horizons[l.firstName(share.GetLink())] = l.offset(share.GetHorizon())
		}
	}
	for _, backup := range reply.GetBackups() {
		seen.Backups = append(seen.Backups, backup.GetEdge())
	}
	l.note(func(r *history.Record) { r.Edges = append(r.Edges, seen) })
}

// watchLink asks after a link through each edge in turn, so that no fault blinds it for long.
func (l *Load) watchLink(link string) {
	turn := 0
	l.every(150*time.Millisecond, func() {
		turn += 4
		c := l.conns[l.network.Edges[turn%len(l.network.Edges)].ID]
		l.workers.Go(func() { l.askLink(c, link) })
	})
}

func (l *Load) askLink(c *conn, link string) {
	ctx, cancel := context.WithTimeout(l.ctx, 500*time.Millisecond)
	defer cancel()
	sent := l.Now()
	reply, err := c.status.GetLink(ctx, &pb.GetLinkRequest{Id: l.network.FullName(link)})
	if status.Code(err) == codes.NotFound {
		reply, err = c.status.GetLink(ctx, &pb.GetLinkRequest{Id: link + history.NewName})
	}
	if err != nil {
		return
	}
	seen := history.LinkStatus{Link: link, Leader: reply.GetLeader(), Sent: sent, Done: l.Now(), Frozen: map[string]time.Duration{}}
	seen.FrozenKbps, seen.Quota = history.Kbps(reply.GetLink().GetFrozenKbps()), map[string]history.Kbps{}
	for _, holder := range reply.GetHolders() {
		if holder.GetUnknown() {
			seen.Unknown = append(seen.Unknown, holder.GetEdge())
		} else if holder.GetQuotaKbps() == 0 {
			continue
		}
		if holder.GetHealth() == pb.Health_HEALTH_FENCED || holder.GetUnknown() {
			seen.Fenced = append(seen.Fenced, holder.GetEdge())
		}
		seen.Holders = append(seen.Holders, holder.GetEdge())
		seen.Quota[holder.GetEdge()] += history.Kbps(holder.GetQuotaKbps())
		// A new leader may list a fenced edge as silent too, for a moment. The fence's horizon is the one to keep.
		if _, listed := seen.Frozen[holder.GetEdge()]; holder.GetReturnsAt() != nil && (!listed || holder.GetHealth() == pb.Health_HEALTH_FENCED) {
			seen.Frozen[holder.GetEdge()] = l.offset(holder.GetReturnsAt())
		}
	}
	l.note(func(r *history.Record) { r.Links = append(r.Links, seen) })
}

// Leader is the node last seen to lead a link's steward, or empty.
func (l *Load) Leader(link string) (leader string) {
	l.note(func(r *history.Record) {
		for _, seen := range slices.Backward(r.Links) {
			if seen.Link == link {
				leader = seen.Leader
				return
			}
		}
	})
	return leader
}

// Steward is one that has a leader.
type Steward struct {
	ID     string
	Voters []string // its leader first
	Links  []string
}

// Stewards are those with a leader, in the order that the cluster gives.
func (l *Load) Stewards() (stewards []Steward, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
	defer cancel()
	reply, err := l.conns[l.network.Edges[0].ID].status.GetCluster(ctx, &pb.GetClusterRequest{})
	for _, seen := range reply.GetStewards() {
		leader := seen.GetLeader()
		if leader == "" {
			continue
		}
		steward := Steward{ID: seen.GetId(), Voters: append([]string{leader}, slices.DeleteFunc(seen.GetVoters(), func(id string) bool { return id == leader })...)}
		for _, link := range reply.GetLinks() {
			if link.GetSteward() == steward.ID {
				steward.Links = append(steward.Links, l.firstName(link.GetId()))
			}
		}
		slices.Sort(steward.Links)
		stewards = append(stewards, steward)
	}
	return stewards, err
}

// Voters are the voters of a link's steward, its leader first.
func (l *Load) Voters(link string) ([]string, error) {
	stewards, err := l.Stewards()
	for _, steward := range stewards {
		if slices.Contains(steward.Links, link) {
			return steward.Voters, nil
		}
	}
	return nil, cmp.Or(err, errors.New("no leader answered"))
}

// Backups are those that an edge was last seen to have.
func (l *Load) Backups(edge string) (backups []string) {
	l.note(func(r *history.Record) {
		for _, seen := range slices.Backward(r.Edges) {
			if seen.Edge == edge {
				backups = seen.Backups
				return
			}
		}
	})
	return backups
}

// EarlierFences are the names of an edge's fences that are ended only by name.
func (l *Load) EarlierFences(edge string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
	defer cancel()
	reply, err := l.conns[edge].status.GetEdge(ctx, &pb.GetEdgeRequest{})
	for _, fence := range reply.GetFences() {
		if fence.GetEarlier() {
			names = append(names, fence.GetName())
		}
	}
	return names, err
}
