package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestALeaderlessStewardsRemedyFollowsItsMembers(t *testing.T) {
	// Each letter is a member that is dark, has lost its replica, is waiting, or takes part.
	for members, want := range map[string]string{
		"wwwdd": "one may be enough. Otherwise 'headroom attest",
		"wtddd": "Power up at least 1 of",
		"tlddd": "Power up at least 2 of",
		"tlllw": "Too few replicas are left. 'headroom refound",
		"tttdd": "Enough others run",
		"ttttt": "Enough members run",
	} {
		synctest.Test(t, func(t *testing.T) {
			f, p := newFleet(t)
			// The members have all moved since the founding, and only one founder knows where to.
			others := outsiders(p)
			asker, voters := f.nodes[others[0]], others[1:6]
			f.nodes[p.Stewards[plan.Arbiter].Founders[0]].stewards[plan.Arbiter] = view.Steward{Voters: voters}
			var dark []unit.NodeID
			for i, id := range voters {
				switch n := f.nodes[id]; members[i] {
				case 'd':
					n.dead, dark = true, append(dark, id)
				case 'w':
					n.stewards[plan.Arbiter] = view.Steward{Voters: voters, WaitsFor: voters[3:]}
				case 't':
					n.stewards[plan.Arbiter] = view.Steward{Voters: voters}
				}
			}
			c := must(asker.GetCluster(t.Context(), &v1.GetClusterRequest{}))
			if !slices.Equal(c.Stewards[0].Dark, nodeNames(p, dark)) || !strings.Contains(c.Problems[0].Remedy, want) || !c.Problems[0].Critical {
				t.Errorf("%s: got %v and %v", members, c.Stewards[0], c.Problems[0])
			}
		})
	}
}

func TestOnlyASilentEdgeThatMayHoldQuotaIsSaidToFreezeIt(t *testing.T) {
	for _, c := range []struct {
		quota  float64
		leader string
		frozen bool
	}{{1, "e1", true}, {0, "", true}, {0, "e1", false}} {
		problems := findProblems(&v1.GetClusterResponse{
			Stewards: []*v1.Steward{{Id: "s", Leader: c.leader}}, Edges: []*v1.EdgeSummary{{Id: "e0", Health: v1.Health_HEALTH_SILENT, QuotaKbps: c.quota}},
		})
		if last := problems[len(problems)-1]; !strings.Contains(last.Text, "silent: e0") || strings.Contains(last.Remedy, "fence end") != c.frozen {
			t.Errorf("%+v: got %v", c, problems)
		}
	}
}

func TestAnEdgesHealthIsItsLatestWord(t *testing.T) {
	well := view.Standing{SilentFor: time.Second, Condition: view.Condition{Release: "v2"}}
	stalled := view.Standing{SilentFor: 5 * time.Second, Condition: view.Condition{Release: "v2", DiskStalled: true}}
	older := view.Standing{SilentFor: 9 * time.Second, Condition: view.Condition{Release: "v1"}}
	for want, accounts := range map[v1.Health][]view.Standing{
		v1.Health_HEALTH_DISK_STALLED: {older, stalled, older},
		v1.Health_HEALTH_OK:           {stalled, well, older},
		v1.Health_HEALTH_SILENT:       {{Silent: true, Condition: stalled.Condition}},
		v1.Health_HEALTH_STOPPED:      {{Silent: true, Closed: true, Condition: well.Condition}},
	} {
		var s standing
		for _, a := range accounts {
			s.add(a)
		}
		if got := s.health(&plan.Node{}); got != want || s.Release != "v2" {
			t.Errorf("got %v of release %s, want %v", got, s.Release, want)
		}
	}
}

func TestLinksAreRankedByWhatAllEdgesRefused(t *testing.T) {
	_, p := newFleet(t)
	refusing := func(node unit.NodeID, silent bool, refused ...view.Refusal) view.Standing {
		return view.Standing{Node: node, Silent: silent, Condition: view.Condition{Refused: refused}}
	}
	stewards := make([]heard, len(p.Stewards))
	stewards[0].Books = &view.Steward{
		Links: []view.Link{{Link: 0}, {Link: 1, Quota: unit.Gbps, Reserved: unit.Gbps}, {Link: 2}},
		Edges: []view.Standing{
			refusing(0, false, view.Refusal{Link: 0, Rate: 30}, view.Refusal{Link: 1, Rate: 50}),
			refusing(1, false, view.Refusal{Link: 0, Rate: 30}),
			refusing(2, true, view.Refusal{Link: 2, Rate: 99}),
		},
	}
	ranked := describeCluster(p, 0, stewards, nil, standingsOf(p, stewards)).MostRefused
	if len(ranked) != 2 || ranked[0].Id != "up0" || ranked[1].Id != "shared" || ranked[1].RefusedKbps != 60 {
		t.Errorf("got %v", ranked)
	}
}

func TestOnlyASilentEdgeIsForfeited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		others, steward := outsiders(p), p.Links[0].Steward
		via, edge, leader := f.nodes[others[0]], others[1], f.nodes[p.Stewards[steward].Founders[0]]
		agreed := time.Now().Add(24 * time.Hour) // The wall clock of the node that is asked is a day behind.
		via.edge.Clock = view.Clock{Now: unit.TimeOf(agreed), Trusted: true}
		shown := timestamppb.New(agreed.Add(-time.Minute))
		for _, c := range []struct {
			dead     bool
			standing view.Standing
			want     codes.Code
		}{
			{false, view.Standing{Silent: true, SilentFor: time.Hour}, codes.FailedPrecondition},
			{true, view.Standing{Silent: true, SilentFor: time.Second}, codes.FailedPrecondition},
			{true, view.Standing{SilentFor: time.Hour}, codes.Unavailable},
			{true, view.Standing{Silent: true, SilentFor: time.Hour}, codes.OK},
		} {
			c.standing.Node, c.standing.Quota, f.nodes[edge].dead = edge, 1, c.dead
			f.seat(leader.id, view.Steward{Steward: steward, Edges: []view.Standing{c.standing}})
			_, err := via.Forfeit(WithToken(t.Context(), "admin"), &v1.ForfeitRequest{Edge: p.Nodes[edge].Name, SilentSince: shown})
			synctest.Wait()
			if freed := len(leader.stewards[steward].Edges) == 0; status.Code(err) != c.want || freed != (c.want == codes.OK) {
				t.Errorf("%+v: freed %v, %v", c, freed, err)
			}
		}
	})
}

func TestTheFeatureVersionNeedsEveryEdgeAndNeverFalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		via := f.nodes[outsiders(p)[0]]
		withFeatures := func(features plan.Features) *plan.Plan {
			return placement.Amend(p, func(next *plan.Plan) { next.Features = features })
		}
		propose(t, via, "admin", withFeatures(0), codes.InvalidArgument, "older than the cluster")
		propose(t, via, "admin", withFeatures(plan.SupportedFeatures+1), codes.FailedPrecondition, "supports only up to")

		all := []heard{{from: 0, reply: reply{Features: 3}}, {from: 1, reply: reply{Features: 2}}, {from: 2, err: ErrNotAdmin}}
		if err := checkSupport(p, 3, all); err == nil || !strings.HasSuffix(err.Error(), ": e1, e2") || checkSupport(p, 2, all[:2]) != nil {
			t.Errorf("got %v", err)
		}
	})
}
