// Package generated is empty until go generate fills it from messages.proto. Its 13,000 lines are not kept in the tree.
package generated

//go:generate go tool -modfile=../../../tools/go.mod buf generate --template ../buf.gen.yaml
