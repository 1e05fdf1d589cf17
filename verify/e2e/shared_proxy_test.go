package e2e

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// HAProxy stops reading a connection once one stream's buffer is full, and with http-reuse always that connection has other callers.
func TestKnownIssueASlowWatcherStallsOthersOnAConnectionThatHAProxyShares(t *testing.T) {
	const stalled, mostEvents = 5 * time.Second, 200_000
	t.Parallel()
	edge := startSecuredEdge(t)
	credential, err := pki.LoadCredential(filepath.Join(edge.dir, nodedir.ClientFile))
	check(t, err)
	// HAProxy checks the edge's health at once, and then not for a minute. So the edge must be able to admit first.
	_, err = connect(t, "https://"+edge.address, client.Options{TLS: credential.TLS(), Token: credential.Token}).Reserve(t.Context(), request("direct", "p"))
	check(t, err)
	dial := startProxy(t, "haproxy", edge)
	eventually(t, func() error { return passedHealthCheck(t.Context(), dial) })
	caller := func() v1.AdmissionServiceClient {
		return connect(t, "http://localhost:1", client.Options{
			Token: credential.Token,
			Dial:  func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, "h2") },
		}).Admission
	}
	watcher, other := caller(), caller()
	reserve := func(round int) error {
		batch := new(v1.BatchRequest)
		for i := range 100 {
			r := request(fmt.Sprintf("%0100d", round*100+i), "p")
			r.Kbps, r.Owner = 1, strconv.Itoa(round)
			batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), stalled)
		defer cancel()
		_, err := other.Batch(ctx, batch)
		return err
	}
	eventually(t, func() error { return reserve(0) })
	watching, stop := context.WithCancel(t.Context())
	defer stop()
	_, err = watcher.WatchEvents(watching, &v1.ListEventsRequest{})
	check(t, err)
	for round := 1; err == nil && round <= mostEvents/100; round++ {
		err = reserve(round)
	}
	if status.Code(err) != codes.DeadlineExceeded {
		t.Fatalf("the other caller got %v, so this is no longer a known issue", err)
	}
	stop()
	eventually(t, func() error { return reserve(0) })
	t.Log("expected to fail: the other caller is not answered until the watcher has gone")
}
