# Expired sessions crashed the race detector

**Found by** a model tester. `go test -race ./client -run Shar` died of SIGSEGV or a failed check in ThreadSanitizer, in 12 runs of 12 on four cores.

**Cause.** The fault is in Go 1.26.8, and needs both `-race` and `testing/synctest`. A bubble's timer that is set to a time already past runs at once on the caller's thread, but with the bubble's one race context (`runtime/time.go`).
Two threads that do so share that context. This crashes too, in 5 runs of 5, and never without `-race`:

```go
synctest.Test(t, func(*testing.T) {
	for range 20000 {
		time.AfterFunc(time.Second, func() { time.AfterFunc(0, func() {}) })
	}
	time.Sleep(2 * time.Second)
})
```

The client met it because a session's timer set itself again before it looked whether the session had expired. Outside tests that only wasted a timer for each lost session.

**Fix.** It looks first. This costs nothing.

**Test.** `TestManySessionsShareOneBackoffAndTheMostUrgentGoFirst` with `-race`, which CI does not use. It then passed 6 runs of 6.
