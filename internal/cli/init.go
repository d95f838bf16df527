package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/config"
	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/placement"
)

func init() { commands = append(commands, initCommand) }

func fleetDirFlag(command *cobra.Command, dir *provision.Dir) {
	command.Flags().StringVar((*string)(dir), "dir", "fleet", "the `directory` that holds the fleet's authority and sites")
}

func initCommand() *cobra.Command {
	var (
		dir                provision.Dir
		options            provision.Options
		update, forRestore bool
	)
	command := &cobra.Command{
		Use:   "init TOPOLOGY",
		Short: "Turn a topology file into certificates and node configurations",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			fleet, err := topology.Load(args[0])
			if err != nil {
				return codedError{exitUsage, err}
			}
			if err := config.CheckPath(options.DataRoot); err != nil {
				return usagef("--data-root: %w", err)
			}
			if options.DataRoot, err = filepath.Abs(options.DataRoot); err != nil {
				return err
			}
			out := command.OutOrStdout()
			if update {
				added, err := dir.Update(fleet, options)
				if errors.Is(err, placement.ErrOneVoter) {
					return codedError{exitUsage, err}
				}
				if err == nil {
					fmt.Fprintf(out, "Updated the topology of %d sites. New sites: [%s]\n", fleet.SiteCount(), strings.Join(added, " "))
				}
				return err
			}
			if fleet.SiteCount() == 2 {
				return usagef("two sites would have one voter, whose loss loses every record: list one site, or three or more")
			}
			if forRestore {
				options.KeepsDataDirs = !command.Flags().Changed("data-root")
				return initForRestore(out, dir, fleet, options)
			}
			if err := dir.Init(fleet, options); errors.Is(err, fs.ErrExist) {
				return codedError{exitUsage, fmt.Errorf("%s already holds a cluster: --update adds sites to it, and --for-restore replaces it", dir)}
			} else if err != nil {
				return err
			}
			fmt.Fprintf(out, `Created cluster %s with %d sites in %d regions. %s
  %s: copy each to its site, then run 'kestrel format' once and 'kestrel node'
  %s: an operator's identity, for --identity
  %s: the certificate authority; keep it secret, and back it up
`, fleet.Cluster, fleet.SiteCount(), len(fleet.Regions), describeVoters(fleet), dir.Site("NAME"), dir.Operator(), dir.Authority())
			return nil
		},
	}
	fleetDirFlag(command, &dir)
	command.Flags().StringVar(&options.DataRoot, "data-root", "/var/lib/kestrel", "the `directory` on each site under which its node keeps data")
	command.Flags().BoolVar(&update, "update", false, "keep the existing cluster, and provision the topology's new sites")
	command.Flags().BoolVar(&forRestore, "for-restore", false, "replace the cluster with one to restore a backup into, and keep its authority if the directory has it")
	command.MarkFlagsMutuallyExclusive("update", "for-restore")
	return command
}

func describeVoters(fleet *topology.Topology) string {
	return fmt.Sprintf("Voters in each group, for the life of the cluster: %d.", placement.FoundingVoters(fleet))
}

func initForRestore(out io.Writer, dir provision.Dir, fleet *topology.Topology, options provision.Options) error {
	_, err := os.Stat(dir.Authority())
	newAuthority := errors.Is(err, fs.ErrNotExist)
	former, err := dir.InitForRestore(fleet, options)
	switch {
	case newAuthority && errors.Is(err, fs.ErrExist):
		return usagef("%s has sites but no authority: bring back %s, or choose an empty --dir", dir, dir.Authority())
	case errors.Is(err, fs.ErrNotExist):
		return usagef("--for-restore needs the old cluster's authority in %s: %w", dir.Authority(), err)
	case err != nil:
		return err
	case newAuthority:
		fmt.Fprintf(out, `Created cluster %s anew with %d sites in %d regions. %s
%s had no authority, so it has a NEW one: every client needs a new certificate, and the old nodes are not revoked.
  %s: copy each to its site, then run 'kestrel format' on an empty data directory, and 'kestrel node'
Every home is closed until 'kestrel restore' has filled it.
`, fleet.Cluster, fleet.SiteCount(), len(fleet.Regions), describeVoters(fleet), dir, dir.Site("NAME"))
		return nil
	}
	fmt.Fprintf(out, `Created cluster %s anew with %d sites in %d regions. %s
Clients keep their certificates; the old nodes' are revoked.
  %s: copy each to its site, then run 'kestrel format' on an empty data directory, and 'kestrel node'
  %s: the identity for a last backup of a former cluster, whose nodes the usual one now refuses
Every home is closed until 'kestrel restore' has filled it.
`, fleet.Cluster, fleet.SiteCount(), len(fleet.Regions), describeVoters(fleet), dir.Site("NAME"), strings.Join(former, " or "))
	return nil
}
