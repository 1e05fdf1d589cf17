// Package env is the protocol's only way out. The daemon and the simulator each implement it.
package env

import (
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Env queues a node's effects. No method blocks or calls back into the node.
type Env interface {
	// Send may lose, repeat, delay or reorder the message. A node may send to itself.
	// Neither side modifies a message once it is sent. But some are valid only during the call: see wire.Kept.
	Send(to unit.NodeID, m wire.Message)

	// Write appends a frame to a log, creating the log if need be, and owns the frame's data
	// from then on, read-only, unless that is Lent. Node.Saved reports frames in order once they are synced.
	// A disk that fails only delays that report. A lazy log may be synced up to a second later.
	Write(log disk.LogID, f disk.Frame)

	// Read asks for a log's frames, including all written so far. Node.Loaded delivers them.
	Read(log disk.LogID)

	// ReadWindow is Read for some of those frames.
	ReadWindow(log disk.LogID, w disk.Window)

	// Remember sets an entry of the boot mark, which the next process of this boot finds in
	// disk.Boot. It takes effect whole, and before any later call. The value is valid only during the call.
	Remember(key disk.LogID, value []byte)

	// Bind says that all which the node has made of its disk.Origin is synced, so later starts are to find disk.Own.
	Bind()

	// Answer replies to a request, once. The answer is valid only during the call.
	Answer(t call.Ticket, a *call.Answer)

	// Note tells the operator of a rare event. The arguments are as for log/slog.
	Note(event string, args ...any)
}
