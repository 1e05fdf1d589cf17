// Package api holds the Go code generated from the .proto files, in headroomv1, and the
// limits and gRPC codec that clients and servers share.
package api

//go:generate go tool -modfile=../tools/go.mod buf lint ../proto
//go:generate go tool -modfile=../tools/go.mod buf generate ../proto --template ../proto/buf.gen.yaml
//go:generate go tool -modfile=../tools/go.mod buf generate ../proto --template ../proto/buf.gen.openapi.yaml --output ../proto
