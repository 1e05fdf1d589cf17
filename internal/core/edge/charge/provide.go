package charge

import (
	"cmp"
	"time"

	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file works out how much quota each share should hold for the reservations that are not covered. One needs all of its links,
// so quota beyond what the tightest of them can match would only be kept from other edges.

// Surveys are this far apart, or further if there are many routes.
const (
	surveyRest   = 5 * time.Millisecond
	restPerRoute = 50 * time.Microsecond
)

type provider struct {
	survey   work.Job // Nil unless one is under way.
	notTill  unit.Mono
	provided []*quota.Share // The last survey found these.
}

// survey is one look at every route, the most important class first.
type survey struct {
	quota      *quota.Accounts
	shares     []*quota.Share
	provisions map[*quota.Share]*quota.Provision
	given      map[behind]unit.Kbps
	unfit      bool // Some use is not known to fit its quota.
}

// behind stands for the routes that cross a share, and have the same tightest one.
type behind struct{ share, tightest *quota.Share }

// Provide does a slice of that work, and returns when there is more. It stops tracking the cover once all use fits. Every route must be bound.
func (b *Books) Provide(now unit.Mono) unit.Mono {
	p := &b.provider
	if p.survey == nil && b.tracksCover() && b.Quota.ProvisionsStale && now >= p.notTill {
		p.survey, b.Quota.ProvisionsStale = b.newSurvey(), false
	}
	if p.survey != nil && b.Router.Pacer.Run(p.survey) {
		p.survey, p.notTill = nil, now.Add(max(surveyRest, time.Duration(len(b.Routes.ByNumber))*restPerRoute))
	}
	if p.survey == nil && b.tracksCover() && b.Quota.ProvisionsStale {
		return p.notTill
	}
	return unit.Never
}

func (b *Books) newSurvey() work.Job {
	v := &survey{quota: b.Quota, provisions: map[*quota.Share]*quota.Provision{}, given: map[behind]unit.Kbps{}}
	pacer, filed, next := b.Router.Pacer, len(b.Routes.ByNumber), 0
	return work.InOrder(
		work.Count(filed*max(1, len(b.Router.Plan.Classes)), func(i int) {
			pacer.Spend(work.Glance)
			if r := b.Routes.ByNumber[i%filed]; r != nil && r.Span != nil && r.Rank == i/filed {
				pacer.Spend(work.Cost(len(r.Shares)) * work.Change)
				v.visit(r)
			}
		}),
		work.Each(b.provider.provided, func(s *quota.Share) {
			if pacer.Spend(work.Lookup); v.provisions[s] == nil {
				b.Quota.Provide(s, new(quota.Provision))
			}
		}),
		func() (done bool) {
			if next < len(v.shares) {
				pacer.Spend(work.Change)
				b.Quota.Provide(v.shares[next], v.provisions[v.shares[next]])
				next++
				return false
			}
			if b.provider.provided = v.shares; !v.unfit && !b.Quota.AnyOverdrawn() {
				b.Quota.CountWhole()
				b.Usage.Part, b.provider.provided = nil, nil
			}
			return true
		},
	)
}

func (v *survey) visit(r *routes.Route) {
	rest := r.Span.Rest()
	wanted := rest.Plain + rest.Streams
	if wanted == 0 {
		return
	}
	tightest, room := v.tightest(r)
	for _, s := range r.Shares {
		v.unfit = v.unfit || !s.CheckedIn() || s.Overdrawn()
		p, give := v.provisionOf(s), wanted
		if tightest != nil {
			mayFlow := min(rest.Streams, max(0, v.quota.Covered(tightest)-v.quota.Covered(s))) // Those streams need no more of the tightest.
			if left := max(0, room+mayFlow-v.given[behind{s, tightest}]); left < wanted {
				give = left - left%r.Span.Least
			}
			v.given[behind{s, tightest}] += give
		}
		p.ByRank[r.Rank] += give
		p.Least = min(cmp.Or(p.Least, quota.NoRate), r.Span.Least)
		if s == tightest {
			p.Lacks += wanted - give
		}
	}
}

// tightest returns the share of a route that has the least room for uncovered use, or nil if each has room for all.
// One that the path has left holds nothing up, since a renewal follows its path.
func (v *survey) tightest(r *routes.Route) (tightest *quota.Share, room unit.Kbps) {
	for _, s := range r.Shares {
		if most, tight := s.Prospect(); tight && (r.Home == nil || r.Home.Crosses(s)) {
			if left := most - v.quota.Covered(s); tightest == nil || left < room {
				tightest, room = s, left
			}
		}
	}
	return tightest, room
}

func (v *survey) provisionOf(s *quota.Share) *quota.Provision {
	if v.provisions[s] == nil {
		v.provisions[s], v.shares = new(quota.Provision), append(v.shares, s)
	}
	return v.provisions[s]
}
