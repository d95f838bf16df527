package revert_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
)

// operator works with a real cluster, and keeps a followed backup of it.
type operator struct {
	launchtest.Operator
	file     string
	follower *exec.Cmd
}

func start(t *testing.T, sites ...int) *operator {
	cluster := launchtest.Start(t, launch.Spec{Sites: sites})
	return &operator{Operator: launchtest.Operator{Cluster: cluster, T: t, At: cluster.Sites[0]}, file: filepath.Join(t.TempDir(), "followed")}
}

func (o *operator) await(what string, reached func() bool) {
	o.T.Helper()
	for deadline := time.Now().Add(launchtest.Patience); !reached(); time.Sleep(50 * time.Millisecond) {
		require.True(o.T, time.Now().Before(deadline), "still waiting for %s", what)
	}
}

// follow starts or resumes the backup.
func (o *operator) follow() {
	o.follower = exec.CommandContext(o.T.Context(), launchtest.Binary(o.T), "backup", o.file, "--follow", "--addr", o.At.Addr)
	require.NoError(o.T, o.follower.Start())
	o.await("the backup", func() bool {
		_, err := os.Stat(o.file)
		return err == nil
	})
}

func (o *operator) stopFollowing() {
	require.NoError(o.T, o.follower.Process.Kill())
	require.ErrorContains(o.T, o.follower.Wait(), "killed")
}

// moment is later than every write so far, and earlier than any to come.
func moment() string {
	time.Sleep(3 * time.Millisecond)
	defer time.Sleep(3 * time.Millisecond)
	return backupfile.FormatTime(time.Now())
}

func (o *operator) awaitCovered(at string) {
	o.await("the follower to reach "+at, func() bool {
		output, _ := o.Run("revert", "none/", "--from", o.file, "--to", at, "--dry-run")
		return !strings.Contains(output, "does not cover")
	})
}

func (o *operator) revertArgs(prefix, at string, more ...string) []string {
	return append([]string{"revert", prefix, "--from", o.file, "--to", at}, more...)
}

// member opens a session that keeps whatever it is granted.
func (o *operator) member(name string) *client.Session {
	return o.Session(o.Dial(), client.Controller{Name: name, Pool: "pool", Capacity: 1 << 20, Notify: func(client.Event) {}})
}

func (o *operator) create(session *client.Session, value string, keys ...string) (leases []*client.Lease) {
	for _, key := range keys {
		lease, err := session.Create(o.T.Context(), key, []byte(value))
		require.NoError(o.T, err)
		leases = append(leases, lease)
	}
	return leases
}

// overwrite changes records in one batch.
func (o *operator) overwrite(session *client.Session, value string, leases ...*client.Lease) {
	var batch []client.Mutation
	for _, lease := range leases {
		batch = append(batch, client.Mutation{Lease: lease, Value: []byte(value)})
	}
	_, err := session.Write(o.T.Context(), batch...)
	require.NoError(o.T, err)
}

func (o *operator) records(prefix string) map[string]client.Record {
	ctx, cancel := context.WithTimeout(o.T.Context(), launchtest.Patience)
	defer cancel()
	records := map[string]client.Record{}
	for r, err := range o.Dial().List(ctx, client.Filter{Prefix: prefix, Values: true}) {
		require.NoError(o.T, err)
		records[r.Key] = r
	}
	return records
}

func (o *operator) values(prefix string) map[string]string {
	values := map[string]string{}
	for key, r := range o.records(prefix) {
		values[key] = string(r.Value)
	}
	return values
}

// plainBackup takes one, and describes each of its records.
func (o *operator) plainBackup(describe func(*kestrelv1.BackupRecord) string) map[string]string {
	path := filepath.Join(o.T.TempDir(), "plain")
	o.await("a backup", func() bool {
		_, exit := o.Run("backup", path)
		return exit == 0
	})
	return readBackup(o.T, path, describe)
}

func readBackup(t *testing.T, path string, describe func(*kestrelv1.BackupRecord) string) map[string]string {
	file, err := backupfile.Open(path)
	require.NoError(t, err)
	defer file.Close()
	records := map[string]string{}
	require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		for _, r := range page.Records {
			records[r.Key] = describe(r)
		}
		return nil
	}))
	return records
}

func contents(r *kestrelv1.BackupRecord) string {
	return fmt.Sprintf("value %.20q %.4x, expiry %v", r.Value, sha256.Sum256(r.Value), client.ExpiryOf(r.Expiry))
}
