package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/pki"
)

func init() { commands = append(commands, certCommand) }

func certCommand() *cobra.Command {
	command := &cobra.Command{Use: "cert", Short: "Issue, list and revoke certificates, and replace their authority"}
	command.AddCommand(certIssueCommand(), certListCommand(), certRevokeCommand(), certAuthorityCommand())
	return command
}

// authorityFlag names the fleet's directory for a command that needs its authority.
func authorityFlag(command *cobra.Command, dir *provision.Dir) {
	fleetDirFlag(command, dir)
	command.PreRunE = func(*cobra.Command, []string) error {
		if _, err := os.Stat(dir.Authority()); errors.Is(err, fs.ErrNotExist) {
			return usagef("%s holds no authority: name the directory that kestrel init wrote with --dir", *dir)
		}
		return nil
	}
}

func certIssueCommand() *cobra.Command {
	var (
		dir      provision.Dir
		id       auth.Identity
		out      string
		hosts    []string
		dropped  []string
		lifetime time.Duration
	)
	command := &cobra.Command{
		Use:   "issue ROLE/NAME",
		Short: "Issue or rotate the certificate of a node, controller, agent, viewer or operator",
		Example: `  kestrel cert issue controller/billing --prefix nyc/ --prefix bos/ --out billing
  kestrel cert issue viewer/reports --read-prefix nyc/ --out reports
  kestrel cert issue agent/host-17 --out host-17
  kestrel cert issue node/nyc`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			role, name, _ := strings.Cut(args[0], "/")
			id.Role, id.Name = auth.Role(role), name
			if err := id.Validate(); err != nil {
				return usagef("%q: %w", args[0], err)
			}
			if err := errors.Join(checkPrefixes(id.Prefixes...), checkPrefixes(id.ReadPrefixes...)); err != nil {
				return err
			}
			switch {
			case lifetime <= 0:
				return usagef("--lifetime must be positive")
			case id.Role != auth.RoleNode && (out == "" || len(hosts)+len(dropped) > 0):
				return usagef("the certificate of a client needs --out and takes no --host or --drop-host")
			case out == "":
				out = dir.Site(id.Name)
			}
			if err := checkReplaceable(out, id); err != nil {
				return err
			}
			cert, err := dir.Issue(out, id, hosts, lifetime, dropped...)
			if errors.Is(err, pki.ErrCannotIssue) {
				return codedError{exitUsage, err}
			} else if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Issued %s to %s in %s, until %s.\n",
				pki.Serial(cert), id, out, cert.NotAfter.Format(time.RFC3339))
			if names := pki.HostsOf(cert); len(names) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Clients can reach the node as %s.\n", strings.Join(names, ", "))
			}
			return nil
		},
	}
	authorityFlag(command, &dir)
	flags := command.Flags()
	flags.StringVar(&out, "out", "", "the `directory` for the identity; for a node, its site's by default")
	flags.StringArrayVar(&id.Prefixes, "prefix", nil, "a key prefix that the controller may use, such as nyc/, subscribers. for a key space, or */radios/ in every home; repeat it for more")
	flags.StringArrayVar(&id.ReadPrefixes, "read-prefix", nil, "a key prefix that the controller or viewer may only read; repeat it for more")
	flags.StringArrayVar(&hosts, "host", nil, "a further name or address at which clients reach the node; later certificates keep it")
	flags.StringArrayVar(&dropped, "drop-host", nil, "a name or address of the node's present certificate that the new one leaves out")
	flags.DurationVar(&lifetime, "lifetime", pki.DefaultLifetime, "how long the certificate lasts, such as 2160h")
	return command
}

// checkReplaceable allows a rotation, but not the loss of somebody else's key.
func checkReplaceable(dir string, id auth.Identity) error {
	path := filepath.Join(dir, pki.CertFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	certs, err := pki.ReadCertificates(path)
	if err != nil {
		return err
	}
	if present, _ := pki.IdentityOf(certs[0]); present.String() != id.String() {
		return usagef("%s holds the key of another identity: choose another --out", dir)
	}
	return nil
}

func certListCommand() *cobra.Command {
	var (
		dir    provision.Dir
		asJSON bool
	)
	command := &cobra.Command{
		Use:   "list",
		Short: "List the certificates issued, the first to expire first",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, err := pki.OpenAuthority(dir.Authority())
			if err != nil {
				return err
			}
			issued, err := authority.List()
			if err != nil {
				return err
			}
			if asJSON {
				return printCertificates(command.OutOrStdout(), issued)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "SERIAL\tIDENTITY\tEXPIRES\tREVOKED\tPREFIXES\tREAD-ONLY")
			for _, cert := range issued {
				id, _ := pki.IdentityOf(cert.Certificate)
				fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%q\t%q\n",
					pki.Serial(cert.Certificate), id, cert.NotAfter.Format(time.DateOnly), cert.Revoked, id.Prefixes, id.ReadPrefixes)
			}
			return table.Flush()
		},
	}
	authorityFlag(command, &dir)
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object on each line")
	return command
}

func printCertificates(out io.Writer, issued []pki.Issued) error {
	for _, cert := range issued {
		id, _ := pki.IdentityOf(cert.Certificate)
		if err := json.NewEncoder(out).Encode(map[string]any{
			"serial": pki.Serial(cert.Certificate), "identity": id.String(), "expires": cert.NotAfter, "revoked": cert.Revoked,
			"prefixes": append([]string{}, id.Prefixes...), "read_prefixes": append([]string{}, id.ReadPrefixes...),
		}); err != nil {
			return err
		}
	}
	return nil
}

func certRevokeCommand() *cobra.Command {
	var dir provision.Dir
	command := &cobra.Command{
		Use:   "revoke SERIAL|ROLE/NAME",
		Short: "Revoke one certificate, or all that an identity has been issued",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			revoked, err := dir.Revoke(args[0])
			if errors.Is(err, provision.ErrNoMatch) {
				return codedError{exitNotFound, err}
			} else if err != nil {
				return err
			}
			for _, cert := range revoked {
				fmt.Fprintf(command.OutOrStdout(), "Revoked %s.\n", pki.Serial(cert))
			}
			fmt.Fprintf(command.OutOrStdout(), "Copy %s to any site, which passes it on within seconds, and, if that was a node's, to every client. Until then nothing changes.\n",
				pki.FilesIn(dir.Authority()).Revoked)
			return nil
		},
	}
	authorityFlag(command, &dir)
	return command
}
