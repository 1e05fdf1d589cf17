// Package examples reads the commands and programs from the callers' manual, and runs them against real edges.
// The clients' programs are run in ../clients, and the nginx recipe in ../gateway.
package examples
