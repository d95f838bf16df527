package acceptance

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
)

func TestEveryClientObeysIdentities(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{3}, ClientTLS: true})}
	prefix := u.Sites[0].Name + "/mine/"
	u.key = prefix + "key"
	issue := func(name string) string {
		folder := filepath.Join(t.TempDir(), name)
		_, err := u.Files.Issue(folder, auth.Identity{Role: auth.RoleController, Name: name, Prefixes: []string{prefix}}, nil, time.Hour)
		require.NoError(t, err)
		return folder
	}
	owner, other := issue("owner"), issue("other")

	_, fence := u.hold(0, "--identity", owner)
	u.kestrel(1, "put", u.key, "mine", "--fence", fence, "--identity", owner).exits(0)
	u.kestrel(1, "put", u.key, "theirs", "--fence", fence, "--identity", other).exits(3)
	u.kestrel(1, "hold", u.Sites[0].Name+"/outside", "--identity", owner).exits(4)
	script := `"$0" put "$KESTREL_RECORD" mine --fence "$KESTREL_FENCE"`
	u.start(launchtest.Binary(t), "hold", prefix+"program", "--addr", u.Sites[1].Addr, "--identity", owner, "--", "sh", "-c", script, launchtest.Binary(t)).exits(0)
	u.kestrel(1, "revoke", u.key, "--identity", other).exits(4)
	u.kestrel(1, "get", u.key, "--timeout", "200ms").exits(4)

	as := func(folder string) caller {
		files := pki.FilesIn(folder)
		return u.curl("--cacert", files.CA, "--cert", files.Cert, "--key", files.Key)
	}
	put := object{"key": u.key, "fence": fence, "value": []byte("over HTTP")}
	require.Equal(t, "FENCED", reason(as(other)("Ownership/Put", put)))
	require.Contains(t, as(owner)("Ownership/Put", put)[0], "version")
	require.EqualValues(t, 7, as(owner)("Ownership/Get", object{"key": u.Sites[0].Name + "/outside"})[0]["code"])
	require.EqualValues(t, 7, as(owner)("Ownership/Watch", object{"prefix": u.Sites[0].Name + "/"})[0]["error"].(object)["code"])
	anonymous := exec.Command("curl", "-sSf", "--noproxy", "*", "--cacert", pki.FilesIn(owner).CA, "-d", "{}", u.Sites[1].HTTP+"/v1/HostSearch/Search")
	require.Error(t, anonymous.Run())
}

// The node never hears that it is revoked, like one in other hands.
func TestEveryClientLeavesARevokedNode(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	site, folder, copied := u.Sites[0], t.TempDir(), t.TempDir()
	u.key = site.Name + "/key"
	_, err := u.Files.Issue(folder, auth.Identity{Role: auth.RoleController, Name: "owner", Prefixes: []string{""}}, nil, time.Hour)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(copied, os.DirFS(u.Files.Authority())))
	require.NoError(t, os.Chmod(filepath.Join(copied, "ca.key"), 0o600))
	authority, err := pki.OpenAuthority(copied)
	require.NoError(t, err)
	node, err := pki.ReadCertificates(pki.FilesIn(u.Files.Site(site.Name)).Cert)
	require.NoError(t, err)
	require.NoError(t, authority.Revoke(node...))

	other := filepath.Join(t.TempDir(), "other")
	_, err = pki.NewAuthority(other, "other", "other")
	require.NoError(t, err)

	u.needs("python3")
	python := exec.CommandContext(t.Context(), "python3", "-B", "-m", "unittest", "test_identity")
	python.Dir = filepath.Join(root, "python")
	python.Env = append(os.Environ(), "KESTREL_HTTP="+site.HTTP, "KESTREL_HOME="+site.Name, "KESTREL_IDENTITY="+folder, "KESTREL_REVOKING="+pki.FilesIn(copied).Revoked,
		"KESTREL_OTHER_AUTHORITY="+pki.FilesIn(other).CA)
	out, err := python.CombinedOutput()
	require.NoError(t, err, string(out))

	config, err := client.LoadIdentity(folder)
	require.NoError(t, err)
	running, err := client.Dial([]string{site.Addr}, client.WithTLS(config))
	require.NoError(t, err)
	defer running.Close()
	_, err = running.Locate(t.Context(), u.key)
	require.NoError(t, err)
	require.NoError(t, authority.WriteTrust(folder))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := running.Locate(ctx, u.key)
		return err != nil && strings.Contains(err.Error(), "revoked")
	}, time.Minute, 50*time.Millisecond)
	u.kestrel(0, "hold", u.key, "--identity", folder, "--", "true").exits(4)
	u.kestrel(0, "report", "host", "cpu=1", "--identity", folder).exits(4)
}
