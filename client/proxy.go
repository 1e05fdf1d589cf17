package client

import (
	"fmt"
	"net/http"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ProxyNote returns a remark to append to a failure to reach an edge at host:port over TLS, if the
// environment sends that connection through a proxy. Otherwise it returns the empty string.
func ProxyNote(hostPort string) string {
	edge := &url.URL{Scheme: "https", Host: hostPort}
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: edge})
	if proxy == nil || err != nil {
		return ""
	}
	return fmt.Sprintf(" (HTTPS_PROXY sends this connection through the proxy %s; to go directly, add %s to NO_PROXY)", proxy.Host, edge.Hostname())
}

// nameProxy returns options that add the ProxyNote to the errors that a proxy can cause.
func nameProxy(note string) []grpc.DialOption {
	return changingErrors(func(err error) error {
		if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
			return remarkedError{err, note}
		}
		return err
	})
}
