package topology

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	lettingKeys = `max_ttl: 1h
classes: [{id: call}, {id: game}]
owner_limit: 200Mbps
tenants:
  - {id: isp-b, classes: [game, call], paths: [vod, tv], edge_limit: 2Gbps}
  - {id: isp-a}
`
	letting = lettingKeys + `links: [{id: l, capacity: 10G}]
edges:
  - {id: a, subscribers: ["2001:DB8:1::/48", 10.1.0.0/16, "::ffff:10.9.0.0/112", 192.0.2.7]}
  - {id: b, subscribers: 10.1.2.0/24}
  - {id: c, subscribers: []}
`
)

func TestTenantsAndSubscribersAreReadAndWritten(t *testing.T) {
	got, err := Parse("t", []byte(letting))
	if err != nil {
		t.Fatal(err)
	}
	tenants := []plan.Tenant{{ID: "isp-a"}, {ID: "isp-b", Classes: []string{"call", "game"}, Paths: []string{"tv", "vod"}, EdgeLimit: 2 * unit.Gbps}}
	prefixes := []string{"10.1.0.0/16", "10.9.0.0/16", "192.0.2.7/32", "2001:db8:1::/48"}
	if !reflect.DeepEqual(got.Tenants, tenants) || got.OwnerLimit != 200*unit.Mbps || !slices.Equal(FormatPrefixes(got.Edges[0].Subscribers), prefixes) {
		t.Errorf("it reads as %+v", got)
	}
	var text bytes.Buffer
	if err := got.Write(&text); err != nil {
		t.Fatal(err)
	}
	if again, err := Parse("t", text.Bytes()); err != nil || !reflect.DeepEqual(again, got) {
		t.Errorf("it is written as:\n%s%v", &text, err)
	}

	const network = "circuits: [{id: c, ends: [a, hub], capacity: 1G}]\nservices: [{id: tv, from: hub}]\n"
	inv, err := ParseInventory("i", []byte(lettingKeys+network+"nodes: [{id: a, edge: true, subscribers: 10.1.2.0/24}, {id: hub, subscribers: []}]"))
	if err != nil || !reflect.DeepEqual(inv.Base.Tenants, tenants) || !bytes.Equal(inv.Base.Edges[0].Subscribers, got.Edges[1].Subscribers) {
		t.Errorf("the inventory reads as %+v: %v", inv, err)
	}
	if _, err := ParseInventory("i", []byte(lettingKeys+network+"nodes: [{id: a, edge: true}, {id: hub, subscribers: 10.1.2.0/24}]")); err == nil {
		t.Error("a node that is no edge has subscribers")
	}
}

func TestMistakesInTenantsAndSubscribersAreNamed(t *testing.T) {
	for _, c := range []struct{ old, with, says string }{
		{"isp-a", "ISP-B", "line 6: tenant id \"ISP-B\" is repeated"},
		{"isp-a", "Default", "is kept for the tokens that name no tenant"},
		{"isp-a", "isp a", "must be ASCII letters"},
		{"isp-a", strings.Repeat("a", plan.MaxTenantBytes+1), "is longer than 63 bytes"},
		{"[game, call]", "[gaem]", "unknown class \"gaem\"; the classes are call, game"},
		{"[game, call]", "[]", "leave the key out to allow them all"},
		{"[vod, tv]", "[]", "paths of tenant \"isp-b\" is empty"},
		{"[vod, tv]", "null", "line 5: paths of a tenant is empty"},
		{"[vod, tv]", "[tv, tv]", "path \"tv\" is repeated"},
		{"[game, call]", "null", "line 5: classes of a tenant is empty"},
		{"[{id: call}, {id: game}]", "", "line 2: classes of the topology is empty"},
		{"2Gbps", "", "line 5: edge_limit of a tenant is empty"},
		{"2Gbps", `""`, "for no limit, leave the key out"},
		{"200Mbps", "# to be agreed", "line 3: owner_limit of the topology is empty"},
		{"2Gbps", "0Gbps", "for no limit, leave the key out"},
		{"200Mbps", "200", "line 3: owner_limit: \"200\" has no unit"},
		{"10.1.2.0/24", "10.9.0.0/16", "line 10: subscribers: 10.9.0.0/16 is repeated; edge a has it on line 9"},
		{"10.1.2.0/24", "10.1.2.3/24", "write 10.1.2.0/24 for the network"},
		{"10.1.2.0/24", `"::ffff:0:0/80"`, "has bits set beyond its length"},
		{"10.1.2.0/24", "10.1.2.0/33", "is not an IP prefix"},
		{"10.1.2.0/24", "010.1.2.0/24", "is not an IP prefix"},
		{"10.1.2.0/24", `"fe80::1%eth0"`, "has a zone"},
		{"10.1.2.0/24", "10.1.2.0/24 10.1.3.0/24", "is more than one prefix"},
	} {
		if _, err := Parse("t", []byte(strings.Replace(letting, c.old, c.with, 1))); !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("%s gives: %v", c.with, err)
		}
	}
}
