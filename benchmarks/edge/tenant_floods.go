//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// tenantFlooderVariable, holding a tenantFlooder as JSON, makes this program that flooder.
const tenantFlooderVariable = "EDGE_BENCHMARK_TENANT"

type tenantFlooder struct {
	Kind, Address, Token string
	Until                time.Time
}

// tenantFlood is some workers, which share some connections and repeat one step whatever comes of it.
type tenantFlood struct {
	name                 string
	workers, connections int
	step                 func(*floodWorker, context.Context) error
}

var tenantFloods = []tenantFlood{
	{name: "none"},
	{"calls", 4000, 4, (*floodWorker).call},
	{"callers", 1000, 1000, (*floodWorker).call},
	{"connections", 5000, 0, (*floodWorker).callInJSON},
	{"batches", 64, 64, (*floodWorker).batch},
	{"json-batches", 32, 0, (*floodWorker).batchInJSON},
	{"atomic", 64, 64, (*floodWorker).atomicBatch},
	{"streams", 300, 300, (*floodWorker).stream},
	{"waits", 8000, 8, (*floodWorker).wait},
	{"watchers", 300, 30, (*floodWorker).watch},
	{"pages", 500, 50, (*floodWorker).list},
	{"slow", 1000, 0, (*floodWorker).dawdle},
}

type floodWorker struct {
	tenantFlooder
	number, steps int
	edge          v1.AdmissionServiceClient
	http          http.Client
	done          *atomic.Int64 // It counts the operations, or the entries read, of all workers.
}

func becomeTenantFlooder(orders string) error {
	var f tenantFlooder
	if err := json.Unmarshal([]byte(orders), &f); err != nil {
		return err
	}
	flood := tenantFloods[slices.IndexFunc(tenantFloods, func(t tenantFlood) bool { return t.name == f.Kind })]
	var edges []v1.AdmissionServiceClient
	for range max(1, flood.connections) {
		c, err := client.New(f.Address, client.Options{Token: f.Token})
		if err != nil {
			return err
		}
		edges = append(edges, c.Admission)
	}
	ctx, began := context.Background(), time.Now()
	for n := range 5 { // Readers need something to read.
		standing := batchOf(fmt.Sprint("standing-", n), api.MaxBatch)
		for _, o := range standing.Operations {
			o.GetReserve().Ttl = durationpb.New(time.Hour)
		}
		if _, err := edges[0].Batch(ctx, standing); err != nil {
			return err
		}
	}
	var done atomic.Int64
	for n := range flood.workers {
		w := &floodWorker{f, n, 0, edges[n%len(edges)], http.Client{Transport: &http.Transport{}}, &done}
		go func() { // It ends with the process.
			for {
				if err := flood.step(w, ctx); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
		}()
	}
	time.Sleep(time.Until(f.Until))
	fmt.Printf("%.0f", float64(done.Load())/time.Since(began).Seconds())
	return nil
}

func batchOf(prefix string, size int) *v1.BatchRequest {
	batch := new(v1.BatchRequest)
	for n := range size {
		batch.Operations = append(batch.Operations, reserve(prefix+"-"+strconv.Itoa(n), n, time.Second))
	}
	return batch
}

func (w *floodWorker) newID() string {
	w.steps++
	return fmt.Sprint("flood-", w.number, "-", w.steps)
}

func (w *floodWorker) count(n int, err error) error {
	if err == nil {
		w.done.Add(int64(n))
	}
	return err
}

func (w *floodWorker) call(ctx context.Context) error {
	_, err := w.edge.Reserve(ctx, reserve(w.newID(), w.steps, time.Second).GetReserve())
	return w.count(1, err)
}

// wait asks for so much that the quota is mostly on its way.
func (w *floodWorker) wait(ctx context.Context) error {
	r := reserve(w.newID(), w.steps, 20*time.Millisecond).GetReserve()
	r.Kbps, r.Wait = 1<<31, durationpb.New(10*time.Second)
	_, err := w.edge.Reserve(ctx, r)
	return w.count(1, err)
}

func (w *floodWorker) batch(ctx context.Context) error {
	_, err := w.edge.Batch(ctx, batchOf(w.newID(), api.MaxBatch))
	return w.count(api.MaxBatch, err)
}

func (w *floodWorker) atomicBatch(ctx context.Context) error {
	batch := batchOf(w.newID(), api.MaxTenantAtomic)
	batch.Atomic = true
	_, err := w.edge.Batch(ctx, batch)
	return w.count(api.MaxTenantAtomic, err)
}

func (w *floodWorker) post(ctx context.Context, method string, body []byte) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, w.Address+method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + w.Token}}
	response, err := w.http.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("the answer is %s", response.Status)
	}
	return err
}

func (w *floodWorker) callInJSON(ctx context.Context) error {
	body, _ := protojson.Marshal(reserve(w.newID(), w.steps, time.Second).GetReserve()) // Its strings are ASCII.
	return w.count(1, w.post(ctx, v1.AdmissionService_Reserve_FullMethodName, body))
}

func (w *floodWorker) batchInJSON(ctx context.Context) error {
	body, _ := protojson.Marshal(batchOf(w.newID(), api.MaxBatch)) // Its strings are ASCII.
	return w.count(api.MaxBatch, w.post(ctx, v1.AdmissionService_Batch_FullMethodName, body))
}

func (w *floodWorker) stream(ctx context.Context) error {
	stream, err := w.edge.BatchStream(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(new(v1.BatchRequest)) // Recv reports a failure.
	if _, err = stream.Recv(); err != nil {
		return err
	}
	go func() {
		for answer, err := stream.Recv(); err == nil; answer, err = stream.Recv() {
			w.done.Add(int64(len(answer.Results)))
		}
	}()
	for err == nil {
		err = stream.Send(batchOf(w.newID(), 256))
	}
	return err
}

// watch has a page size of its own, and begins again once it has caught up, so that it shares no page.
func (w *floodWorker) watch(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	size := api.MaxBatch - w.number
	stream, err := w.edge.WatchEvents(ctx, &v1.ListEventsRequest{PageSize: uint32(size)})
	for read := size; err == nil && read == size; {
		var page *v1.ListEventsResponse
		page, err = stream.Recv()
		read = len(page.GetEvents())
		w.done.Add(int64(read))
	}
	return err
}

func (w *floodWorker) list(ctx context.Context) error {
	page, err := w.edge.List(ctx, &v1.ListRequest{PageSize: 1000})
	return w.count(len(page.GetReservations()), err)
}

// dawdle asks for pages that it never reads, or begins a long request that it never ends.
func (w *floodWorker) dawdle(ctx context.Context) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(w.Address, "http://"))
	if err != nil {
		return err
	}
	defer conn.Close()
	request := func(method, body string, missing int) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			method, w.Token, len(body)+missing, body)
	}
	text := request(v1.AdmissionService_Batch_FullMethodName, strings.Repeat(" ", 100_000), 1)
	if w.number%4 == 0 {
		text = strings.Repeat(request(v1.AdmissionService_List_FullMethodName, `{"pageSize":1000}`, 0), 20)
	}
	_, err = io.WriteString(conn, text)
	time.Sleep(time.Until(w.Until))
	return w.count(1, err)
}
