package fence

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// encode gives the whole content of a key's file, starting with the format's version.
func encode(fence uint64) string {
	checked := fmt.Sprintf("v2 %d", fence)
	return fmt.Sprintf("%s %08x\n", checked, crc32.ChecksumIEEE([]byte(checked)))
}

// decode takes only what a release would have written. The first format had no checksum; a guard
// replaces such a file when it first uses it.
func decode(saved string) (fence uint64, whole bool) {
	_, err := fmt.Sscanf(saved, "v%d %d", new(int), &fence)
	return fence, err == nil && (saved == encode(fence) || saved == fmt.Sprintf("v1 %d\n", fence))
}

// Folder is a [Store] that keeps a small file for each key in an existing folder.
type Folder string

func (f Folder) path(key string) string {
	return filepath.Join(string(f), fmt.Sprintf("%x.fence", sha256.Sum256([]byte(key))))
}

// Load implements [Store]. A missing folder or a damaged file is an error, not a zero.
func (f Folder) Load(key string) (uint64, error) {
	saved, err := os.ReadFile(f.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(string(f))
		return 0, err
	}
	if err != nil {
		return 0, err
	}
	fence, whole := decode(string(saved))
	if !whole {
		return 0, fmt.Errorf("%s is damaged, or from a later release", f.path(key))
	}
	return fence, nil
}

// Save implements [Store].
func (f Folder) Save(key string, fence uint64) error {
	path := f.path(key)
	if err := os.WriteFile(path+".new", []byte(encode(fence)), 0o600); err != nil {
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
