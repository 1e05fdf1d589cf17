//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "headroom/api/headroomv1"
)

// comeback is homes that all connect within a second, as after a restart. Each hangs up and tries again whenever it
// has waited for as long as its crowd does, and stays once it is admitted. Its time counts from the restart, and a failure is a home that never got in.
const comeback, hastyComeback = "comeback", "hasty-comeback"

var homePatience = map[string]time.Duration{comeback: 2 * time.Second, hastyComeback: 700 * time.Millisecond}

func (c *crowding) comeBack(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, c.Until)
	defer cancel()
	var homes sync.WaitGroup
	for range c.callers {
		homes.Go(func() {
			for next := c.From.Add(rand.N(time.Second)); ; next = next.Add(homePatience[c.name]) {
				if sleepUntil(ctx, next); ctx.Err() != nil {
					c.failures.Add(1)
					return
				}
				if conn := c.getIn(ctx, next.Add(homePatience[c.name])); conn != nil {
					c.admitted.add(time.Since(c.From))
					<-ctx.Done()
					_ = conn.Close() // The run is over.
					return
				}
			}
		})
	}
	homes.Wait()
}

// getIn returns a connection on which a Reserve has been answered in time, or nil. It has no net/http client, which would go on connecting.
func (c *crowding) getIn(ctx context.Context, by time.Time) net.Conn {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	body, _ := protojson.Marshal(reserve(fmt.Sprintf("%036x", rand.Uint64()), rand.IntN(paths), 2*time.Second).GetReserve())
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.Address+v1.AdmissionService_Reserve_FullMethodName, bytes.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.options.Token}, "Content-Type": {"application/json"}}
	conn, err := (&tls.Dialer{Config: c.options.TLS}).DialContext(ctx, "tcp", request.Host)
	if err != nil {
		return nil
	}
	if conn.SetDeadline(by) == nil && request.Write(conn) == nil {
		if answer, err := http.ReadResponse(bufio.NewReader(conn), request); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK {
			return conn
		}
	}
	_ = conn.Close() // The attempt has failed already.
	return nil
}
