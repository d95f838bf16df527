// Package wire has the relays' messages. `make generate` makes it from relays.proto.
package wire
