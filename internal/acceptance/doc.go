// Package acceptance holds the tests that use a real cluster as its users do: through the command
// line, the Go library, HTTP/JSON, grpcurl, the Python client and the example controller.
package acceptance
