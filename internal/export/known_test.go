package export

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestKnownIssueAnEventCanPassOneThatAFullServerRefused(t *testing.T) {
	r := newTrial(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	defer l.Close()
	published := make(chan string, 2)
	go func() {
		defer close(published)
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		fmt.Fprint(conn, `INFO {"headers":true,"max_payload":1000}`, "\r\n")
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			if lines.Text() == "PING" {
				fmt.Fprint(conn, "PONG\r\n")
			} else if strings.HasPrefix(lines.Text(), "HPUB") {
				if published <- lines.Text(); len(published) == cap(published) {
					return
				}
			}
		}
	}()
	line, err := dialNATS("nats://"+l.Addr().String(), nil)
	r.check(err)
	target := &jetStream{current: line, subject: DefaultSubject}
	defer target.Close()
	if _, err := target.Deliver(t.Context(), make([]Event, 2)); len(published) < 2 {
		t.Errorf("the second event waits for the answer to the first: %v", err)
	}
}
