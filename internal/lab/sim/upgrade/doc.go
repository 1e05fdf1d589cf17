// Package upgrade tests that node folders written by an earlier release open whole. The files go
// through the real migration, and the nodes then run in the simulator, whose clocks can be set to
// the day on which the folders were written.
package upgrade
