// Package loopdisk gives a test on Linux a real file system of its own, which can lose power, stall or go back to a snapshot.
// Its tests are skipped without root.
package loopdisk
