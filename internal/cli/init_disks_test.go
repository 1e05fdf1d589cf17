package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

func TestOnlyAnOperatorsYesTrustsADisk(t *testing.T) {
	const network = "max_ttl: 4h\nlinks: [{id: l, capacity: 1Gbps}]\nedges: [{id: e, paths: {p: [l]}}]\n"
	for name, c := range map[string]struct {
		setting, typed string
		terminal       bool
		want           plan.Trust
		says           string
	}{
		"a script":            {"", "yes\n", false, plan.TrustUnset, "for up to 4h10m"},
		"yes":                 {"", " Yes\r\n", true, plan.TrustAlways, "Add 'trust_disk: true' to net.yaml"},
		"only Enter":          {"", "\n", true, plan.TrustUnset, "not trusted"},
		"the end of input":    {"", "", true, plan.TrustUnset, "not trusted"},
		"a file that says so": {"trust_disk: false\n", "yes\n", true, plan.TrustNever, ""},
	} {
		network, err := topology.Parse("net.yaml", []byte(c.setting+network))
		if err != nil {
			t.Fatal(err)
		}
		var said strings.Builder
		cmd := &cobra.Command{}
		cmd.SetContext(t.Context())
		cmd.SetIn(strings.NewReader(c.typed))
		cmd.SetErr(&said)
		err = settleTrust(cmd, network, "net.yaml", c.terminal)
		if err != nil || network.TrustDisk != c.want || !strings.Contains(said.String(), c.says) || c.says == "" && said.Len() > 0 {
			t.Errorf("%s: trust is %v, the error %v, and it said %q", name, network.TrustDisk, err, &said)
		}
	}
}
