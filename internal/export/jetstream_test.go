package export

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestANATSPasswordWithACommaReachesTheServerAndNoError(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	heard := make(chan string, 1)
	go func() {
		defer close(heard)
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		fmt.Fprint(conn, "INFO {}\r\n")
		line, _ := bufio.NewReader(conn).ReadString('\n') // A failure shows in the line.
		heard <- line
	}()
	target, err := OpenTarget("nats://user:secret%2Cmore@"+l.Addr().String(), TargetOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	_, err = target.Deliver(t.Context(), nil)
	_ = l.Close() // It only ends a wait for a caller who never came.
	if line := <-heard; strings.Contains(fmt.Sprint(err), "secret") || !strings.Contains(line, `"pass":"secret,more"`) {
		t.Errorf("the server heard %q, and the export says: %v", line, err)
	}
}
