package wal

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

// A courier that waits for work is in the same state as one that waits for a disk that hangs.
func TestCouriersHoldUpNeitherOneProcessorNorTheCollector(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	dir := t.TempDir()
	var writers sync.WaitGroup
	for n := range 8 {
		writers.Go(func() {
			path := filepath.Join(dir, fmt.Sprint(n))
			f, err := osFileSystem{}.Create(path)
			if err != nil {
				t.Error(err)
				return
			}
			var want []byte
			for i := range 10 {
				part := bytes.Repeat([]byte{byte(n), byte(i)}, 1+i*i*100)
				err = errors.Join(err, f.Put(span{part, len(want)}), f.Save(span{bytes.Clone(part), len(want) + 2*len(part)}, span{part, len(want) + len(part)}))
				want = append(want, bytes.Repeat(part, 3)...)
				runtime.GC()
			}
			got, readErr := os.ReadFile(path)
			if err = errors.Join(err, readErr, f.Close()); err != nil || !bytes.Equal(got, want) {
				t.Errorf("file %d has %d bytes, want %d others; error %v", n, len(got), len(want), err)
			}
		})
	}
	writers.Wait()
}

func TestACourierBringsBackTheErrorOfEitherCall(t *testing.T) {
	full, err := osFileSystem{}.Open("/dev/full")
	if err != nil {
		t.Fatal(err)
	}
	if err := full.Save(span{}, span{data: []byte("x")}); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write that fails gave %v", err)
	}
	if err := full.Save(span{}, span{}); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a sync that fails gave %v", err)
	}
	if err := errors.Join(full.Close(), full.Put(span{data: []byte("x")})); !errors.Is(err, syscall.EBADF) {
		t.Errorf("a closed file gave %v", err)
	}
}
