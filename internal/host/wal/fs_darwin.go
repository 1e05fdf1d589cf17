package wal

func (f osFile) Put(b []byte, offset int) error {
	_, err := f.WriteAt(b, int64(offset))
	return err
}

func (f osFile) Save(b []byte, offset int) error {
	if err := f.Put(b, offset); err != nil {
		return err
	}
	return f.Sync()
}

// WriteOut does nothing. macOS has only a sync, which would take an error that the next Save must report.
func (osFile) WriteOut() {}
