// Package kestrelv1 is the public gRPC API, generated from proto/kestrel/v1.
package kestrelv1
