package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func Example() {
	edge, err := client.New("http://127.0.0.1:7101", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer edge.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()

	r, err := edge.Reserve(ctx, &v1.ReserveRequest{Id: "r1", Path: "iptv", Kbps: 8000, Ttl: durationpb.New(time.Hour)})
	if rejected, ok := errors.AsType[*client.RejectedError](err); ok {
		fmt.Println("no room on", rejected.Link)
	} else if err != nil {
		fmt.Println("failed:", err)
	} else {
		fmt.Println("held until", r.ExpiresAt.AsTime())
	}
}

func ExampleClient_StartSession() {
	edge, err := client.New("http://127.0.0.1:7101", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer edge.Close()
	ctx := context.Background()

	session, err := edge.StartSession(ctx, &v1.ReserveRequest{Id: "tv1", Path: "iptv", Kbps: 8000, Ttl: durationpb.New(90 * time.Second)})
	if err != nil {
		fmt.Println("not admitted:", err)
		return
	}
	select {
	case <-session.Done():
		fmt.Println("stop the stream:", session.Err())
	case <-time.After(time.Hour):
		fmt.Println("the programme is over:", session.Release(ctx))
	}
}
