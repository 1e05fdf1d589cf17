// Package e2e tests the built binary as real processes, with real sockets and disks. Runs under
// load are judged from the clients' record. No test asserts how long anything takes.
package e2e
