package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/net/auth"
)

func TestNamesThatAreEditedInAnotherDirectoryCarryOver(t *testing.T) {
	fleet, node := topologytest.Reference(1, 1), auth.Identity{Role: auth.RoleNode, Name: "r0-s0"}
	for name, reissue := range map[string]func(Dir) (any, error){
		"renewal": func(d Dir) (any, error) { return d.Issue(d.Site(node.Name), node, nil, time.Hour) },
		"restore": func(d Dir) (any, error) { return d.InitForRestore(fleet, Options{DataRoot: "/data"}) },
		"switch": func(d Dir) (any, error) {
			require.NoError(t, d.AddAuthority())
			return d.SwitchAuthority()
		},
	} {
		dir := Dir(t.TempDir())
		require.NoError(t, dir.Init(fleet, Options{DataRoot: "/data"}))
		_, err := dir.Issue(dir.Site(node.Name), node, []string{"old.example.com"}, time.Hour)
		require.NoError(t, err)
		_, err = dir.Issue(t.TempDir(), node, []string{"new.example.com", "10.1.2.3"}, time.Hour, "old.example.com")
		require.NoError(t, err)
		_, err = reissue(dir)
		require.NoError(t, err)
		cert := certificate(t, dir.Site(node.Name))
		require.NoError(t, cert.VerifyHostname("new.example.com"), name)
		require.NoError(t, cert.VerifyHostname("10.1.2.3"), name)
		require.Error(t, cert.VerifyHostname("old.example.com"), name)
	}
}

func TestAnAddressIsDroppedHoweverItIsSpelled(t *testing.T) {
	node := auth.Identity{Role: auth.RoleNode, Name: "r0-s0"}
	for added, dropped := range map[string]string{"2001:DB8::1": "2001:db8::1", "2001:db8::2": "2001:db8:0:0::2"} {
		dir := Dir(t.TempDir())
		require.NoError(t, dir.Init(topologytest.Reference(1, 1), Options{DataRoot: "/data"}))
		cert, err := dir.Issue(dir.Site(node.Name), node, []string{added}, time.Hour)
		require.NoError(t, err)
		require.NoError(t, cert.VerifyHostname(added))
		cert, err = dir.Issue(dir.Site(node.Name), node, nil, time.Hour, dropped)
		require.NoError(t, err)
		require.Error(t, cert.VerifyHostname(added))
	}
}
