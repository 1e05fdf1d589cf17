# Run by `go generate ./api/...`, from the api folder.
version: v2
plugins:
  - local: [go, -C, ../tools/openapi, run, .]
    out: .
    strategy: all
    opt: [path=openapi.yaml, features=connectrpc, trim-unused-types]
