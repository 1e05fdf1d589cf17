package gateway

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

const withTenant = "\ntenants: [{id: isp-b}]"

// reserveAs makes a tenant's token, named after it, and a reservation with that at e1.
func reserveAs(t *testing.T, c *rig.Cluster, tenant, id string) (token string) {
	t.Helper()
	words := strings.Fields(c.Headroom("token", "add", tenant, "--role", "reserve", "--tenant", tenant))
	token = words[len(words)-1]
	_, err := rig.Connect(t, c.API("e1"), client.Options{Token: token, Patience: rig.Hung}).Reserve(t.Context(), reserveOf(id))
	rig.Check(t, err)
	return token
}

func wantShownWithNoFlags(t *testing.T, c *rig.Cluster, id string) {
	t.Helper()
	for _, command := range []string{"list --owner home", "export --to - --once --state " + filepath.Join(t.TempDir(), "state")} {
		if out, err := rig.Run(rig.Binary, append(strings.Fields(command), "--dir", c.Dir)...); err != nil || has(out, id, "isp-b") != nil {
			t.Errorf("%s gives %v: %s", command, err, out)
		}
	}
}

func TestTheFolderSufficesToListAndExportEveryTenant(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]string{"edges alone": "", "steward machines": "\nstewards: [{id: m1, region: a}]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.StartCluster(t, withTenant+machines+network)
			reserveAs(t, c, "isp-b", "game")
			wantShownWithNoFlags(t, c, "game")
		})
	}
}

func TestTheLastTenantIsNeitherHiddenNorMadeTheDefaultOneByItsRemoval(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, withTenant+network)
	g, token := c.StartGateway(), reserveAs(t, c, "isp-b", "game")
	c.Headroom("token", "revoke", "isp-b")
	c.Headroom("apply", "--yes", rig.WriteFile(t, "network.yaml", network))

	wantShownWithNoFlags(t, c, "game")
	events, search := c.API("e1")+v1.AdmissionService_ListEvents_FullMethodName, `{"owner":"home"}`
	for _, err := range []error{
		has(fetch(http.DefaultClient, events, "{}", "Authorization", "Bearer "+token), "401 "),
		has(fetch(http.DefaultClient, events, "{}"), `"oneTenant":`),
		has(fetch(http.DefaultClient, g.URL+v1.AdmissionService_List_FullMethodName, search), `"oneTenant":`),
		has(fetch(http.DefaultClient, g.URL+v1.AdmissionService_ListRejections_FullMethodName, search), `"oneTenant":`),
	} {
		if err != nil {
			t.Error(err)
		}
	}
}

func TestATenantsTokenInAMalformedHeaderDoesNotActForTheDefaultTenant(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, withTenant+network)
	token := reserveAs(t, c, "isp-b", "game")
	for _, door := range []string{c.API("e1"), c.StartGateway().URL} {
		for _, header := range []string{token, "Token " + token, "Bearer: " + token, "Bearer"} {
			answer := fetch(http.DefaultClient, door+v1.AdmissionService_Release_FullMethodName, `{"id":"sos"}`, "Authorization", header, api.EdgeHeader, "e1")
			if err := has(answer, "401 ", "Bearer TOKEN"); err != nil {
				t.Errorf("%q: %v", header, err)
			}
		}
	}
}

func TestTheDefaultTenantsTokenCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, withTenant+network)
	out, _ := rig.Run(rig.Binary, "token", "add", "unnamed", "--role", "reserve", "--dir", c.Dir)
	rig.Check(t, has(out, "needs --tenant", "isp-b"))
	reserveAs(t, c, "default", "sos")
	_, err := c.Client("e1").Get(t.Context(), "sos")
	rig.Check(t, err)
}

func TestCommandsOutlastTheFoldersLesserTokensAndNameAMistypedTenant(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, withTenant+network)
	reserveAs(t, c, "isp-b", "game")
	c.Headroom("token", "revoke", "client")
	c.Headroom("token", "revoke", "all-tenants")
	wantShownWithNoFlags(t, c, "game")
	rig.Check(t, has(c.Headroom("release", "game", "--edge", "e1", "--tenant", "ispb"), `no tenant "ispb"`))
}
