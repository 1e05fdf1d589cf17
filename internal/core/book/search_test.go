package book

import (
	"fmt"
	"strconv"
	"testing"

	"headroom/internal/core/unit"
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

// putOwned gives each owner four entries that lie far apart.
func putOwned(book *Book, i, size int) {
	var e Entry
	id := strconv.Itoa(i)
	text := AppendText(nil, &e, id, "", "home-"+strconv.Itoa(i%(size/4)))
	book.PutBytes(KeyOf(id), text, e)
}

func BenchmarkOwners(b *testing.B) {
	for _, size := range []int{15_000, 1_500_000} {
		book := New()
		for i := range size {
			putOwned(book, i, size)
		}
		b.Run(fmt.Sprint("search/", size), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				f, visit := Filter{Owner: "home-" + strconv.Itoa(i%(size/4))}, func(Key, []byte, Entry) {}
				for cursor := book.Search(f, 0, 100, visit); cursor != 0; {
					cursor = book.Search(f, cursor, 100, visit)
				}
			}
		})
		b.Run(fmt.Sprint("replace/", size), func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 7919) % size {
				book.End(KeyOf(strconv.Itoa(i)), 1)
				putOwned(book, i, size)
			}
		})
	}
}
