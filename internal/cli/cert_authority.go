package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/config/provision"
	"example.com/kestrel/internal/net/pki"
)

func certAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "authority",
		Short: "Replace the cluster's authority in three steps, with no restart",
		Long: `Replace the cluster's authority: add, switch, retire. Each step changes only the fleet's
directory. Copy the files that it names everywhere before you take the next.`,
	}
	command.AddCommand(
		authorityStep("add", "Create the next authority, to be trusted beside the present one", addAuthority),
		authorityStep("switch", "Sign with the new authority, and issue the sites' certificates again", switchAuthority),
		authorityStep("retire", "Stop trusting the old authority", retireAuthority),
	)
	return command
}

// authorityStep prints what the operator must do once the step is taken.
func authorityStep(name, summary string, take func(provision.Dir) (next string, err error)) *cobra.Command {
	var dir provision.Dir
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			next, err := take(dir)
			if errors.Is(err, pki.ErrOutOfOrder) {
				return codedError{exitRefused, err}
			} else if err == nil {
				fmt.Fprintln(command.OutOrStdout(), next)
			}
			return err
		},
	}
	authorityFlag(command, &dir)
	return command
}

func addAuthority(dir provision.Dir) (string, error) {
	return fmt.Sprintf("Both authorities are in %s. Copy it to every site and every client, and then run\n"+
		"kestrel cert authority switch.", pki.FilesIn(dir.Authority()).CA), dir.AddAuthority()
}

func switchAuthority(dir provision.Dir) (string, error) {
	waiting, err := dir.SwitchAuthority()
	next := fmt.Sprintf("The new authority signs. Copy each site its directory from %s again.\n", dir.Site(""))
	if len(waiting) > 0 {
		next += fmt.Sprintf("Issue these again, and give them their files: %s.\n", strings.Join(waiting, ", "))
	}
	return next + "Then run kestrel cert authority retire.", err
}

func retireAuthority(dir provision.Dir) (string, error) {
	waiting, err := dir.RetireAuthority()
	if len(waiting) > 0 {
		return "", codedError{exitRefused, fmt.Errorf("nothing has changed, because these would be locked out; issue them again or revoke them: %s",
			strings.Join(waiting, ", "))}
	}
	return fmt.Sprintf("Only the new authority is in %s. Copy it to every site and every client:\n"+
		"each trusts the old one until then.", pki.FilesIn(dir.Authority()).CA), err
}
