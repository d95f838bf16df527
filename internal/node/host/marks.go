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
	"example.com/kestrel/internal/core/replica/lineage"
	"example.com/kestrel/internal/disk/store"
)

// markPlaceFile, among a replica's files, says in which boot it last started and where it then kept its mark.
const markPlaceFile = "mark-place"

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
	data, err := os.Stat(dataDir)
	// Before the node is formatted, the folder that will hold its data stands in.
	for errors.Is(err, os.ErrNotExist) && dataDir != filepath.Dir(dataDir) {
		dataDir = filepath.Dir(dataDir)
		data, err = os.Stat(dataDir)
	}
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

func (h *Host) markFile(id group.ID) string {
	dir := h.MarkDir
	if h.DurableMarkDir != "" {
		dir = filepath.Join(h.DurableMarkDir, h.ClusterID+"."+h.Site)
	}
	return filepath.Join(dir, strconv.FormatUint(uint64(id), 10))
}

// exposures is asked at every message, so it writes only when there is news. Proofs are counted first and read last.
// A replica that saw only the disk exposed would take its own proof to clear it.
func (h *Host) exposures(more lineage.Exposures) lineage.Exposures {
	if more != (lineage.Exposures{}) {
		h.exposedProofs.Add(more.Proofs)
		h.exposedDisks.Add(more.Disks)
	}
	disks := h.exposedDisks.Load()
	return lineage.Exposures{Disks: disks, Proofs: h.exposedProofs.Load()}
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
