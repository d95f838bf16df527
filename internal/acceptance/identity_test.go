package acceptance

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
