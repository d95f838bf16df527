package acceptance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/pki"
)

func TestTenantsShareACluster(t *testing.T) {
	t.Parallel()
	u := user{T: t, Cluster: launchtest.Start(t, launch.Spec{Sites: []int{1, 1, 1}, ClientTLS: true})}
	o, admin := &launchtest.Operator{Cluster: u.Cluster, T: t, At: u.Sites[1]}, u.Files.Operator()
	issue := func(identity string, flags ...string) string {
		folder := filepath.Join(t.TempDir(), "identity")
		u.start(launchtest.Binary(t), append([]string{"cert", "issue", identity, "--dir", string(u.Files), "--out", folder}, flags...)...).exits(0)
		return folder
	}
	as := func(folder string, exit int, text, command string) string {
		t.Helper()
		return o.Expect(exit, text, append(strings.Fields(command), "--identity", folder)...)
	}
	open := func(folder string) *client.Session {
		config, err := client.LoadIdentity(folder)
		require.NoError(t, err)
		return o.Session(u.dial(1, client.WithTLS(config)), client.Controller{Name: "tenant"})
	}
	billing := issue("controller/billing", "--prefix", "*/billing/", "--read-prefix", "r0-s0/radio/")
	radio, viewer := issue("controller/radio", "--prefix", "*/radio/"), issue("viewer/noc", "--read-prefix", "r0-s0/radio/")

	as(admin, 2, "--remove", "admin quota */billing/")
	as(admin, 2, "not a size", "admin quota */billing/ --bytes much")
	as(admin, 6, "no home", "admin quota nowhere/ --records 1")
	as(admin, 0, "every cell enforces", "admin quota */billing/ --records 2 --bytes 1KiB")
	tenant := open(billing)
	var lease *client.Lease
	var err error
	for i := range 2 {
		lease, err = tenant.Create(t.Context(), fmt.Sprint("r0-s0/billing/", i), []byte("secret"))
		require.NoError(t, err)
	}
	_, err = tenant.Acquire(t.Context(), "r0-s0/billing/2")
	require.ErrorIs(t, err, client.ErrOverQuota)
	_, err = lease.Put(t.Context(), make([]byte, 1024))
	require.ErrorIs(t, err, client.ErrOverQuota)
	_, err = lease.Put(t.Context(), make([]byte, 100))
	require.NoError(t, err)
	_, err = open(radio).Create(t.Context(), "r0-s0/radio/1", []byte("secret"))
	require.NoError(t, err)
	as(admin, 0, "moved", "admin move-home r0-s0 r2")
	as(billing, 4, "the quota of */billing/ allows 2 records", "hold r0-s0/billing/2 --wait")
	as(viewer, 0, "Home r0-s0 uses 100% of the quota of */billing/", "status --wait 1m")

	u.needs("python3")
	python := exec.CommandContext(t.Context(), "python3", "-B", "-c",
		"import kestrel, sys; kestrel.Session(kestrel.Client(sys.argv[1], kestrel.Identity(sys.argv[2])), 'python').acquire('r0-s0/billing/2')", o.At.HTTP, billing)
	python.Dir = filepath.Join(root, "python")
	complaint, _ := python.CombinedOutput()
	require.Contains(t, string(complaint), "OverQuota")

	u.needs("curl")
	files, metrics := pki.FilesIn(viewer), ""
	credentials := []string{"--cacert", files.CA, "--cert", files.Cert, "--key", files.Key}
	for _, site := range u.Sites {
		out, err := exec.Command("curl", append([]string{"-sSf", "--noproxy", "*", site.HTTP + "/metrics", site.HTTP + "/"}, credentials...)...).CombinedOutput()
		require.NoError(t, err, string(out))
		metrics += string(out)
	}
	require.Regexp(t, `kestrel_quota_records\{.*prefix="\*/billing/".*\} 2\n`, metrics)

	as(viewer, 0, "secret", "get r0-s0/radio/1")
	as(billing, 0, "secret", "list r0-s0/radio/ --values")
	as(viewer, 0, "tenant", "controllers")
	as(viewer, 4, "may not", "get r0-s0/billing/1")
	as(viewer, 4, "may not", "admin retire-region r1")
	as(billing, 4, "only read", "hold r0-s0/radio/1")
	require.Equal(t, "DENIED", reason(u.curl(credentials...)("Ownership/Put", object{"key": "r0-s0/radio/1"})))
	as(admin, 0, "", "revoke r0-s0/radio/1 --force")
	as(admin, 0, "", "admin add-home extra r1")
	_, err = open(admin).TryAcquire(t.Context(), "extra/by-hand")
	require.NoError(t, err)
	saved := filepath.Join(t.TempDir(), "backup")
	as(admin, 0, "saved", "backup "+saved)
	file, err := backupfile.Open(saved)
	require.NoError(t, err)
	defer file.Close()
	require.EqualValues(t, 2, file.Summary.Quotas[0].GetRecords())
	as(admin, 0, "has no quota", "admin quota */billing/ --remove")
	_, err = tenant.TryAcquire(t.Context(), "r0-s0/billing/2")
	require.NoError(t, err)

	var log []byte
	u.eventually("the last change is logged", func() bool {
		log, _ = os.ReadFile(o.At.LogFile)
		return strings.Contains(string(log), `prefix=*/billing/"`)
	})
	u.start(launchtest.Binary(t), "cert", "revoke", "controller/radio", "--dir", string(u.Files)).exits(0)
	u.eventually("a revoked certificate's connection is logged", func() bool {
		o.Run("get", "r0-s0/radio/1", "--identity", radio, "--timeout", "500ms")
		log, _ = os.ReadFile(o.At.LogFile)
		return strings.Contains(string(log), "kind=denial identity=controller/radio")
	})
	require.NotContains(t, string(log), "secret")
	require.Equal(t, 3, strings.Count(string(log), "kind=denial identity=viewer/noc"), "what a viewer may do is no denial")
	for action, author := range map[string]string{
		"Admin/SetQuota prefix=*/billing/ records=2 bytes=1024": "kind=change identity=operator/admin",
		"Admin/MoveHome home=r0-s0 to=r2":                       "kind=change identity=operator/admin",
		"Admin/AddHome home=extra":                              "kind=change identity=operator/admin",
		"Ownership/Revoke key=r0-s0/radio/1 force=true":         "kind=change identity=operator/admin",
		"Backup/ReadBackup":                                     "kind=change identity=operator/admin",
		"acquire extra/by-hand":                                 "kind=record identity=operator/admin",
		"r0-s0/billing/1":                                       "kind=denial identity=viewer/noc",
		"Admin/RetireRegion":                                    "kind=denial identity=viewer/noc",
		"Ownership/Put":                                         "kind=denial identity=viewer/noc",
		"but only read":                                         "kind=denial identity=controller/billing",
	} {
		var found []string
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "msg=audit") && strings.Contains(line, action) {
				found = append(found, line)
			}
		}
		if strings.HasPrefix(author, "kind=change") && action != "Backup/ReadBackup" {
			require.Equal(t, len(found), 2*strings.Count(strings.Join(found, ""), "outcome=begun"), action)
			found = slices.DeleteFunc(found, func(line string) bool { return strings.Contains(line, "outcome=begun") })
		}
		for _, line := range found {
			require.Contains(t, line, author)
		}
		// These commands repeat their call until the change is done.
		if strings.HasPrefix(action, "Admin/AddHome") || strings.HasPrefix(action, "Admin/SetQuota") {
			found = found[:min(len(found), 1)]
		}
		require.Len(t, found, 1, action)
	}
}
