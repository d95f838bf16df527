package backup_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
)

func TestAFollowedBackupRestoresTheLatestWrites(t *testing.T) {
	t.Parallel()
	old, file := start(t, 1, 1, 1), filepath.Join(t.TempDir(), "monday")
	changes := file + backupfile.ChangesSuffix
	session := old.session(client.Controller{Name: "member", Pool: "pool"})
	follow := func() *exec.Cmd {
		command := old.Command("backup", file, "--follow")
		require.NoError(t, command.Start())
		return command
	}
	killAfter := func(command *exec.Cmd, texts ...string) {
		for _, text := range texts {
			old.await(text, func() bool {
				saved, _ := os.ReadFile(changes)
				return bytes.Contains(saved, []byte(text))
			})
		}
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	}
	old.Expect(0, "enforces", "admin", "quota", "*/tenant/", "--records", "0")
	old.put(session, "r0-s0/unchanged", []byte("first"))
	old.put(session, "r0-s0/changed", []byte("first"), client.InBundle("pair"))
	deleted := old.put(session, "r0-s0/deleted", []byte("first"))
	killAfter(follow(), "r0-s0")

	old.fillLarge("r0-s0")
	require.NoError(t, deleted.Delete(t.Context()))
	old.Expect(0, "moved", "admin", "move-home", "r0-s0", "r1")
	resumed := follow()
	old.Expect(0, "is in", "admin", "add-home", "later", "r0")
	old.put(session, "later/new", []byte("in a new home"), client.InBundle("other"))
	old.put(session, "r0-s0/changed", []byte("the last write"))
	killAfter(resumed, "in a new home", "the last write")
	want := old.contents("")

	next, restore := start(t, 1), []string{"restore", file, "--generation", "1", "--region", "r0"}
	require.NoError(t, os.Rename(changes, changes+".away"))
	next.Expect(2, "--without-changes", restore...)
	next.Expect(0, "3 records of 3 homes", append(restore, "--without-changes", "--dry-run")...)
	require.NoError(t, os.Rename(changes+".away", changes))
	start(t, 1, 1, 1).Expect(2, "does not say which region home later was in", "restore", file, "--generation", "1", "--dry-run")
	next.Expect(0, "restored 10 records of 4 homes", restore...)
	next.Expect(0, "restored 10 records of 4 homes", restore...)
	require.Equal(t, want, next.contents(""))
	next.Expect(4, "over quota", "hold", "later/tenant/x")
	next.Expect(4, "start a new backup", "backup", file, "--follow")
}
