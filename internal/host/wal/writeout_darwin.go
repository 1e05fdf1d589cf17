package wal

// WriteOut does nothing. macOS has only a sync, which would take an error that the next Sync must report.
func (osFile) WriteOut() {}
