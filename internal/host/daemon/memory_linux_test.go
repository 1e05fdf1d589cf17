package daemon

import (
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// mappedData is what RLIMIT_DATA counts.
func mappedData(t *testing.T) int64 {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	kib, err := strconv.ParseInt(string(regexp.MustCompile(`VmData:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return kib << 10
}

func TestAResourceLimitAllowsForTheStacksOfThreads(t *testing.T) {
	const threads = 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_DATA, &limit); err != nil {
		t.Fatal(err)
	}
	usable, err := resourceLimit(unix.RLIMIT_DATA)()
	if err != nil {
		t.Fatal(err)
	}

	before, done := mappedData(t), make(chan struct{})
	defer close(done)
	var started sync.WaitGroup
	started.Add(threads)
	for range threads {
		go func() {
			runtime.LockOSThread()
			started.Done()
			<-done
		}()
	}
	started.Wait()
	if taken, allowed := mappedData(t)-before, int64(limit.Cur-usable); taken > allowed {
		t.Errorf("the threads take %d MiB of the limit, and %d MiB are allowed for", taken>>20, allowed>>20)
	}
}
