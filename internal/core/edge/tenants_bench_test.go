package edge_test

import (
	"fmt"
	"testing"

	"headroom/internal/core/call"
)

// BenchmarkTenants is BenchmarkReserve in a topology that lists tenants, with or without a limit for owners.
func BenchmarkTenants(b *testing.B) {
	roomy := letting{network: network{up: "100Tbps", main: "100Tbps", spare: "100Tbps"}, edgeLimit: call.MaxRate}
	limited := roomy
	limited.ownerLimit = call.MaxRate
	for _, kind := range []struct {
		name  string
		terms letting
		edit  func(*call.Request, int)
	}{
		{"default", roomy, plain},
		{"listed", roomy, func(r *call.Request, _ int) { r.Tenant = ispB }},
		{"owner-limit", limited, owned},
		{"everything", limited, func(r *call.Request, n int) { owned(r, n); r.Tenant, r.Group = ispB, fmt.Sprint("channel-", n%500) }},
	} {
		b.Run(kind.name, func(b *testing.B) {
			l := newLoaded(b, "", sizes[0], plain)
			l.applyTopology(kind.terms.parse(b))
			l.edit = kind.edit
			standing := make([]call.Request, sizes[0])
			for i, id := range l.standing {
				standing[i].ID = id
			}
			turnOver := func() {
				for range 16 {
					old, r := &standing[l.Rand.IntN(len(standing))], l.next()
					l.batch, *old = append(l.batch, call.Request{Op: call.Release, ID: old.ID, Tenant: old.Tenant}, r), r
				}
				l.submit()
			}
			for range 10_000 {
				turnOver()
			}
			l.measure(b, 16, "ns/pair", turnOver)
		})
	}
}

// BenchmarkAtomic times a Reserve and a Release in batches that reserve so many, or release them.
func BenchmarkAtomic(b *testing.B) {
	for _, parts := range []int{2, call.MaxParts} {
		b.Run(fmt.Sprint(parts), func(b *testing.B) {
			l, batches := newLoaded(b, "", sizes[0], plain), max(1, 16/parts)
			l.measure(b, float64(batches*parts), "ns/pair", func() {
				var ends []call.Request
				for range batches {
					var reserves, releases []call.Request
					for range parts {
						r := l.next()
						reserves, releases = append(reserves, r), append(releases, call.Request{Op: call.Release, ID: r.ID})
					}
					l.batch, ends = append(l.batch, patiently(atomically(reserves...))), append(ends, atomically(releases...))
				}
				l.submit()
				l.batch = append(l.batch, ends...)
			})
		})
	}
}
