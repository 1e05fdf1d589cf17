package local

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"headroom/internal/host/pki"
	"headroom/internal/lab/workload"
)

const (
	maxControlBytes = 4 << 10
	faultRefused    = http.StatusUnprocessableEntity
)

// controlPoint is where a running cluster takes faults, from whoever can read its folder.
type controlPoint struct {
	Address string `json:"address"`
	Token   string `json:"token"`
}

func (c *Cluster) serveControl() (io.Closer, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	point := controlPoint{Address: listener.Addr().String(), Token: rand.Text()}
	digest := pki.DigestOf(point.Token)
	server := &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !digest.Matches(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")) {
			http.Error(w, "wrong token", http.StatusUnauthorized)
			return
		}
		var event workload.Event
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlBytes)).Decode(&event)
		if err == nil {
			err = c.Fault(r.Context(), event)
		}
		if err == nil && event.Action == workload.Restart {
			err = c.awaitListening(r.Context(), event.Target)
		}
		if err != nil {
			http.Error(w, err.Error(), faultRefused)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	return server, c.writeJSON(controlFile, 0o600, point)
}

// SendFault is Cluster.Fault for the cluster that another process runs in dir. After a restart it
// also waits until the edges listen, so that the caller's next request is not refused a connection.
func SendFault(ctx context.Context, dir string, event workload.Event) error {
	var point controlPoint
	if err := readJSON(dir, controlFile, &point); err != nil {
		return err
	}
	body, err := json.Marshal(workload.Event{Action: event.Action, Target: event.Target, Amount: event.Amount})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+point.Address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+point.Token)
	// A cluster that was killed leaves its address behind, and any other program may have the port by now.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return cmp.Or(ctx.Err(), notRunning(dir))
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
	switch {
	case err != nil, response.StatusCode == http.StatusOK:
		return err
	case response.StatusCode != faultRefused:
		return notRunning(dir)
	}
	return errors.New(strings.TrimSpace(string(text)))
}
