package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
)

// This file is for the commands whose TARGET is an edge, region:NAME or all.

const (
	everyEdge    = topology.AllEdges
	regionPrefix = "region:"
	// atOnce is how many edges a command deals with at a time.
	atOnce = 64
)

func isOneEdge(target string) bool {
	return target != everyEdge && !strings.HasPrefix(target, regionPrefix)
}

// getCluster takes no shared view, since a command acts on it, and it could be from before the command began.
func (a *admin) getCluster() (*v1.GetClusterResponse, error) {
	return widestView(a.cmd.Context(), a.lines, &v1.GetClusterRequest{Links: 1, Fresh: true})
}

// widestView returns the cluster as an edge sees it that is not cut off, or else as the last one that answered does.
func widestView(ctx context.Context, all *lines, request *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	var last *v1.GetClusterResponse
	_, err := throughAny(ctx, all, callTimeout, func(ctx context.Context, l *line) (*v1.GetClusterResponse, error) {
		view, err := l.Status.GetCluster(ctx, request)
		if err != nil {
			return nil, err
		}
		last = view
		if view.CutOff {
			return nil, status.Error(codes.Unavailable, "the edge is cut off")
		}
		return view, nil
	})
	if last != nil {
		return last, nil
	}
	return nil, err
}

func (a *admin) getEdge(name string) (*v1.GetEdgeResponse, error) {
	return throughAny(a.cmd.Context(), a.lines, callTimeout, func(ctx context.Context, l *line) (*v1.GetEdgeResponse, error) {
		return l.Status.GetEdge(ctx, &v1.GetEdgeRequest{Id: name})
	})
}

// edgesOf returns the cluster as it is now, and its edges that a target names.
func (a *admin) edgesOf(target string) (*v1.GetClusterResponse, []*v1.EdgeSummary, error) {
	cluster, err := a.getCluster()
	if err != nil {
		return nil, nil, err
	}
	edges, err := selectEdges(cluster, target)
	return cluster, edges, err
}

func hasOldTopology(cluster *v1.GetClusterResponse) error {
	return fmt.Errorf("%s has an old topology; try again, or give another edge with --edge", cluster.SeenFrom)
}

func selectEdges(cluster *v1.GetClusterResponse, target string) ([]*v1.EdgeSummary, error) {
	region, isRegion := strings.CutPrefix(target, regionPrefix)
	newer := func(s *v1.Steward) bool { return s.PlanVersion > cluster.PlanVersion }
	if !isOneEdge(target) && slices.ContainsFunc(cluster.Stewards, newer) {
		return nil, hasOldTopology(cluster)
	}
	var edges []*v1.EdgeSummary
	var regions []string
	for _, e := range cluster.Edges {
		name := strings.TrimPrefix(target, topology.EdgePrefix)
		if target == everyEdge || isRegion && e.Region == region || e.Id == name || e.StandbyOf == name && name != "" {
			edges = append(edges, e)
		}
		if !slices.Contains(regions, e.Region) {
			regions = append(regions, e.Region)
		}
	}
	switch {
	case len(edges) > 0:
		return edges, nil
	case isRegion:
		return nil, fmt.Errorf("the cluster has no region %q; it has %s", region, someOf(regions))
	}
	return nil, fmt.Errorf("the cluster has no edge %q; give an edge, region:NAME or all", target)
}

// forEach calls f for several items at once. It returns the names of those for which f succeeded, and
// one error for all the others, in which those that failed alike share a line.
func forEach[T any](items []T, name func(T) string, f func(T) error) (done []string, _ error) {
	return forEachListing(someOf, items, name, f)
}

// forEachListing is forEach with another way to list the names on a line.
func forEachListing[T any](list func([]string) string, items []T, name func(T) string, f func(T) error) (done []string, _ error) {
	outcomes := make([]error, len(items))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, item := range items {
		group.Go(func() error {
			outcomes[i] = plainError(f(item))
			return nil
		})
	}
	_ = group.Wait() // The failures are in outcomes.
	var causes []string
	failed := map[string][]string{}
	for i, err := range outcomes {
		if err == nil {
			done = append(done, name(items[i]))
			continue
		}
		if failed[err.Error()] == nil {
			causes = append(causes, err.Error())
		}
		failed[err.Error()] = append(failed[err.Error()], name(items[i]))
	}
	var errs []error
	for _, cause := range causes {
		errs = append(errs, fmt.Errorf("%s: %s", list(failed[cause]), cause))
	}
	return done, errors.Join(errs...)
}
