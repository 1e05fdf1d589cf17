// Package clients runs one set of scenarios against the Go, Python and TypeScript clients, each installed as a user would.
package clients
