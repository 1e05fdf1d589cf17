package server

import (
	"runtime/debug"
	"syscall"
	"time"
)

// These limits bound what clients can tie up.
const (
	maxCallsPerConn = 4096
	maxHeaderBytes  = 16 << 10
	greetingTimeout = 10 * time.Second
	patience        = 30 * time.Second // A request has this long to arrive, and a response to be read.
	idleTimeout     = 2 * time.Minute
)

// These limits hold for an edge that has ample memory. With less, they fall in proportion.
const (
	maxStreams    = 256      // This counts BatchStream and WatchEvents together.
	maxHeldBytes  = 32 << 20 // This bounds unfinished requests and unread responses.
	maxRejections = 32768    // So many are remembered, in about 400 bytes each.

	ampleMemory = 1536 << 20 // This is the runtime's memory limit in an edge that has 2 GiB.
	leastMemory = ampleMemory / 16
)

// An edge with twice the ample memory has a place for each of its homes. A connection takes up to about 80 KiB.
const (
	maxConnections    = 8192
	connectionsMemory = 2 * ampleMemory
)

// limits are those that depend on the machine.
type limits struct {
	connections, streams int
	heldBytes            int64
	rejections           int
}

func limitsFor(memory int64, files uint64) limits {
	memory = min(max(memory, leastMemory), connectionsMemory)
	// Clients may have at most half of the descriptors, and an eighth more while they wait for a place, so that the log and the peers never go short.
	connections := int(min(uint64(maxConnections*memory/connectionsMemory), files/2))
	memory = min(memory, ampleMemory)
	return limits{
		connections: connections,
		streams:     min(int(maxStreams*memory/ampleMemory), connections/2), // A stream's connection never makes way.
		heldBytes:   maxHeldBytes * memory / ampleMemory,
		rejections:  int(maxRejections * memory / ampleMemory),
	}
}

func machineLimits() (limits, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return limitsFor(debug.SetMemoryLimit(-1), files.Cur), err
}
