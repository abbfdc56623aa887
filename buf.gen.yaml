# Run by `go generate ./api`.
version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: [paths=source_relative, require_unimplemented_servers=false]
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size]
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-grpc-gateway]
    out: .
    opt: [paths=source_relative, grpc_api_configuration=api/http.yaml]
