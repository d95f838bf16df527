// This generator asks for a patch release of Go, which in go.mod would bind everyone who imports the
// client. Its code needs only helpers that the older version there has too.
module example.com/kestrel

go 1.26.4

tool github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto

require (
	github.com/planetscale/vtprotobuf v0.6.1-0.20260702190614-8ae5a48058df
	google.golang.org/protobuf v1.36.12
)
