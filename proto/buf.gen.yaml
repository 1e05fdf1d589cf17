# Run by `go generate ./api/...`, from the api folder.
version: v2
plugins:
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go]
    out: .
    opt: module=headroom/api
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: module=headroom/api
  - local: [go, tool, -modfile=../tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt:
      - module=headroom/api
      - features=marshal+unmarshal+size
    types: [headroom.v1.AdmissionService]
  - local: [go, run, ../internal/serve/message/generator]
    out: ..
    opt: module=headroom
