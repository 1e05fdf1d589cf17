package main

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestNoWorkLandsOnTheThreadThatGetsSignals(t *testing.T) {
	const threads = 200 // These take every thread that is free.
	var holding, ended sync.WaitGroup
	holding.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if syscall.Gettid() == os.Getpid() {
				t.Error("a goroutine runs on the main thread")
			}
			holding.Done()
			holding.Wait()
		})
	}
	ended.Wait()
}
