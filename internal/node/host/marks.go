package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/store"
)

// markPlaceFile, among a replica's files, says in which boot it last started and where it then kept its mark.
const markPlaceFile = "mark-place"

// ownerDir, in a mark_dir, holds an empty file with the name of the node whose marks lie beside it.
const ownerDir = "owner"

// CheckMarks refuses a place for the marks from which they could go back with the data.
func CheckMarks(markDir, durableMarkDir, dataDir string) error {
	if durableMarkDir != "" {
		return CheckDurableMarks(durableMarkDir, dataDir)
	}
	marks := nearestFolder(markDir)
	if onDisk(marks) {
		return fmt.Errorf("mark_dir %s is not in memory: a restored volume would bring its old marks along and pass for current. Name a folder of a tmpfs, such as /dev/shm or /run", markDir)
	}
	data, _ := filepath.EvalSymlinks(dataDir) // Nothing is inside a folder that does not exist.
	if within, err := filepath.Rel(data, marks); err == nil && filepath.IsLocal(within) {
		return errors.New("mark_dir leads into data_dir: a restored disk would bring its old marks along and pass for current")
	}
	return nil
}

// nearestFolder follows links to a folder or, if it has yet to be made, to the one that will hold it.
func nearestFolder(dir string) string {
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if found, err := filepath.EvalSymlinks(dir); err == nil {
			return found
		}
	}
	return dir
}

// CheckDurableMarks refuses a folder for them that an image of the data's device would take along. So
// is the mount point of a device that is not mounted, as a rule, which is why the folder must exist.
func CheckDurableMarks(dir, dataDir string) error {
	if dir == "" {
		return nil
	}
	marks, err := os.Stat(dir)
	if err != nil {
		return fmt.Errorf("durable_mark_dir: %w: mount its device, and create the folder", err)
	}
	data, err := os.Stat(nearestFolder(dataDir))
	switch {
	case err != nil:
		return err
	case !marks.IsDir():
		return fmt.Errorf("durable_mark_dir: %s is not a folder", dir)
	case marks.Sys().(*syscall.Stat_t).Dev == data.Sys().(*syscall.Stat_t).Dev:
		return errors.New("durable_mark_dir is on the file system of data_dir: a restored disk would bring its old marks along and pass for current")
	}
	return nil
}

func (h *Host) markOwner() string { return h.ClusterID + "." + h.Site }

// ownerInMarks is empty for a folder that is named after the cluster and the site, as the default is. The marks that
// release 0.6.0 has left there name no owner, and are this node's all the same.
func (h *Host) ownerInMarks() string {
	if strings.HasSuffix(h.MarkDir, "-"+filepath.Join(h.ClusterID, h.Site)) {
		return ""
	}
	return h.markOwner()
}

// claimMarkDir returns a folder that no other node keeps marks in. The first to come has mark_dir itself, which is where
// release 0.6.0 looks. Any other has one of its own within that.
func claimMarkDir(dir, owner string) string {
	inner, claim := filepath.Join(dir, owner), filepath.Join(dir, ownerDir, owner)
	if datadir.MakePrivate(dir) != nil {
		// The store will keep no marks there, and says why.
		return dir
	}
	if _, err := os.Stat(inner); err == nil {
		return inner
	}
	if os.Mkdir(filepath.Dir(claim), 0o700) == nil {
		_ = os.WriteFile(claim, nil, 0o600) // Without it the inner folder serves.
	}
	if _, err := os.Stat(claim); err != nil {
		return inner
	}
	return dir
}

func (h *Host) markFile(id group.ID) string {
	dir := h.MarkDir
	if h.DurableMarkDir != "" {
		dir = filepath.Join(h.DurableMarkDir, h.markOwner())
	}
	return filepath.Join(dir, strconv.FormatUint(uint64(id), 10))
}

// noteMarkPlace finds out whether the replica's marks go with its process. That shows in a start without proof, in
// the boot of the last start, and with another file system in the mark's place.
func (r *runner) noteMarkPlace(disk *store.Store) {
	path := filepath.Join(r.host.replicaDir(r.id), markPlaceFile)
	// The file only serves a warning, so the replica does without it.
	last, _ := os.ReadFile(path)
	lastBoot, lastPlace, _ := strings.Cut(string(last), " ")
	boot, place := disk.MarkPlace()
	_ = os.WriteFile(path, []byte(boot+" "+place), 0o600)

	moved := place != lastPlace && place != "" && lastPlace != ""
	if r.markVanished = moved && boot == lastBoot && !disk.Proven(); r.markVanished {
		r.log.Warn("the mark has vanished without a reboot; put mark_dir in a folder that outlives the container", "mark_dir", r.host.MarkDir)
	}
}
