package local

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"headroom/internal/pki"
	"headroom/internal/workload"
)

// Two files in the cluster's folder let other processes find it while it runs.
const (
	EdgesFile   = "cluster.json"
	controlFile = "control.json"
)

const maxControlBytes = 4 << 10

// Edge is where clients reach one edge.
type Edge struct {
	ID     string `json:"id"`
	API    string `json:"api"` // a URL
	Region string `json:"-"`
}

type edgeList struct {
	Edges []Edge `json:"edges"`
}

// controlPoint is where a running cluster takes faults, from whoever can read its folder.
type controlPoint struct {
	Address string `json:"address"`
	Token   string `json:"token"`
}

// Edges lists the edges that are not retired, in the plan's order.
func (c *Cluster) Edges() []Edge {
	c.mu.Lock()
	defer c.mu.Unlock()
	var edges []Edge
	for _, id := range c.folder.Nodes() {
		n := &c.folder.Plan.Nodes[id]
		edges = append(edges, Edge{ID: n.Name, API: "http://" + n.APIAddr, Region: n.Region})
	}
	return edges
}

func (c *Cluster) publish() error { return c.writeJSON(EdgesFile, 0o644, edgeList{c.Edges()}) }

func (c *Cluster) unpublish() error {
	for _, name := range []string{EdgesFile, controlFile} {
		if err := os.Remove(filepath.Join(c.folder.Dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Cluster) writeJSON(name string, mode os.FileMode, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.folder.Dir, name), append(text, '\n'), mode, renameio.WithTempDir(c.folder.Dir))
}

func (c *Cluster) serveControl() (io.Closer, error) {
	listener, err := net.Listen("tcp", address(0))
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
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	return server, c.writeJSON(controlFile, 0o600, point)
}

func notRunning(dir string) error {
	return fmt.Errorf("no local cluster is running in %s; 'headroom up' starts one", dir)
}

func readJSON(dir, name string, v any) error {
	text, err := os.ReadFile(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return notRunning(dir)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(dir, name), err)
	}
	return nil
}

// ReadEdges lists the edges of the cluster that another process runs in dir, without regions.
func ReadEdges(dir string) ([]Edge, error) {
	var list edgeList
	err := readJSON(dir, EdgesFile, &list)
	return list.Edges, err
}

// SendFault is Cluster.Fault for the cluster that another process runs in dir.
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
	response, err := http.DefaultClient.Do(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return notRunning(dir)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
	if err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return errors.New(strings.TrimSpace(string(text)))
}
