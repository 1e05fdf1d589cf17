// Package gather brings the parts of a run together over HTTP. The judging machine is the
// common clock, gives the start time once every part is ready, and receives their records.
// Nothing but times and records passes, and nobody is authenticated: use a trusted network.
package gather

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// MaxUploadBytes bounds one part's record. A request and its read take about 35 bytes.
const MaxUploadBytes = 2 << 30

// Config says what to wait for.
type Config struct {
	Parts     int
	Lead      time.Duration // The run starts this long after the last part is ready.
	NotBefore time.Time     // The run starts no earlier than this.
	Patience  time.Duration // The parts that are still awaited are given up once all have been silent this long.
	Progress  io.Writer
}

type collector struct {
	Config
	began   time.Time // It has a monotonic reading, which a step of the wall clock leaves alone.
	halfIn  chan struct{}
	started chan struct{}
	done    chan struct{}

	decoding chan struct{} // The channel holds a token for each record that is being decoded.

	mu       sync.Mutex
	arrived  map[string]bool
	ready    map[string]bool
	start    unit.Time // The start is zero until it is set.
	uploaded map[string]bool
	merger   record.Merger
	closed   bool
	overdue  *time.Timer
}

// Collect serves parts until it has all their records, or the next is overdue, and returns
// the merged record. The judge fails one that lacks a part.
func Collect(ctx context.Context, l net.Listener, cfg Config) (*record.Record, error) {
	c := &collector{
		Config: cfg, began: time.Now(), halfIn: make(chan struct{}), started: make(chan struct{}), done: make(chan struct{}),
		decoding: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)),
		arrived:  map[string]bool{}, ready: map[string]bool{}, uploaded: map[string]bool{},
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, int64(c.now())) })
	// A web page cannot send PUT to another origin without asking first.
	mux.HandleFunc("PUT /arrived/{part}", c.serveArrived)
	mux.HandleFunc("PUT /working/{part}", c.serveWorking)
	mux.HandleFunc("GET /end", func(_ http.ResponseWriter, r *http.Request) { await(r, c.done) })
	mux.HandleFunc("PUT /ready/{part}", c.serveReady)
	mux.HandleFunc("PUT /record/{part}", c.serveRecord)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, MaxHeaderBytes: 8 << 10}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	defer server.Close()

	select {
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.done:
	}
	// The parts are still waiting to hear that the run is over.
	grace, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = server.Shutdown(grace) // Close follows
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.merger.Record(), nil
}

func (c *collector) now() unit.Time { return unit.TimeOf(c.began).Add(time.Since(c.began)) }

// expect runs then with the lock held: at once if every part has come, and otherwise when
// the next is overdue.
func (c *collector) expect(come int, what string, then func()) {
	if c.overdue != nil {
		c.overdue.Stop()
	}
	if come*10/c.Parts != (come-1)*10/c.Parts {
		fmt.Fprintf(c.Progress, "%d of %d parts %s, at %.1f s\n", come, c.Parts, what, time.Since(c.began).Seconds())
	}
	if come == c.Parts {
		c.overdue = nil
		then()
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(c.Patience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.overdue == timer {
			c.overdue = nil
			fmt.Fprintf(c.Progress, "Only %d of %d parts %s; going on without the rest\n", come, c.Parts, what)
			then()
		}
	})
	c.overdue = timer
}

// errLate is the answer to a part that has missed the start.
var errLate = errors.New("the run has started without this part")

// late reports whether a part has missed the start. The caller holds c.mu.
func (c *collector) late(part string) bool { return c.start != 0 && !c.ready[part] }

func await(r *http.Request, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-r.Context().Done():
		return false
	}
}

// serveArrived holds a part until half of them are there. One that dropped out of an earlier run
// would otherwise start its edges, and give up on them, while the rest were still in that run.
func (c *collector) serveArrived(w http.ResponseWriter, r *http.Request) {
	part := r.PathValue("part")
	c.mu.Lock()
	late := c.late(part)
	if half := (c.Parts + 1) / 2; c.start == 0 && len(c.arrived) < half {
		if c.arrived[part] = true; len(c.arrived) == half {
			fmt.Fprintf(c.Progress, "Half of the parts have arrived\n")
			close(c.halfIn)
		}
	}
	c.mu.Unlock()
	if late {
		http.Error(w, errLate.Error(), http.StatusConflict)
		return
	}
	await(r, c.halfIn)
}

// serveWorking renews the patience for a part that is slow, so that it can be short for those that are gone.
func (c *collector) serveWorking(w http.ResponseWriter, r *http.Request) {
	part := r.PathValue("part")
	c.mu.Lock()
	defer c.mu.Unlock()
	awaited := c.start == 0 && !c.ready[part] || c.start != 0 && c.ready[part] && !c.uploaded[part]
	switch {
	case c.late(part):
		http.Error(w, errLate.Error(), http.StatusConflict)
	case awaited && c.overdue != nil && c.overdue.Stop():
		c.overdue.Reset(c.Patience)
	}
}

func (c *collector) serveReady(w http.ResponseWriter, r *http.Request) {
	if err := c.join(r.PathValue("part")); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	if await(r, c.started) {
		fmt.Fprint(w, int64(c.start))
	}
}

func (c *collector) join(part string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.ready[part]:
		return nil
	case c.start != 0:
		return errLate
	}
	c.ready[part] = true
	c.expect(len(c.ready), "are ready", func() {
		c.start = c.now().Add(c.Lead)
		if !c.NotBefore.IsZero() {
			c.start = max(c.start, unit.TimeOf(c.NotBefore))
		}
		fmt.Fprintf(c.Progress, "The run starts at %s\n", c.start.Std().Format(time.RFC3339Nano))
		close(c.started)
	})
	return nil
}

func (c *collector) serveRecord(w http.ResponseWriter, r *http.Request) {
	part := r.PathValue("part")
	c.mu.Lock()
	known := c.ready[part] && c.start != 0
	c.mu.Unlock()
	if !known {
		http.Error(w, "this part is not in the run", http.StatusConflict)
		return
	}
	rec, err := c.receive(http.MaxBytesReader(w, r.Body, MaxUploadBytes))
	if err == nil {
		err = c.add(part, rec)
	}
	if err != nil {
		fmt.Fprintf(c.Progress, "Refused the record of %q: %v\n", part, err)
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

// receive leaves a core free, because a slow answer to the parts that are reading the clock counts as
// their error. It takes the whole upload first, so that a stalled one holds no other up.
func (c *collector) receive(upload io.Reader) (*record.Record, error) {
	file, err := io.ReadAll(upload)
	if err != nil {
		return nil, err
	}
	c.decoding <- struct{}{}
	defer func() { <-c.decoding }()
	return record.Decode(bytes.NewReader(file))
}

func (c *collector) add(part string, rec *record.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.uploaded[part]:
		return nil // The answer to its first upload was lost.
	case c.closed:
		return errors.New("it came too late")
	}
	if err := c.merger.Add(rec); err != nil {
		return err
	}
	c.uploaded[part] = true
	c.Parts = len(c.ready)
	c.expect(len(c.uploaded), "have uploaded", func() {
		c.closed = true
		close(c.done)
	})
	return nil
}
