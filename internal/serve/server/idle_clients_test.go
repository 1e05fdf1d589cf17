package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"headroom/client"
	"headroom/internal/core/plan"
)

// evictable is a client whose connections to one half can be closed, as an edge does when it has too many.
type evictable struct {
	*client.Client
	dialled chan net.Conn
}

func (h stubHalf) connectEvictably() evictable {
	dialled := make(chan net.Conn, 100)
	return evictable{h.connect(client.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && strings.HasSuffix(h.url, address) {
			dialled <- conn
		}
		return conn, err
	}}), dialled}
}

// returns closes each connection once it has had time to carry a question, and counts those that come again. It stops at three.
func (c evictable) returns() (n int) {
	const patience = 500 * time.Millisecond
	for conn := <-c.dialled; n < 3; n++ {
		time.Sleep(patience)
		_ = conn.Close()
		select {
		case conn = <-c.dialled:
		case <-time.After(patience):
			return n
		}
	}
	return n
}

func TestAnIdleClientDoesNotFightForAConnection(t *testing.T) {
	lead := new(Lead)
	own, _ := startPair(t)
	for name, edge := range map[string]struct {
		stubHalf
		most int
	}{"alone": {stubHalf{start(t, Config{Lead: lead}), lead}, 0}, "paired": {own, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edge.takeOver(1)
			c := edge.connectEvictably()
			for range 2 {
				if _, err := c.Reserve(t.Context(), wanted("id")); err != nil {
					t.Fatal(err)
				}
				if n := c.returns(); n > edge.most {
					t.Fatalf("with no call to make, it came back %d times", n)
				}
			}
		})
	}
}

func TestAClientFollowsAStandbyToItsNewAddressAtOnce(t *testing.T) {
	own, standby := startPair(t)
	own.takeOver(1)
	const moved = "127.0.0.1:1"
	dialled := make(chan string, 1000)
	c := own.connect(client.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dialled <- address
		return new(net.Dialer).DialContext(ctx, "tcp", strings.Replace(address, moved, strings.TrimPrefix(standby.url, "http://"), 1))
	}})
	if _, err := c.Reserve(t.Context(), wanted("id")); err != nil {
		t.Fatal(err)
	}
	for !strings.HasSuffix(standby.url, <-dialled) {
	}
	own.node.changePlan(func(p *plan.Plan) { p.Nodes[len(p.Nodes)-1].APIAddr = moved })
	own.takeOver(2) // It answers once, and would then hold the next question for api.LeadHold.
	select {
	case <-dialled:
	case <-time.After(3 * time.Second):
		t.Error("the leader's word of the new address was not taken")
	}
}
