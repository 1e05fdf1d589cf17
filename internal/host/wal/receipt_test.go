package wal

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"headroom/internal/core/disk"
)

// noReceipts is a disk that has room for all else.
type noReceipts struct{ fileSystem }

func (fs noReceipts) Create(path string) (file, error) {
	if filepath.Base(path) == receiptFile {
		return nil, syscall.ENOSPC
	}
	return fs.fileSystem.Create(path)
}

func TestAReceiptThatCannotBeSavedIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told bytes.Buffer
		s, _, err := open(Config{Dir: "logs", Saved: func(disk.LogID, int) {}, Log: slog.New(slog.NewTextHandler(&told, nil))}, noReceipts{newMemFS(1)})
		if err != nil {
			t.Fatal(err)
		}
		for range 3 {
			s.Write(edgeLog, disk.Frame{Twice: true, Data: []byte("frame")})
			time.Sleep(time.Second)
		}
		if err := s.Close(); err != nil || bytes.Count(told.Bytes(), []byte(syscall.ENOSPC.Error())) != 1 {
			t.Errorf("the store closes with %v, and has said %q", err, &told)
		}
	})
}
