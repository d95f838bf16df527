package fence

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// savedFormat is the whole content of a key's file, starting with the format's version.
const savedFormat = "v1 %d\n"

// Folder is a [Store] that keeps a small file for each key in an existing folder.
type Folder string

func (f Folder) path(key string) string {
	return filepath.Join(string(f), fmt.Sprintf("%x.fence", sha256.Sum256([]byte(key))))
}

// Load implements [Store]. A missing folder or a damaged file is an error, not a zero.
func (f Folder) Load(key string) (fence uint64, err error) {
	saved, err := os.ReadFile(f.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
		return 0, err
	}
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(saved), savedFormat, &fence); err != nil {
		return 0, fmt.Errorf("%s: %w", f.path(key), err)
	}
	return fence, nil
}

// Save implements [Store].
func (f Folder) Save(key string, fence uint64) error {
	path := f.path(key)
	if err := os.WriteFile(path+".new", fmt.Appendf(nil, savedFormat, fence), 0o600); err != nil {
		return err
	}
	if err := syncPath(path + ".new"); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncPath(string(f))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
