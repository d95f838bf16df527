package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/shared/durable"
)

// While a cluster's files are being made, a folder says so, and holds the founding maps until every site has them. The same
// command can then finish the work after a kill or a full disk, and takes no finished cluster for its own.

func (d Dir) unfinished() string { return filepath.Join(string(d), "unfinished") }

func (d Dir) replacedFile() string { return filepath.Join(d.unfinished(), "replaces") }

// begin notes the ID of the cluster that the new one replaces, if any.
func (d Dir) begin(replaces string) error {
	if err := durable.MkdirAll(d.unfinished()); err != nil {
		return err
	}
	return durable.WriteFile(d.replacedFile(), []byte(replaces), 0o644)
}

// begun returns what begin has noted, unless that cluster is whole.
func (d Dir) begun() (replaces string, begun bool, _ error) {
	if _, err := os.Stat(d.founding()); !errors.Is(err, fs.ErrNotExist) {
		return "", false, err
	}
	noted, err := os.ReadFile(d.replacedFile())
	if errors.Is(err, fs.ErrNotExist) {
		return "", false, nil
	}
	return string(noted), true, err
}

// finish has the founding maps written, and gives them to the sites. They reach their own place last, and so show that the files are whole.
func (d Dir) finish(write func(path string) error) error {
	maps := filepath.Join(d.unfinished(), foundingFile)
	if err := write(maps); err != nil {
		return err
	}
	if err := d.share(maps); err != nil {
		return err
	}
	if err := link(maps, d.founding()); err != nil {
		return err
	}
	if err := os.RemoveAll(d.unfinished()); err != nil {
		return err
	}
	return durable.Sync(string(d))
}
