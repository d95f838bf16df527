package backup_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/control/backupfile"
)

func TestAFollowedBackupRestoresTheLatestWrites(t *testing.T) {
	t.Parallel()
	old, file := start(t, 1, 1, 1), filepath.Join(t.TempDir(), "monday")
	changes := file + backupfile.ChangesSuffix
	session := old.session(client.Controller{Name: "member", Pool: "pool", Failback: true})
	follow := func() *exec.Cmd {
		command := old.Command("backup", file, "--follow")
		require.NoError(t, command.Start())
		return command
	}
	killAfter := func(command *exec.Cmd, texts ...string) {
		for _, text := range texts {
			old.await(text, func() bool {
				saved, _ := os.ReadFile(changes)
				// The changes are begun first. A command that is killed before its backup appears takes a new one.
				_, err := os.Stat(file)
				return err == nil && bytes.Contains(saved, []byte(text))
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
	want, plain := old.contents(""), filepath.Join(t.TempDir(), "plain")
	old.Expect(0, "saved", "backup", plain)

	next, restore := start(t, 1), []string{"restore", file, "--generation", "1", "--region", "r0"}
	require.NoError(t, os.Rename(changes, changes+".away"))
	next.Expect(2, "--without-changes", restore...)
	next.Expect(0, "3 records of 3 homes", append(restore, "--without-changes", "--dry-run")...)
	require.NoError(t, os.Rename(changes+".away", changes))
	requireSameAsPlain(t, file, plain)
	base, err := os.ReadFile(file)
	require.NoError(t, err)
	require.True(t, bytes.HasPrefix(base, []byte("kestrel-backup F")), "older commands would restore it without its changes")
	next.Expect(0, "enforces", "admin", "quota", "*/other/", "--records", "5")
	next.Expect(0, "restored 10 records of 4 homes", restore...)
	// A follower that runs on adds to the file, which is still the same backup.
	before, err := os.Stat(changes)
	require.NoError(t, err)
	beside := follow()
	old.await("the file to grow", func() bool {
		now, err := os.Stat(changes)
		return err == nil && now.Size() > before.Size()+300
	})
	killAfter(beside)
	next.Expect(0, "restored 10 records of 4 homes", restore...)
	old.put(session, "later/new", []byte("after the restore"))
	killAfter(follow(), "after the restore")
	next.Expect(0, "from another moment of the backup: later", append(restore, "--dry-run")...)
	next.Expect(4, "from another moment of the backup: later", restore...)
	require.Equal(t, want, next.contents(""))
	next.Expect(4, "over quota", "hold", "later/tenant/x")
	next.Expect(4, "start a new backup", "backup", file, "--follow")
}

func requireSameAsPlain(t *testing.T, followed, plain string) {
	open := func(path string) *backupfile.File {
		file, err := backupfile.Open(path)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return file
	}
	labels := func(file *backupfile.File) map[string]string {
		all := map[string]string{}
		for _, home := range file.Summary.Homes {
			all[home.Name] = home.Region
		}
		require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
			for _, r := range page.Records {
				all[r.Key] = fmt.Sprintln(r.Version, r.Fence, r.Bundle, r.Pool, r.Origin, r.Lot)
			}
			return nil
		}))
		return all
	}
	merged, err := open(followed).Merge(followed+backupfile.ChangesSuffix, false)
	require.NoError(t, err)
	defer merged.Close()
	require.Equal(t, labels(open(plain)), labels(merged))
}

func TestAFeedIsToldOfARestoreUnderThePresentGeneration(t *testing.T) {
	t.Parallel()
	old, next, dir := start(t, 1), start(t, 1), t.TempDir()
	file, cursor := filepath.Join(dir, "backup"), filepath.Join(dir, "cursor")
	old.Expect(0, "is in", "admin", "add-home", "later", "r0")
	old.put(old.session(client.Controller{Name: "owner"}), "later/key", []byte("saved"))
	old.Expect(0, "saved", "backup", file)
	next.Expect(0, "restored", "restore", file, "--generation", "1", "--home", "r0-s0")
	next.Expect(0, "is in", "admin", "add-home", "later", "r0")
	next.Expect(0, "behind=0", "feed", "later/", "--cursor", cursor, "--once")
	next.Expect(0, "restored", "restore", file, "--generation", "1", "--home", "later")
	next.Expect(4, "no longer kept", "feed", "later/", "--cursor", cursor, "--once")
}

func TestAHomeWithoutARegionNeedsOneNamed(t *testing.T) {
	t.Parallel()
	file := save(t, &kestrelv1.BackupSummary{Homes: []*kestrelv1.BackupHome{{Name: "later"}}}, &kestrelv1.BackupPage{Home: "later"})
	start(t, 1, 1, 1).Expect(2, "does not say which region home later was in", "restore", file, "--generation", "1", "--dry-run")
}

func TestAFollowedBackupTakesUpAHomeThatWasClosedAtItsStart(t *testing.T) {
	t.Parallel()
	o := start(t, 1)
	lost := &kestrelv1.BackupSummary{Homes: []*kestrelv1.BackupHome{{Name: "lost", Region: "r0", Lost: true}}}
	o.Expect(0, "Closed until", "restore", save(t, lost, &kestrelv1.BackupPage{Home: "lost"}), "--generation", "1")
	o.Expect(0, "saved", "backup", filepath.Join(t.TempDir(), "plain"))
	file := filepath.Join(t.TempDir(), "followed")
	follower := o.Command("backup", file, "--follow")
	require.NoError(t, follower.Start())
	o.await("the backup", func() bool {
		_, err := os.Stat(file)
		return err == nil
	})
	o.Expect(0, "", "admin", "open-home", "lost")
	o.put(o.session(client.Controller{Name: "owner"}), "lost/key", []byte("once it is open"))
	o.await("the write to be saved", func() bool {
		saved, _ := os.ReadFile(file + backupfile.ChangesSuffix)
		return bytes.Contains(saved, []byte("once it is open"))
	})
	require.NoError(t, follower.Process.Kill())
	require.ErrorContains(t, follower.Wait(), "killed")
	next := start(t, 1)
	next.Expect(0, "restored 1 record", "restore", file, "--generation", "2")
	next.Expect(0, "once it is open", "get", "lost/key")
}

func TestARestoreResumesOnceItsFollowerHasSavedFencesOfItsGeneration(t *testing.T) {
	t.Parallel()
	o, file := start(t, 1), filepath.Join(t.TempDir(), "followed")
	o.Expect(0, "is in", "admin", "add-home", "empty", "r0")
	follower := o.Command("backup", file, "--follow")
	require.NoError(t, follower.Start())
	o.await("the backup", func() bool {
		_, err := os.Stat(file)
		return err == nil
	})
	restore := []string{"restore", file, "--generation", "1", "--home", "empty"}
	o.Expect(5, "not done yet", append(restore, "--wait", "1ms")...)
	lease := o.put(o.session(client.Controller{Name: "owner"}), "r0-s0/key", []byte("meanwhile"))
	require.Greater(t, lease.Fence(), client.Fence(1<<44))
	o.await("the write to be saved", func() bool {
		saved, _ := os.ReadFile(file + backupfile.ChangesSuffix)
		return bytes.Contains(saved, []byte("meanwhile"))
	})
	require.NoError(t, follower.Process.Kill())
	require.ErrorContains(t, follower.Wait(), "killed")
	o.Expect(0, "restored", restore...)
	start(t, 1).Expect(2, "the backup is of generation 1", append(restore, "--new-ledger", "--ledger", filepath.Join(t.TempDir(), "ledger"))...)
}
