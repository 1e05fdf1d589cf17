package api

// Limits that an edge enforces on what it is sent.
const (
	MaxMessageBytes = 256 << 10
	MaxBatch        = 1000 // operations
)
