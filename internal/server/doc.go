// Package server is an edge's face to clients and operators: gRPC, JSON, metrics and the
// live page, all on one port.
package server
