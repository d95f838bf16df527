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

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"example.com/kestrel/internal/shared/limits"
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
		if info, ok := caller.AuthInfo.(callerInfo); ok {
			return info.identity
		}
	}
	return Identity{}
}

// String is role/name. It outlasts a rotation of the certificate, so it is what a session belongs to.
func (id Identity) String() string { return string(id.Role) + "/" + id.Name }

// Validate says why a certificate cannot name this identity.
func (id Identity) Validate() error {
	switch {
	case !slices.Contains([]Role{RoleNode, RoleController, RoleAgent, RoleOperator}, id.Role):
		return fmt.Errorf("role %q is not node, controller, agent or operator", id.Role)
	case id.Name == "" || len(id.Name) > maxNameLength:
		return fmt.Errorf("a name must have 1 to %d bytes", maxNameLength)
	case !utf8.ValidString(id.Name) || strings.ContainsFunc(id.Name, unicode.IsControl):
		return fmt.Errorf("name %q is not printable text", id.Name)
	case id.Role == RoleController && len(id.Prefixes) == 0:
		return errors.New("a controller needs at least one key prefix; the empty prefix allows every key")
	case id.Role != RoleController && len(id.Prefixes) > 0:
		return errors.New("only a controller has key prefixes")
	case len(strings.Join(id.Prefixes, "/")) > maxPrefixBytes:
		return fmt.Errorf("the prefixes take more than %d bytes", maxPrefixBytes)
	}
	return nil
}

// IsOperator reports whether the caller may do everything.
func (id Identity) IsOperator() bool { return id.Role == RoleOperator }

// MayUseKey checks reading, holding or writing a key. Given a prefix within one home, it checks every key under it.
func (id Identity) MayUseKey(key string) error { return id.mayUse(key, limits.Covers) }

// MayListHomes checks a list of the homes whose names begin with some text. It shows only those that the caller [Identity.Sees].
func (id Identity) MayListHomes(text string) error { return id.mayUse(text, limits.Lists) }

// Sees reports whether the caller may use every key of a home.
func (id Identity) Sees(home string) bool { return id.allows(home+"/", limits.Covers) }

func (id Identity) mayUse(keys string, by func(prefix, keys string) bool) error {
	if id.allows(keys, by) {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "%s may not use %q", id, keys)
}

func (id Identity) allows(keys string, by func(prefix, keys string) bool) bool {
	return id.IsOperator() || id.Role == RoleController && slices.ContainsFunc(id.Prefixes, func(prefix string) bool { return by(prefix, keys) })
}

// MayCall checks the role against a method's full gRPC name. Its handler checks what the request names.
func (id Identity) MayCall(method string) error {
	switch {
	case !strings.HasPrefix(method, "/kestrel."):
		return nil
	case strings.HasPrefix(method, "/kestrel.v1.Ownership/"):
		return id.MayControl()
	case method == "/kestrel.v1.HostSearch/Search":
		return id.MaySearch()
	case method == "/kestrel.v1.HostSearch/Report", method == "/kestrel.v1.HostSearch/Reports":
		return id.allowIf(id.Role == RoleAgent, "report hosts")
	}
	return id.MayAdminister()
}

// MayControl checks opening a session, and other calls of controllers that name no key.
func (id Identity) MayControl() error {
	return id.allowIf(id.Role == RoleController, "act as a controller")
}

// MaySearch checks searching for hosts.
func (id Identity) MaySearch() error { return id.allowIf(id.Role == RoleController, "search") }

// MayAdminister checks seeing or changing the cluster as a whole.
func (id Identity) MayAdminister() error { return id.allowIf(false, "administer the cluster") }

// MayReport checks reporting a host's attributes.
func (id Identity) MayReport(host string) error {
	if id.IsOperator() || id.Role == RoleAgent && id.Name == host {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "%s may not report host %q", id, host)
}

func (id Identity) allowIf(allowed bool, action string) error {
	if allowed || id.IsOperator() {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "%s may not %s", id, action)
}
