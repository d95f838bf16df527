package auth

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/internal/shared/limits"
)

// The methods that change nothing. Any other of their services needs a controller or an operator.
var (
	reading = []string{"/kestrel.v1.Ownership/Get", "/kestrel.v1.Ownership/Resolve", "/kestrel.v1.Ownership/List", "/kestrel.v1.Ownership/Watch", "/kestrel.v1.Ownership/Feed", "/kestrel.v1.Ownership/Locate"}
	viewing = []string{"/kestrel.v1.Admin/Status", "/kestrel.v1.Admin/Failovers", "/kestrel.v1.Admin/Controllers"}
)

// Views reports whether a method only shows the cluster's state.
func Views(method string) bool { return slices.Contains(viewing, method) }

// Deny makes every denial, so that none is missing from the log. A caller that will not refuse the request
// must not use a check, but [Identity.Controls], [Identity.Uses] or [Identity.Sees].
func (id Identity) Deny(format string, args ...any) error {
	action := fmt.Sprintf(format, args...)
	if id.Denied != nil {
		id.Denied(action)
	}
	return status.Errorf(codes.PermissionDenied, "%s may not %s", id, action)
}

// Controls reports whether the caller may have sessions.
func (id Identity) Controls() bool { return id.Role == RoleController || id.IsOperator() }

// Uses reports whether the caller may hold and write a key.
func (id Identity) Uses(key string) bool { return id.uses(key, limits.Covers) }

// Sees reports whether the caller may read every key of a home.
func (id Identity) Sees(home string) bool { return id.reads(home+"/", limits.Covers) }

// MayUseKey checks holding or writing a key.
func (id Identity) MayUseKey(key string) error {
	switch {
	case id.Uses(key):
		return nil
	case id.reads(key, limits.Covers):
		return id.Deny("hold or change %q, but only read it", key)
	}
	return id.Deny("use %q", key)
}

// DeniedPrefix is the shortest beginning of a key, within its home, under which the caller may use nothing. With a
// certificate for "nyc/web-", that of "nyc/gpu-1" is "nyc/g". It is empty if there is none.
func (id Identity) DeniedPrefix(key string) string {
	home, name, _ := strings.Cut(key, "/")
	for length := range name {
		start := name[:length]
		if !slices.ContainsFunc(id.Prefixes, func(prefix string) bool {
			names, opened := limits.Opens(prefix, home)
			return opened && (strings.HasPrefix(names, start) || strings.HasPrefix(start, names))
		}) {
			return home + "/" + start
		}
	}
	return ""
}

// MayReadKey checks reading a key. Given a prefix within one home, it checks every key under it.
func (id Identity) MayReadKey(key string) error { return id.mayRead(key, limits.Covers) }

// MayListHomes checks a list of the homes whose names begin with some text. It shows only those that the caller [Identity.Sees].
func (id Identity) MayListHomes(text string) error { return id.mayRead(text, limits.Lists) }

func (id Identity) mayRead(keys string, by func(prefix, keys string) bool) error {
	if id.reads(keys, by) {
		return nil
	}
	return id.Deny("use %q", keys)
}

func (id Identity) uses(keys string, by func(prefix, keys string) bool) bool {
	return id.IsOperator() || id.Role == RoleController && anyAllows(id.Prefixes, keys, by)
}

func (id Identity) reads(keys string, by func(prefix, keys string) bool) bool {
	return id.uses(keys, by) || id.isReader() && anyAllows(id.ReadPrefixes, keys, by)
}

func (id Identity) isReader() bool { return id.Role == RoleController || id.Role == RoleViewer }

func anyAllows(prefixes []string, keys string, by func(prefix, keys string) bool) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return by(prefix, keys) })
}

// MayCall checks the role against a method's full gRPC name. Its handler checks what the request names.
func (id Identity) MayCall(method string) error {
	switch {
	case !strings.HasPrefix(method, "/kestrel."):
		return nil
	case id.Role == RoleViewer && slices.Contains(reading, method):
		return nil
	case strings.HasPrefix(method, "/kestrel.v1.Ownership/"):
		return id.allowCall(id.Role == RoleController, controlling, method)
	case method == "/kestrel.v1.HostSearch/Search":
		return id.MaySearch()
	case method == "/kestrel.v1.HostSearch/Report", method == "/kestrel.v1.HostSearch/Reports":
		return id.allowIf(id.Role == RoleAgent, "report hosts")
	case Views(method):
		return id.allowCall(id.Role == RoleViewer, seeing, method)
	}
	return id.allowCall(false, administering, method)
}

const (
	controlling   = "act as a controller"
	seeing        = "see the cluster's state"
	administering = "administer the cluster"
)

// MayControl checks opening a session, and other calls of controllers that name no key.
func (id Identity) MayControl() error { return id.allowIf(id.Controls(), controlling) }

// MaySearch checks searching for hosts.
func (id Identity) MaySearch() error { return id.allowIf(id.isReader(), "search") }

// MayView checks seeing the cluster as a whole.
func (id Identity) MayView() error { return id.allowIf(id.Role == RoleViewer, seeing) }

// MayAdminister checks changing the cluster as a whole, or copying it.
func (id Identity) MayAdminister() error { return id.allowIf(false, administering) }

// MayReport checks reporting a host's attributes.
func (id Identity) MayReport(host string) error {
	if id.IsOperator() || id.Role == RoleAgent && id.Name == host {
		return nil
	}
	return id.Deny("report host %q", host)
}

func (id Identity) allowIf(allowed bool, action string) error {
	if allowed || id.IsOperator() {
		return nil
	}
	return id.Deny("%s", action)
}

func (id Identity) allowCall(allowed bool, action, method string) error {
	if allowed || id.IsOperator() {
		return nil
	}
	return id.Deny("%s (%s)", action, strings.TrimPrefix(method, "/kestrel.v1."))
}
