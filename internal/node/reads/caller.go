package reads

import (
	"context"
	"strings"

	"google.golang.org/grpc/peer"

	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
)

// caller is who makes a call.
type caller struct {
	auth.Identity
	name string
	// connection is the address that the call came from.
	connection string
}

func newCaller(ctx context.Context) caller {
	identity := auth.From(ctx)
	who := caller{Identity: identity, name: identity.String()}
	if from, known := peer.FromContext(ctx); known {
		who.connection = from.Addr.String()
	}
	return who
}

// homeToRead checks that a key is well formed and that the caller may read it.
func (c caller) homeToRead(key string) (string, error) {
	home, err := limits.Home(key)
	if err != nil {
		return "", failure.OfInput(err)
	}
	return home, c.MayReadKey(key)
}

// prefixHome checks a prefix and returns the home that it lies in, or "" if it has no slash.
func (c caller) prefixHome(prefix string) (string, error) {
	if len(prefix) > limits.KeyBytes {
		return "", failure.Invalid("prefix is %d bytes; the limit is %d", len(prefix), limits.KeyBytes)
	}
	home, _, inHome := strings.Cut(prefix, "/")
	if !inHome {
		return "", c.MayListHomes(prefix)
	} else if home == "" {
		return "", failure.Invalid("prefix %q names no home", prefix)
	}
	return home, c.MayReadKey(prefix)
}
