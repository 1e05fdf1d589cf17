// Oneport compares ways to serve gRPC and JSON on one port. Each server runs in a process of
// its own with one Go thread, and admits everything at once, so only the transport is timed.
//
//	go run ./experiments/oneport
package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

const (
	window    = 2 * time.Second
	callers   = 128
	batchSize = 32
)

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) > 1 {
		log.Fatal(serve(os.Args[1]))
	}
	fmt.Println("server            load    reserves/s  server CPU µs each")
	for _, load := range []string{"unary", "stream", "json"} {
		for _, variant := range variants {
			if load != "json" || variant == "shipped" {
				measure(variant, load)
			}
		}
	}
}

func measure(variant, load string) {
	child := exec.Command(check(os.Executable()), variant)
	child.Env = append(os.Environ(), "GOMAXPROCS=1")
	out := check(child.StdoutPipe())
	check(0, child.Start())
	address := strings.TrimSpace(check(bufio.NewReader(out).ReadString('\n')))

	var done atomic.Int64
	var group sync.WaitGroup
	end := time.Now().Add(window)
	for range 4 {
		c := check(client.New(address, client.Options{}))
		defer c.Close()
		for range callers / 4 {
			step := caller(load, address, c)
			group.Go(func() {
				for time.Now().Before(end) {
					done.Add(step())
				}
			})
		}
	}
	group.Wait()
	_ = child.Process.Kill()
	_ = child.Wait() // it reports the kill
	cpu := child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	fmt.Printf("%-17s %-7s %10.0f  %.2f\n", variant, load, float64(done.Load())/window.Seconds(), float64(cpu.Microseconds())/float64(done.Load()))
}

// caller returns a function that makes one round trip and says how many reserves it carried.
func caller(load, address string, c *client.Client) func() int64 {
	ctx := context.Background()
	request := &v1.ReserveRequest{Id: "0123456789abcdef", Path: "iptv", Kbps: 8000, Ttl: durationpb.New(time.Hour)}
	switch load {
	case "unary":
		return func() int64 {
			check(c.Admission.Reserve(ctx, request))
			return 1
		}
	case "json":
		web := &http.Client{Transport: &http.Transport{}}
		return func() int64 {
			body := strings.NewReader(`{"id":"0123456789abcdef","path":"iptv","kbps":8000,"ttl":"3600s"}`)
			response, err := web.Post("http://"+address+v1.AdmissionService_Reserve_FullMethodName, "application/json", body)
			if err != nil || response.StatusCode != http.StatusOK {
				log.Fatal(response, err)
			}
			defer response.Body.Close()
			check(io.Copy(io.Discard, response.Body))
			return 1
		}
	}
	stream, batch := check(c.Admission.BatchStream(ctx)), &v1.BatchRequest{}
	for range batchSize {
		batch.Operations = append(batch.Operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: request}})
	}
	return func() int64 {
		check(0, stream.Send(batch))
		return int64(len(check(stream.Recv()).Results))
	}
}
