package operator

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/scenario"
)

// BenchmarkRefresh is what one refresh of the live page costs the edge that serves it.
func BenchmarkRefresh(b *testing.B) {
	p := placement.Found(must(scenario.New("steady", scenario.Options{Edges: 1000})).Topology, "test")
	replies := make([][]byte, len(p.Stewards))
	for i := range replies {
		books := view.Steward{Steward: unit.StewardID(i)}
		for id, l := range p.Links {
			if l.Steward == books.Steward {
				books.Links = append(books.Links, view.Link{Link: unit.LinkID(id), Capacity: l.Capacity, Quota: l.Capacity, Reserved: unit.Kbps(id)})
			}
		}
		for _, id := range sharers(p, books.Steward) {
			books.Edges = append(books.Edges, view.Standing{Node: id, Horizon: 2e18, Quota: unit.Gbps, SilentFor: 5e9, Condition: view.Condition{Release: "v0.0.0-20300501120000-0123456789ab", Features: 1}})
		}
		replies[i] = codec.Marshal(&reply{Leading: true, Books: &books})
	}
	decode := func() []heard {
		all := make([]heard, len(replies))
		for i := range all {
			must(0, codec.Unmarshal(replies[i], &all[i].reply))
		}
		return all
	}
	all := decode()
	cluster := describeCluster(p, 0, all, nil, standingsOf(p, all))
	cluster.Links = cluster.Links[:30]
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			decode()
		}
	})
	b.Run("describe", func(b *testing.B) {
		for b.Loop() {
			describeCluster(p, 0, all, nil, standingsOf(p, all))
		}
	})
	b.Run("json", func(b *testing.B) {
		for b.Loop() {
			b.SetBytes(int64(len(must(protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(cluster)))))
		}
	})
}
