package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/durable"
)

func inode(path string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Lstat(path, &stat)
	return stat.Ino
}

func entries(dir string) map[string]uint64 {
	inodes := map[string]uint64{}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		inodes[file.Name()] = inode(filepath.Join(dir, file.Name()))
	}
	return inodes
}

func TestEveryDirectoryIsSyncedAfterItsLastChange(t *testing.T) {
	var mu sync.Mutex
	synced := map[uint64]map[string]uint64{}
	observe := func(path string) {
		mu.Lock()
		defer mu.Unlock()
		synced[inode(path)] = entries(path)
	}
	durable.Observer.Store(&observe)
	defer durable.Observer.Store(nil)

	root := t.TempDir()
	check := func(command string, err error) {
		require.NoError(t, err, command)
		require.NoError(t, filepath.WalkDir(root, func(path string, file fs.DirEntry, err error) error {
			if err == nil && file.IsDir() && len(entries(path)) > 0 {
				require.Equal(t, entries(path), synced[inode(path)], "%s after %s", path, command)
			}
			return err
		}))
	}
	dir, options := Dir(filepath.Join(root, "new", "fleet")), Options{DataRoot: "/data"}
	check("init", dir.Init(topologytest.Reference(1, 3), options))
	_, err := dir.Update(topologytest.Reference(1, 4), options)
	check("init --update", err)
	_, err = dir.Issue(filepath.Join(root, "identities", "ann"), auth.Identity{Role: auth.RoleOperator, Name: "ann"}, nil, time.Hour)
	check("cert issue", err)
	_, err = dir.Revoke("operator/ann")
	check("cert revoke", err)
	check("cert authority add", dir.AddAuthority())
	_, err = dir.SwitchAuthority()
	check("cert authority switch", err)
	_, err = dir.RetireAuthority()
	check("cert authority retire", err)
	_, err = dir.InitForRestore(topologytest.Reference(1, 2), options)
	check("init --for-restore", err)
	check("format", datadir.Format(filepath.Join(root, "data", "r0-s0")))
}
