version: v2
inputs:
  - directory: generated
plugins:
  - local: protoc-gen-go
    out: generated
    opt: [paths=source_relative, Mmessages.proto=headroom/experiments/schemas/generated]
  - local: protoc-gen-go-vtproto
    out: generated
    opt: [paths=source_relative, Mmessages.proto=headroom/experiments/schemas/generated, features=marshal+unmarshal+size]
