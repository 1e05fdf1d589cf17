package e2e

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAnEdgeStopsCleanlyAfterItsLogsReaderHasGone(t *testing.T) {
	t.Parallel()
	dir, at := filepath.Join(t.TempDir(), "cluster"), spareAddresses(t, 1)[0]
	network := "max_ttl: 1h\nlinks: [{id: l, capacity: 1G}]\nedges: [{id: e, peer: '" + at.PeerAddr + "', api: '" + at.APIAddr + "', paths: {p: [l]}}]"
	succeeds(t, "init", "--topology", writeFile(t, network), "--dir", dir)
	reader, writer, err := os.Pipe()
	check(t, err)
	edge := spawnWith(t, func(b *background) { b.Stderr = writer }, "edge", "--dir", filepath.Join(dir, "nodes", "e"))
	check(t, writer.Close())
	for lines := bufio.NewScanner(reader); lines.Scan() && !strings.Contains(lines.Text(), "listening"); {
	}
	eventually(t, func() error {
		_, err := headroom("reserve", "r", "--path", "p", "--rate", "1Mbps", "--ttl", "1m", "--dir", dir)
		return err
	})
	allow := noForks() // A child that is being started holds the pipe open too.
	check(t, reader.Close())
	allow()
	if err := edge.stop(syscall.SIGTERM); edge.ProcessState.ExitCode() != 4 { // That is the clean stop of an edge with no backup.
		t.Errorf("the stop ends with %v", err)
	}
}
