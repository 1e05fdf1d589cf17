package gateway

import (
	"errors"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/verify/doors/rig"
)

// asAnotherAccount gives each of its sockets to another user, as if a program of that one's had made it.
func asAnotherAccount(http2 bool) *http.Client {
	const nobody = 65534
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) (err error) {
		failure := c.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), nobody, nobody) })
		return errors.Join(failure, err)
	}}
	transport := &http.Transport{DialContext: dialer.DialContext, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	return &http.Client{Transport: transport}
}

func TestBesideTenantsAnotherAccountNeedsATokenOnLoopback(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can make another account's sockets")
	}
	for tenants, want := range map[string]string{"": "200 ", withTenant: "401 "} {
		c := rig.StartCluster(t, tenants+network)
		for _, url := range []string{c.API("e1"), c.StartGateway().URL} {
			for method, body := range map[string]string{
				v1.AdmissionService_Release_FullMethodName: `{"id":"x"}`, v1.AdmissionService_List_FullMethodName: "{}", v1.StatusService_GetEdge_FullMethodName: "{}",
			} {
				if err := has(fetch(http.DefaultClient, url+method, body, api.EdgeHeader, "e1"), "200 "); err != nil {
					t.Errorf("the node's own account, at %s%s: %v", url, method, err)
				}
				for _, http2 := range []bool{false, true} {
					if err := has(fetch(asAnotherAccount(http2), url+method, body, api.EdgeHeader, "e1"), want); err != nil {
						t.Errorf("another account, at %s%s: %v", url, method, err)
					}
				}
			}
		}
	}
}
