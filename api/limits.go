package api

// Limits that an edge enforces on what it is sent.
const (
	MaxMessageBytes = 256 << 10
	MaxBatch        = 1000 // operations
	// MaxTenantAtomic bounds the operations of a listed tenant's atomic batch, since the edge does nothing else while it decides one.
	MaxTenantAtomic = 128
	// MaxExportNameBytes bounds the name in a ReportExport.
	MaxExportNameBytes = 256
	// FurtherExports is no export's own name. It stands for any whose name is not known.
	FurtherExports = "further-exports"
)
