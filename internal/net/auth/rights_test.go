package auth_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"pgregory.net/rapid"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

func TestReadOnlyPrefixesAllowNoChangeAndEachDenialIsHeardOnce(t *testing.T) {
	prefixes := rapid.SliceOfN(rapid.SampledFrom([]string{"", "a/", "a", "a/x", "*/x/", "s.", "b/y"}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		heard := 0
		id := auth.Identity{
			Role: rapid.SampledFrom([]auth.Role{auth.RoleController, auth.RoleViewer, auth.RoleAgent, auth.RoleNode}).Draw(t, "role"), Name: "x",
			Prefixes: prefixes.Draw(t, "prefixes"), ReadPrefixes: prefixes.Draw(t, "read"), Denied: func(string) { heard++ },
		}
		key := rapid.SampledFrom([]string{"a/x/1", "a/y", "ab/x/1", "s.07/k", "s.eu.07/k", "b/y"}).Draw(t, "key")
		covers := func(prefix string) bool { return limits.Covers(prefix, key) }
		writes := id.Role == auth.RoleController && slices.ContainsFunc(id.Prefixes, covers)
		reads := writes || (id.Role == auth.RoleController || id.Role == auth.RoleViewer) && slices.ContainsFunc(id.ReadPrefixes, covers)
		require.Equal(t, writes, id.Uses(key))
		for _, c := range []struct {
			check   func(string) error
			allowed bool
		}{{id.MayUseKey, writes}, {id.MayReadKey, reads}} {
			require.Equal(t, c.allowed, c.check(key) == nil)
			require.Equal(t, map[bool]int{false: 1}[c.allowed], heard)
			heard = 0
		}
	})
}

func TestAViewerMayCallOnlyWhatReads(t *testing.T) {
	viewer := auth.Identity{Role: auth.RoleViewer, Name: "x", ReadPrefixes: []string{""}}
	var allowed []string
	for _, service := range []grpc.ServiceDesc{kestrelv1.Ownership_ServiceDesc, kestrelv1.Admin_ServiceDesc, kestrelv1.Backup_ServiceDesc, kestrelv1.HostSearch_ServiceDesc} {
		try := func(method string) {
			if viewer.MayCall("/"+service.ServiceName+"/"+method) == nil {
				allowed = append(allowed, method)
			}
		}
		for _, method := range service.Methods {
			try(method.MethodName)
		}
		for _, stream := range service.Streams {
			try(stream.StreamName)
		}
	}
	require.ElementsMatch(t, []string{"Get", "Resolve", "List", "Watch", "Feed", "Locate", "Status", "Failovers", "Controllers", "Search"}, allowed)
}
