package operator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const (
	// clusterMaxAge keeps any number of open pages down to one round of questions a second.
	clusterMaxAge = 900 * time.Millisecond
	mostRefused   = 30
)

// GetCluster implements StatusService.
func (s *Service) GetCluster(ctx context.Context, r *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	var after time.Time
	if r.Fresh {
		after = time.Now()
	}
	// Others share the result, so this caller's leaving must not spoil it.
	all := s.cluster.get(after, func() *overview { return s.look(context.WithoutCancel(ctx)) })
	return all.answer(r), nil
}

// overview is one look at the cluster, which any number of callers share.
type overview struct {
	*v1.GetClusterResponse
	reach    reach
	machines reach // Of the steward machines alone. It is measured only if a steward has no leader in reach.
}

// lookTime keeps a look, with the search for a steward machine before it, within the time that commands and the page wait.
const lookTime = 6 * time.Second

func (s *Service) look(ctx context.Context) *overview {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	p := s.node.Plan()
	f := s.searchForAll(p)
	f.run(ctx)
	s.Pause()
	edges := standingsOf(p, f.books())
	var fleet, machines []unit.NodeID
	if len(f.missing) > 0 || slices.ContainsFunc(edges, func(e standing) bool { return e.silent }) {
		fleet = p.Unretired()
	}
	if len(f.missing) > 0 && p.HasStewardMachines() {
		machines = p.Hosts()
	}
	f.budget = max(f.budget, smallFleet/2)
	f.hearOut(ctx, slices.Concat(crossSection(p, fleet), crossSection(p, machines), worthAsking(p, edges)))
	o := &overview{reach: f.measureReach(ctx, fleet), machines: f.measureReach(ctx, machines)}
	addOwnWords(f, edges)
	s.Pause()
	o.GetClusterResponse = describeCluster(p, s.node.Self(), f.books(), f.words, edges)
	now, confirmed := s.now()
	o.GatheredAt, o.TimeConfirmed = timestamppb.New(now), confirmed
	return o
}

func (all overview) answer(r *v1.GetClusterRequest) *v1.GetClusterResponse {
	links := all.Links
	if filter := strings.ToLower(r.LinkFilter); filter != "" {
		links = slices.DeleteFunc(slices.Clone(links), func(l *v1.Link) bool { return !strings.Contains(strings.ToLower(l.Id), filter) })
	}
	out := &v1.GetClusterResponse{
		Cluster: all.Cluster, SeenFrom: all.SeenFrom, GatheredAt: all.GatheredAt, TimeConfirmed: all.TimeConfirmed, PlanVersion: all.PlanVersion,
		Stewards: all.Stewards, Edges: all.Edges, Links: links, LinkCount: all.LinkCount, Rejects: all.Rejects,
		MostRefused: all.MostRefused, Problems: all.Problems, FeatureVersion: all.FeatureVersion, LongestFreeze: all.LongestFreeze,
		Outages: all.Outages, Stranded: all.Stranded,
		MatchingLinks: uint32(len(links)), FrozenKbps: all.FrozenKbps, FrozenLinks: all.FrozenLinks,
	}
	if out.RefusingLinks = uint32(len(all.MostRefused)); !r.AllRefused {
		out.MostRefused = all.MostRefused[:min(len(all.MostRefused), mostRefused)]
	}
	if r.Links > 0 && r.Links < out.MatchingLinks {
		out.Links = links[:r.Links]
	}
	if (all.reach.isCutOff() || all.machines.isCutOff()) && !r.UnreachedAreDown {
		out.CutOff, out.Unreached, out.Problems = true, all.elsewhere(), []*v1.Problem{all.cutOffProblem()}
	}
	return out
}

// rankRefusing lists the links to upgrade. Refusals alone would let one huge request, or one edge's
// fault, put a link that has room above those that have none.
func rankRefusing(links []*v1.Link) []*v1.Link {
	refusing := slices.DeleteFunc(slices.Clone(links), func(l *v1.Link) bool { return l.RefusedKbps == 0 })
	// A link's fill wavers below the promise while it refuses, and its reports may be old.
	const nearlyFull = 0.9
	room := func(l *v1.Link) int {
		if l.ReservedKbps >= nearlyFull*l.CapacityKbps || len(l.FullClasses) > 0 {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(refusing, func(a, b *v1.Link) int {
		return cmp.Or(cmp.Compare(room(a), room(b)), cmp.Compare(b.RefusedKbps, a.RefusedKbps))
	})
	return refusing
}

func describeCluster(p *plan.Plan, self unit.NodeID, stewards []heard, words map[unit.NodeID]heard, edges []standing) *v1.GetClusterResponse {
	out := &v1.GetClusterResponse{
		Cluster:        p.Cluster,
		SeenFrom:       nodeName(p, self),
		GatheredAt:     timestamppb.Now(),
		PlanVersion:    uint32(p.Version),
		FeatureVersion: uint32(p.FeatureVersion()),
		LongestFreeze:  durationpb.New(p.MaxTTL + p.Lease),
		Outages:        DescribeOutages(p),
	}
	for i := range p.Links {
		if p.Links[i].Capacity > 0 {
			out.LinkCount++
		}
	}
	silent := slices.DeleteFunc(p.Hosts(), func(id unit.NodeID) bool { return edges[id].answers() })
	for i, h := range stewards {
		out.Stewards = append(out.Stewards, describeSteward(p, unit.StewardID(i), h, words, silent))
		if h.Books != nil {
			out.Links = append(out.Links, DescribeLinks(p, h.Books)...)
		}
	}
	slices.SortFunc(out.Links, func(a, b *v1.Link) int {
		return cmp.Or(cmp.Compare(Fill(b), Fill(a)), cmp.Compare(a.Id, b.Id))
	})
	out.MostRefused = rankRefusing(out.Links)
	for _, l := range out.Links {
		if l.FrozenKbps > 0 {
			out.FrozenKbps += l.FrozenKbps
			out.FrozenLinks++
		}
	}

	var total view.Rejects
	for _, id := range p.Unretired() {
		out.Edges = append(out.Edges, edges[id].describe(p, id, out.GatheredAt.AsTime()))
		for reason, n := range edges[id].Rejects {
			total[reason] += n
		}
	}
	out.Rejects = describeRejects(total)
	sumStranded(out, p, edges)
	more := slices.Concat(fenceProblems(p, edges, out.Edges), []edgeProblem{pathlessProblem, strandedProblem(out)}, backupProblems(p, edges))
	out.Problems = findProblems(withFaultsOfDraining(out, p, edges), more...)
	out.Problems = append(out.Problems, missedProblems(p, stewards, silent)...)
	out.Problems = append(out.Problems, slices.Concat(trialProblems(p), outageProblems(p), detourProblems(p, edges))...)
	return out
}

// describeSteward says, of a steward without a leader, what has become of each member. The silent nodes are those that could be members.
func describeSteward(p *plan.Plan, id unit.StewardID, h heard, words map[unit.NodeID]heard, silent []unit.NodeID) *v1.Steward {
	out := &v1.Steward{Id: p.Stewards[id].Name}
	if h.Books != nil {
		out.Leader, out.PlanVersion = nodeName(p, h.from), uint32(h.Books.Plan)
		out.Voters, out.Learners = nodeNames(p, h.Books.Voters), nodeNames(p, h.Books.Learners)
		return out
	}
	retired := func(id unit.NodeID) bool { return int(id) < len(p.Nodes) && p.Nodes[id].State == plan.Retired }
	// A node is retired only once its replicas have moved, so such a founder is no member.
	voters, newest := slices.DeleteFunc(slices.Clone(p.Stewards[id].Founders), retired), replica{}
	replicas := map[unit.NodeID]*replica{}
	var needed, held uint64
	for _, node := range slices.Sorted(maps.Keys(words)) {
		other := words[node]
		if other.err != nil {
			continue
		}
		r := other.replicaOf(id)
		if r != nil && r.Generation != p.Stewards[id].Generation {
			r = nil
		}
		if r != nil {
			needed, held = max(needed, r.Needs), max(held, r.Holds)
		}
		if replicas[other.from] = r; r != nil && len(r.Voters) > 0 && (newest.Voters == nil || r.after(&newest)) {
			voters, newest = r.Voters, *r
		}
	}
	isUnasked := func(node unit.NodeID) bool {
		_, asked := words[node]
		return !asked && int(node) < len(p.Nodes) && !retired(node)
	}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(possibleHosts(p), voters)))) {
		if isUnasked(node) {
			out.Unasked++
		}
	}
	// The founders may have been replaced long ago. Only if no other node could hold a replica are they known to have lost theirs.
	if newest.Voters == nil && (out.Unasked > 0 || slices.ContainsFunc(silent, func(id unit.NodeID) bool { return !slices.Contains(voters, id) })) {
		return out
	}
	if newest.Voters == nil && len(p.Stewards[id].Seats) > 0 { // An edge that founded it has handed its replica over, and not lost it.
		voters = slices.DeleteFunc(voters, func(founder unit.NodeID) bool {
			_, answered := replicas[founder]
			return answered && !p.Nodes[founder].StewardMachine
		})
	}
	var dark, waiting, lost []unit.NodeID
	for _, member := range voters {
		switch r, answered := replicas[member]; {
		case isUnasked(member):
		case !answered && retired(member):
			lost = append(lost, member)
		case !answered:
			dark = append(dark, member)
		case r == nil:
			lost = append(lost, member)
		case r.Waiting:
			waiting = append(waiting, member)
		}
	}
	out.Voters, out.Dark, out.Waiting, out.Lost = nodeNames(p, voters), nodeNames(p, dark), nodeNames(p, waiting), nodeNames(p, lost)
	out.Forgetful = held < needed
	return out
}

// replicaOf is nil unless the node has a replica of the steward.
func (r *reply) replicaOf(id unit.StewardID) *replica {
	for _, seen := range r.Sightings {
		if seen.Steward == id && seen.Replica != nil {
			return seen.Replica
		}
	}
	return nil
}

func describeRejects(r view.Rejects) *v1.Rejects {
	return &v1.Rejects{
		LinkFull:      float64(r[call.LinkFull]),
		QuotaOnItsWay: float64(r[call.QuotaOnItsWay]),
		CutOff:        float64(r[call.CutOff]),
		CatchingUp:    float64(r[call.CatchingUp]),
		ClockSuspect:  float64(r[call.ClockSuspect]),
		LinkDown:      float64(r[call.LinkDown]),
		Kept:          float64(r[call.Kept]),
		OverLimit:     float64(r[call.OverLimit]),
	}
}

func describeLabels(labels []plan.Label) map[string]string {
	if len(labels) == 0 {
		return nil
	}
	out := make(map[string]string, len(labels))
	for _, l := range labels {
		out[l.Key] = l.Value
	}
	return out
}

// timestamp leaves the zero time unset.
func timestamp(t unit.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.Std())
}
