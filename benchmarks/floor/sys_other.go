//go:build !linux

package main

import (
	"os"
	"time"
)

func sleep(d time.Duration) { time.Sleep(d) }

func syncData(f *os.File) error { return f.Sync() }
