package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/lab/launch"
)

func init() { commands = append(commands, devCommand) }

const (
	maxDevSites     = 3000
	devReadyTimeout = 3 * time.Minute
)

func devCommand() *cobra.Command {
	var (
		regions, sites int
		spec           launch.Spec
		settings       topology.Settings
		realms         []string
	)
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process for each site",
		Long: `Run a local cluster on loopback until interrupted. Its clients need no credentials.
Once it serves, DIR/cluster.json lists its nodes. A node that exits is not restarted.
Run again with the same directory, it restarts the same cluster with its data.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if regions < 1 || regions > topology.MaxRegions || sites < 1 || sites > maxDevSites/regions {
				return codedError{exitUsage, fmt.Errorf("a dev cluster has 1 to %d regions and 1 to %d sites in all", topology.MaxRegions, maxDevSites)}
			}
			if err := settings.CheckSpread(); err != nil {
				return codedError{exitUsage, err}
			}
			if spec.Realms, err = devRealms(realms, regions); err != nil {
				return err
			}
			spec.Customize = func(fleet *topology.Topology) { fleet.Settings.VoterSpread = settings.VoterSpread }
			spec.Sites = slices.Repeat([]int{sites}, regions)
			open := launch.Create
			if launch.Exists(spec.Dir) {
				open = launch.Open
			}
			cluster, err := open(spec)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, cluster.Close()) }()
			hasRegions, hasSites := len(cluster.Topology.Regions), len(cluster.Topology.Regions[0].Sites)
			if flags := command.Flags(); flags.Changed("regions") && regions != hasRegions || flags.Changed("sites") && sites != hasSites {
				return codedError{exitUsage, fmt.Errorf("%s holds a cluster of %d regions with %d sites each: choose another --dir", spec.Dir, hasRegions, hasSites)}
			}
			spoolOutput(command)
			return runDev(command.Context(), cluster, spec.Dir, command.OutOrStdout())
		},
	}
	command.Flags().IntVar(&regions, "regions", 3, "the number of regions")
	command.Flags().IntVar(&sites, "sites", 3, "the number of sites in each region")
	command.Flags().StringVar(&spec.Dir, "dir", "kestrel-dev", "the `directory` for configuration, data and logs")
	command.Flags().StringVar(&settings.VoterSpread, "voter-spread", "", "a new cluster's voters in each region, such as 2-2-1 (default: 2-2-2 where that fits)")
	command.Flags().StringSliceVar(&realms, "realms", nil, "the `realms` of a new cluster's first regions, such as eu,eu,eu,us")
	command.Flags().BoolVar(&spec.ClientTLS, "tls", false, "make a new cluster's clients present certificates, as in production")
	return command
}

func runDev(ctx context.Context, cluster *launch.Cluster, dir string, out io.Writer) error {
	// Scripts take the file to mean that the cluster serves, so none may be left from an earlier run.
	listing := filepath.Join(dir, "cluster.json")
	os.Remove(listing)
	defer os.Remove(listing)
	if err := cluster.Start(); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, devReadyTimeout)
	defer cancel()
	if err := cluster.WaitReady(starting); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := writeListing(listing, cluster); err != nil {
		return err
	}
	first := cluster.Sites[0]
	fmt.Fprintf(out, "Ready: %d sites in %d regions, listed in %s. Ctrl-C stops them.\n  Site %s: --addr %s, %s\n",
		len(cluster.Sites), len(cluster.Topology.Regions), listing, first.Name, first.Addr, first.HTTP)
	if cluster.TLS != nil {
		fmt.Fprintf(out, "  Operator: --identity %s\n", cluster.Files.Operator())
	}
	<-ctx.Done()
	return nil
}

func writeListing(path string, cluster *launch.Cluster) error {
	type site struct {
		Name    string   `json:"name"`
		Region  string   `json:"region"`
		PID     int      `json:"pid"`
		Addr    string   `json:"addr"`
		HTTP    string   `json:"http"`
		DataDir string   `json:"data_dir"`
		Argv    []string `json:"argv"`
		Log     string   `json:"log"`
	}
	var sites []site
	for _, s := range cluster.Sites {
		sites = append(sites, site{s.Name, s.Region, s.PID(), s.Addr, s.HTTP, s.DataDir, s.Argv, s.LogFile})
	}
	data, err := json.MarshalIndent(map[string]any{"sites": sites}, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}
