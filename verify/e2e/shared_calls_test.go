package e2e

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/client"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

func TestConcurrentPlainCallsPassThroughProxies(t *testing.T) {
	t.Parallel()
	edge := startSecuredEdge(t)
	credential, err := pki.LoadCredential(filepath.Join(edge.dir, nodedir.ClientFile))
	check(t, err)
	// HAProxy checks the edge's health at once, and then not for a minute. So the edge must be able to admit first.
	_, err = connect(t, "https://"+edge.address, client.Options{TLS: credential.TLS(), Token: credential.Token}).Reserve(t.Context(), request("direct", "p"))
	check(t, err)
	for _, proxy := range []string{"nginx", "haproxy"} {
		t.Run(proxy, func(t *testing.T) {
			t.Parallel()
			dial := startProxy(t, proxy, edge)
			c := connect(t, "http://localhost:1", client.Options{
				Token: credential.Token, Patience: time.Minute,
				Dial: func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, "h2") },
			})
			var callers errgroup.Group
			callers.SetLimit(300)
			for i := range 3000 {
				callers.Go(func() error {
					r := request(fmt.Sprint(proxy, i), "p")
					r.Kbps = 1
					got, err := c.Reserve(t.Context(), r)
					switch {
					case err != nil:
						return err
					case got.Id != r.Id:
						return fmt.Errorf("the Reserve of %s got %s", r.Id, got.Id)
					}
					return c.Release(t.Context(), r.Id)
				})
			}
			check(t, callers.Wait())
		})
	}
}
