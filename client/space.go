package client

import "example.com/kestrel/internal/shared/limits"

// Space names a key space: a fixed set of homes, spread over the fleet, that an operator has made
// with "kestrel admin add-space". Every site finds a record in it from its ID alone.
type Space string

// Key is the key of an ID. Keys that begin with it, such as Key(id)+"/firewall", are in the same
// home, and can share a bundle.
func (s Space) Key(id string) string { return limits.SpaceKey(string(s), id) }

// Prefix begins all of the space's keys, for a list or a certificate.
func (s Space) Prefix() string { return string(s) + limits.SpaceSeparator }
