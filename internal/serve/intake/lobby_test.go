package intake

import (
	"io"
	"net"
	"testing"
	"time"
)

// Without TLS, a client may send its whole request, close its side, and wait for the answer.
func TestTheLobbyClosesOnlyClientsThatCannotWantAnAnswer(t *testing.T) {
	l, dial := listen(t, 100)
	sent := []string{"", "\x16 a handshake", "POST /", "last"}
	for _, text := range sent {
		conn := dial().(*net.TCPConn)
		must(conn.Write([]byte(text)))
		must(0, conn.CloseWrite())
	}
	for waiting := 0; waiting < len(sent); time.Sleep(time.Millisecond) {
		l.mu.Lock()
		waiting = len(l.lobby.waiting)
		l.mu.Unlock()
	}
	defer time.AfterFunc(10*time.Second, func() { _ = l.Close() }).Stop() // So a wrong lobby fails this test, and does not hang it.
	got := map[string]bool{}
	for range 2 {
		c := must(l.Accept())
		got[string(must(io.ReadAll(c)))] = true
		must(0, c.Close())
	}
	if !got["POST /"] || !got["last"] {
		t.Errorf("served are %v", got)
	}
}
