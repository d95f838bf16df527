// Package apiwire converts the messages that the public API and the cells have in common.
package apiwire

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

// Expiry is a cell's form of the API's. Nil stays nil.
func Expiry(public *kestrelv1.Expiry) *wire.Expiry {
	if public == nil {
		return nil
	}
	return &wire.Expiry{UnownedSeconds: public.UnownedSeconds, UnwrittenSeconds: public.UnwrittenSeconds}
}

// PublicExpiry is the reverse of [Expiry].
func PublicExpiry(expiry *wire.Expiry) *kestrelv1.Expiry {
	if expiry == nil {
		return nil
	}
	return &kestrelv1.Expiry{UnownedSeconds: expiry.UnownedSeconds, UnwrittenSeconds: expiry.UnwrittenSeconds}
}
