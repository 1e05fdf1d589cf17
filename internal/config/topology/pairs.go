package topology

import (
	"fmt"
	"slices"
)

// CheckNewPairs refuses api addresses with which callers would lose an edge that has a standby. What the running topology has
// already may stay, so that its cluster can still be changed. That is why Parse lets them pass. Running may be nil.
func (t *Topology) CheckNewPairs(running *Topology) error {
	var had []string
	if running != nil {
		had = running.pairFaults()
	}
	for _, fault := range t.pairFaults() {
		if !slices.Contains(had, fault) {
			return fmt.Errorf("%s; give each half the api address at which callers reach its own machine", fault)
		}
	}
	return nil
}

func (t *Topology) pairFaults() (faults []string) {
	users := map[endpoint][]string{}
	for _, n := range t.Nodes() {
		if api, err := parseEndpoint(n.API); err == nil && api.mayBeRemote() {
			users[api] = append(users[api], n.ID)
		}
	}
	for _, e := range t.Edges {
		if e.Standby == nil {
			continue
		}
		own, noOwn := parseEndpoint(e.API)
		spare, noSpare := parseEndpoint(e.Standby.API)
		pair := fmt.Sprintf("edge %s has the api address %s and its standby %s has %s", e.ID, e.API, e.Standby.ID, e.Standby.API)
		switch {
		case noOwn != nil || noSpare != nil: // The file leaves them to the cluster.
		case own.ip.IsLoopback() != spare.ip.IsLoopback():
			faults = append(faults, pair+", so only one of them can be called from another machine")
		case own.mayBeRemote() && spare.ip.IsUnspecified():
			faults = append(faults, pair+", which would lead each caller to its own machine after a takeover")
		}
		for half, api := range []endpoint{own, spare} {
			id := []string{e.ID, e.Standby.ID}[half]
			for _, other := range users[api] {
				if other != id {
					faults = append(faults, fmt.Sprintf("%s, which is half of a pair, has the same api address as %s", id, other))
				}
			}
		}
	}
	return faults
}
