package book

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

func TestATenantsKeysNeverChange(t *testing.T) {
	if got := KeyIn("isp-b", "r1"); got != (Key{0xf60c1e4e3b48f39b, 0x952dcc102bbece3d}) || got == KeyIn("isp-", "br1") {
		t.Errorf("the key is %#x", got)
	}
}

func TestASearchFindsJustItsTenantInSlotsThatOthersHaveHad(t *testing.T) {
	b, tenants := New(), []unit.Tenant{unit.DefaultTenant, "a", "b"}
	whose := map[Key]unit.Tenant{}
	put := func(tenant unit.Tenant, id string) {
		var e Entry
		text := AppendTenant(AppendText(nil, &e, id, "", "home"), &e, tenant)
		b.PutBytes(KeyIn(tenant, id), text, e)
		whose[KeyIn(tenant, id)] = tenant
	}
	for i := range 3000 {
		put(unit.DefaultTenant, fmt.Sprint("early", i))
	}
	for i := range 3000 {
		put(tenants[(i+1)%3], "brief")
		b.End(KeyIn(tenants[(i+1)%3], "brief"), 1)
		delete(whose, KeyIn(tenants[(i+1)%3], "brief"))
		put(tenants[i%3], fmt.Sprint(i/3))
	}
	for _, owner := range []string{"", "home"} {
		found := 0
		for _, tenant := range tenants {
			f, visit := Filter{Tenant: tenant, Owner: owner}, func(k Key, text []byte, _ Entry) {
				if found++; whose[k] != tenant {
					t.Fatalf("%s finds %s", tenant.Name(), text)
				}
			}
			for cursor := b.Search(f, 0, 7, visit); cursor != 0; {
				cursor = b.Search(f, cursor, 7, visit)
			}
		}
		if found != len(whose) {
			t.Errorf("%d of %d are found", found, len(whose))
		}
	}
}

func TestASearchByOwnerGoesOnWhateverEndsBetweenItsPages(t *testing.T) {
	const size = 4000
	b, random := New(), rand.New(rand.NewPCG(1, 1))
	owed := map[Key]bool{}
	for i := range size {
		putOwned(b, i, 3)
		owed[KeyOf(strconv.Itoa(i))] = i%3 == 0
	}
	churned := map[Key]bool{}
	f, visit := Filter{Owner: "home-0"}, func(k Key, text []byte, _ Entry) {
		if !owed[k] && !churned[k] {
			t.Fatalf("%s is found again, or is another's", text)
		}
		if owed[k] = false; random.IntN(2) == 0 {
			b.End(k, 1)
		}
	}
	for cursor := b.Search(f, 0, 3, visit); cursor != 0; cursor = b.Search(f, cursor, 3, visit) {
		ended, put := KeyOf(strconv.Itoa(random.IntN(size))), size+random.IntN(size)
		b.End(ended, 1)
		putOwned(b, put, 3)
		owed[ended], churned[KeyOf(strconv.Itoa(put))] = false, put%3 == 0
	}
	if slices.Contains(slices.Collect(maps.Values(owed)), true) {
		t.Error("some that were live throughout are missed")
	}
}

func TestASearchByOwnerCostsTheSameInALargerTable(t *testing.T) {
	cost := func(size int) work.Cost {
		b, pacer, found := New(), new(work.Pacer), 0
		for i := range size {
			putOwned(b, i, size/4)
		}
		b.CountIn(pacer)
		if next := b.Search(Filter{Owner: "home-7"}, 0, 100, func(Key, []byte, Entry) { found++ }); next != 0 || found != 4 {
			t.Fatalf("among %d it finds %d, and goes on from %d", size, found, next)
		}
		return pacer.Spent()
	}
	if small, large := cost(100), cost(200_000); small != large {
		t.Errorf("it costs %d, and then %d", small, large)
	}
}

func TestAnOwnersTreeIsShallowAtAnyStride(t *testing.T) {
	const members = 1024
	o := &New().owners
	var depth func(ref) int
	depth = func(r ref) int {
		if r == nowhere {
			return 0
		}
		return 1 + max(depth(o.at(r).lower), depth(o.at(r).higher))
	}
	for stride := uint32(1); stride <= 1024; stride++ {
		clear(o.roots)
		for i := range uint32(members) {
			o.add(1, i*stride)
		}
		if d := depth(o.roots[1]); d > 40 {
			t.Fatalf("at a stride of %d it has %d levels", stride, d)
		}
	}
}

// putOwned deals entries out among so many owners.
func putOwned(book *Book, i, owners int) {
	var e Entry
	id := strconv.Itoa(i)
	text := AppendText(nil, &e, id, "", "home-"+strconv.Itoa(i%owners))
	book.PutBytes(KeyOf(id), text, e)
}

func BenchmarkOwners(b *testing.B) {
	for _, size := range []int{15_000, 1_500_000} {
		book := New()
		for i := range size {
			putOwned(book, i, size/4)
		}
		b.Run(fmt.Sprint("search/", size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				f, visit := Filter{Owner: "home-" + strconv.Itoa(i%(size/4))}, func(Key, []byte, Entry) {}
				for cursor := book.Search(f, 0, 100, visit); cursor != 0; {
					cursor = book.Search(f, cursor, 100, visit)
				}
			}
		})
		for _, owners := range []int{size / 4, 1} {
			b.Run(fmt.Sprintf("replace/%d/owners=%d", size, owners), func(b *testing.B) {
				for i := range size {
					putOwned(book, i, owners)
				}
				for i := 0; b.Loop(); i = (i + 7919) % size {
					book.End(KeyOf(strconv.Itoa(i)), 1)
					putOwned(book, i, owners)
				}
			})
		}
	}
}
