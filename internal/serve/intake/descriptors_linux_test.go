package intake

import (
	"log/slog"
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"
)

func TestNoAcceptHasToGrowTheTableOfDescriptors(t *testing.T) {
	const connections = 500
	inner, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l, err := Listen(inner, connections, nil, nil, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for began := time.Now(); roomForDescriptors(t) < 2*connections; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the table has room for %d descriptors", roomForDescriptors(t))
		}
	}
}

func roomForDescriptors(t *testing.T) int {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, _ := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	return size
}
