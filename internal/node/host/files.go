package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/shared/durable"
)

const (
	// corruptSuffix names the files of a replica that were set aside, and discardSuffix those that
	// are being deleted.
	corruptSuffix = ".corrupt"
	discardSuffix = ".discard"
	// forkedSuffix names those of a replica that had applied other entries than its group, and oddSuffix those of one whose state differed.
	forkedSuffix = ".forked"
	oddSuffix    = ".odd"
)

func (h *Host) savedGroups() ([]group.ID, error) {
	entries, err := os.ReadDir(filepath.Join(h.DataDir, replicasDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var groups []group.ID
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			groups = append(groups, group.ID(id))
		} else if strings.HasSuffix(entry.Name(), discardSuffix) {
			if err := os.RemoveAll(filepath.Join(h.DataDir, replicasDir, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	return groups, nil
}

func (h *Host) replicaDir(id group.ID) string {
	return filepath.Join(h.DataDir, replicasDir, strconv.FormatUint(uint64(id), 10))
}

// rename takes a replica's files out of use in one step. It replaces nothing, and may be repeated if its sync fails.
func (h *Host) rename(id group.ID, path string) error {
	if err := store.RemoveMark(h.markFile(id)); err != nil {
		return err
	}
	if err := os.Rename(h.replicaDir(id), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

func (h *Host) renameWhenSpace(id group.ID, path string) error {
	return h.resources.disk.WhenSpace(func() error { return h.rename(id, path) })
}

// damagedCopy is where a replica's files lie that were set aside after so many others.
func (h *Host) damagedCopy(id group.ID, earlier int) string {
	if earlier == 0 {
		return h.replicaDir(id) + corruptSuffix
	}
	return fmt.Sprintf("%s.%d%s", h.replicaDir(id), earlier, corruptSuffix)
}

func (h *Host) damagedCopies(id group.ID) (count int) {
	for ; ; count++ {
		if _, err := os.Lstat(h.damagedCopy(id, count)); err != nil {
			return count
		}
	}
}

// setAside keeps damaged files beside all earlier ones, since any may be the last copy of some write.
func (h *Host) setAside(id group.ID) error {
	return h.rename(id, h.damagedCopy(id, h.damagedCopies(id)))
}

// pruneDamaged deletes all damaged copies but the first. The replica must have caught up with its group.
func (h *Host) pruneDamaged(id group.ID) (err error) {
	for last := h.damagedCopies(id) - 1; last > 0 && err == nil; last-- {
		err = os.RemoveAll(h.damagedCopy(id, last))
	}
	return err
}

func (h *Host) discard(id group.ID) error {
	doomed := h.replicaDir(id) + discardSuffix
	return errors.Join(os.RemoveAll(doomed), h.renameWhenSpace(id, doomed), os.RemoveAll(doomed))
}

// keepFiles moves a replica's files to a new folder at the top of the data directory, which only an operator deletes.
func (r *runner) keepFiles(suffix, why string) error {
	h := r.host
	var aside string
	err := h.resources.disk.WhenSpace(func() (err error) {
		aside, err = os.MkdirTemp(h.DataDir, keptPattern(r.id, suffix))
		return err
	})
	if err != nil {
		return err
	}
	r.log.Warn(why, "kept_in", aside)
	return errors.Join(os.Remove(aside), h.renameWhenSpace(r.id, aside))
}

func keptPattern(id group.ID, suffix string) string { return id.String() + "-*" + suffix }

func (r *runner) setAsideForked(odd bool) error {
	// The lost changes have revisions that the group will use again, and share their files with other groups'.
	r.host.history.archive.Clear()
	if odd {
		return r.keepFiles(oddSuffix, "this replica's state differed from that of most voters; it will catch up from its group instead")
	}
	return r.keepFiles(forkedSuffix, "the group has lost writes that this replica had applied; it will catch up from its group instead")
}

func (h *Host) keeps(id group.ID, suffix string) bool {
	kept, _ := fs.Glob(os.DirFS(h.DataDir), keptPattern(id, suffix)) // The pattern is well formed.
	return len(kept) > 0
}
