//go:build ignore

// It holds one session, and says when that has begun and ended. Usage: one_session ADDRESS TTL KBPS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

func main() {
	ttl, _ := time.ParseDuration(os.Args[2])
	kbps, _ := strconv.ParseUint(os.Args[3], 10, 32)
	c, err := client.New(os.Args[1], client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	s, err := c.StartSession(context.Background(), &v1.ReserveRequest{
		Id: "session", Path: "p", Kbps: uint32(kbps), Ttl: durationpb.New(ttl), Wait: durationpb.New(5 * time.Second)})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("started")
	<-s.Done()
	fmt.Println("ended", s.Err())
}
