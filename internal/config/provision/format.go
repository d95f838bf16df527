package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/disk/datadir"
	"example.com/kestrel/internal/disk/mapfile"
	"example.com/kestrel/internal/shared/durable"
)

// ErrNoRecord says that a site's folder cannot keep the record of its format.
var ErrNoRecord = errors.New("cannot record that the site has been formatted")

// formatRecord is the file that outlives a site's disk, and says for which cluster the site has been formatted.
func formatRecord(cfg *config.Config) string {
	return filepath.Join(filepath.Dir(cfg.Founding), cfg.Site+".formatted")
}

// Format lets a site's empty data directory take part in founding its cluster, once. If the site's files show that the
// cluster may have run, it says how, and the node will only join. Anew is an operator's word that they are wrong.
func Format(cfg *config.Config, anew bool) (joinsBecause string, err error) {
	if joinsBecause, err = cannotFound(cfg); err != nil {
		return "", err
	}
	if joinsBecause != "" && anew {
		return "", fmt.Errorf("site %s cannot found a cluster, since %s: run kestrel init", cfg.Site, joinsBecause)
	}
	if joinsBecause == "" && !anew {
		if joinsBecause, err = mayHaveRun(cfg); err != nil {
			return "", err
		}
	}
	if joinsBecause != "" {
		return joinsBecause, datadir.CheckEmpty(cfg.DataDir)
	}
	switch err := FormatFounder(cfg); {
	case !errors.Is(err, ErrNoRecord):
		return "", err
	case anew:
		return "", nil
	default:
		return "", errors.Join(err, datadir.Unformat(cfg.DataDir))
	}
}

// FormatFounder formats a site whatever its files show. After ErrNoRecord the directory is formatted all the same.
func FormatFounder(cfg *config.Config) error {
	if err := datadir.Format(cfg.DataDir); err != nil {
		return err
	}
	if err := durable.WriteFile(formatRecord(cfg), []byte(cfg.ClusterID+"\n"), 0o644); err != nil {
		return fmt.Errorf("%w: %w", ErrNoRecord, err)
	}
	return nil
}

func cannotFound(cfg *config.Config) (because string, err error) {
	if cfg.Founding == "" {
		return "it was added to a cluster that existed", nil
	}
	founding, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	if err == nil && !directory.CanFound(founding) {
		because = "its files are from a release before 0.6.0"
	}
	return because, err
}

func mayHaveRun(cfg *config.Config) (because string, err error) {
	record, err := os.ReadFile(formatRecord(cfg))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if strings.TrimSpace(string(record)) == cfg.ClusterID {
		return "it has been formatted for this cluster before", nil
	}
	fleet, _, err := cfg.LoadTopology()
	if err != nil {
		return "", err
	}
	founding, _, err := mapfile.Read(cfg.Founding, cfg.ClusterID)
	if err != nil {
		return "", err
	}
	first := directory.Atlas(founding).Topology(fleet)
	for site := range fleet.Sites() {
		if first.RegionOf(site.Name) == "" {
			return "site " + site.Name + " has been added to its topology since init", nil
		}
	}
	return "", nil
}
