// Package auth says who is calling a node and what that caller may do. A check returns nil, or a
// gRPC PermissionDenied status that a handler can return as it is.
package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/peer"
)

// Role is the kind of party that a certificate names.
type Role string

// The roles.
const (
	// RoleNode talks to other nodes as one site, and has no rights in the client API.
	RoleNode Role = "node"
	// RoleController uses the records under its prefixes, and searches.
	RoleController Role = "controller"
	// RoleAgent reports the one host that it is named after.
	RoleAgent Role = "agent"
	// RoleViewer sees the cluster's state, searches, and reads the records under its read prefixes. It changes nothing.
	RoleViewer Role = "viewer"
	// RoleOperator may do everything in the client API.
	RoleOperator Role = "operator"
)

// These keep a certificate within what a TLS handshake accepts.
const (
	maxNameLength  = 253
	maxPrefixBytes = 8 << 10
)

// Identity is an authenticated caller. The zero Identity may do nothing.
type Identity struct {
	Role Role
	Name string
	// Prefixes name the keys that a controller may use, as limits.Covers reads them.
	Prefixes []string
	// ReadPrefixes name further keys that a controller or a viewer may read.
	ReadPrefixes []string
	// Denied, if set, hears of each check that fails.
	Denied func(action string)
	// Withdrawn, if set, reports whether the caller's certificate has since expired or been revoked.
	Withdrawn func() bool
}

// Anyone is every caller of a development cluster.
var Anyone = Identity{Role: RoleOperator, Name: "anyone"}

type contextKey struct{}

// With returns a context whose caller is id.
func With(ctx context.Context, id Identity) context.Context {
	return context.WithValue(ctx, contextKey{}, id)
}

// From finds the caller in the context of a gRPC call or an HTTP request.
func From(ctx context.Context) Identity {
	if id, ok := ctx.Value(contextKey{}).(Identity); ok {
		return id
	}
	if caller, ok := peer.FromContext(ctx); ok {
		return Proved(caller.AuthInfo)
	}
	return Identity{}
}

// String is role/name. It outlasts a rotation of the certificate, so it is what a session belongs to.
func (id Identity) String() string { return string(id.Role) + "/" + id.Name }

// Validate says why a certificate cannot name this identity.
func (id Identity) Validate() error {
	switch {
	case !slices.Contains([]Role{RoleNode, RoleController, RoleAgent, RoleViewer, RoleOperator}, id.Role):
		return fmt.Errorf("role %q is not node, controller, agent, viewer or operator", id.Role)
	case id.Name == "" || len(id.Name) > maxNameLength:
		return fmt.Errorf("a name must have 1 to %d bytes", maxNameLength)
	case !utf8.ValidString(id.Name) || strings.ContainsFunc(id.Name, unicode.IsControl):
		return fmt.Errorf("name %q is not printable text", id.Name)
	case id.Role == RoleController && len(id.Prefixes)+len(id.ReadPrefixes) == 0:
		return errors.New("a controller needs at least one key prefix; the empty prefix allows every key")
	case id.Role != RoleController && len(id.Prefixes) > 0:
		return errors.New("only a controller has key prefixes")
	case id.Role != RoleController && id.Role != RoleViewer && len(id.ReadPrefixes) > 0:
		return errors.New("only a controller or a viewer has read-only prefixes")
	case len(strings.Join(slices.Concat(id.Prefixes, id.ReadPrefixes), "/")) > maxPrefixBytes:
		return fmt.Errorf("the prefixes take more than %d bytes", maxPrefixBytes)
	}
	return nil
}

// IsOperator reports whether the caller may do everything.
func (id Identity) IsOperator() bool { return id.Role == RoleOperator }
