package topology

import (
	"fmt"
	"strings"
	"testing"
)

func TestPeerAddressesAsPeopleTypeThem(t *testing.T) {
	for _, c := range []struct{ first, second, cause string }{
		{"a.example.:7100", "B_1.example:7100", ""},
		{"10.0.0.7:7100", "[fe80::1%eth0]:7100", ""},
		{"7.example:7100", "7.example:7102", ""},
		{"0.0.0.0:7100", "localhost:7102", ""},
		{"a:1", "10.0.7:1", "looks like an IP address"},
		{"a:1", "10.0.0.256:1", "looks like an IP address"},
		{"a:1", "010.0.0.7:1", "looks like an IP address"},
		{"a:1", "10.0.0.7.:1", "looks like an IP address"},
		{"a:1", "b..example:1", "each part of a name"},
		{"a:1", "b.example..:1", "each part of a name"},
		{"a:1", strings.Repeat("b", 64) + ".example:1", "each part of a name"},
		{"a:1", "224.0.0.1:1", "multicast"},
		{"a:1", "[::]:1", "its own machine"},
		{"0.0.0.0:1", "0.0.0.0:1", "its own machine"},
		{"a.example:7100", "A.example.:07100", "repeated"},
		{"[2001:db8::7]:1", "[2001:DB8:0::07]:1", "repeated"},
		{"10.0.0.7:1", "[::ffff:10.0.0.7]:1", "repeated"},
	} {
		_, err := Parse("net", fmt.Appendf(nil, "max_ttl: 1h\nlinks: [{id: l, capacity: 1G}]\nedges: [{id: a, peer: %q}, {id: b, peer: %q}]", c.first, c.second))
		if (err == nil) != (c.cause == "") || !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("%s beside %s gives %v", c.second, c.first, err)
		}
	}
}
