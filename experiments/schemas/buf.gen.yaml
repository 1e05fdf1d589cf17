# Run by `go generate ./generated`, from that folder.
version: v2
plugins:
  - local: [go, tool, -modfile=../../../tools/go.mod, protoc-gen-go]
    out: .
    opt: [paths=source_relative, Mmessages.proto=headroom/experiments/schemas/generated]
  - local: [go, tool, -modfile=../../../tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, Mmessages.proto=headroom/experiments/schemas/generated, features=marshal+unmarshal+size]
