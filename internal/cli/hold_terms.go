package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

// holdTerms is how hold comes by its lease.
type holdTerms struct {
	command                 *cobra.Command
	wait, ifExists, request bool
	bundle, value           string
	expiry                  func() *client.Expiry
	aliases                 *aliasTerms
}

func holdFlags(command *cobra.Command) *holdTerms {
	t, flags := &holdTerms{command: command}, command.Flags()
	flags.BoolVar(&t.wait, "wait", false, "if the record is held, queue for it without a time limit")
	flags.BoolVar(&t.ifExists, "if-exists", false, "exit with 6 rather than create the record")
	flags.BoolVar(&t.request, "request", false, "recall the record, with its bundle, from an owner in the same --pool")
	flags.StringVar(&t.value, "create", "", "create the record with this `value`, and exit with 4 if it exists")
	flags.StringVar(&t.bundle, "bundle", "", "a label; records of a home that share it move as one")
	t.expiry, t.aliases = expiryFlags(command), aliasFlags(command, false)
	command.MarkFlagsMutuallyExclusive("create", "wait")
	command.MarkFlagsMutuallyExclusive("create", "if-exists")
	command.MarkFlagsMutuallyExclusive("request", "create")
	command.MarkFlagsMutuallyExclusive("request", "bundle")
	return t
}

// take waits in a queue for as long as ctx lasts, and for anything else within the bound.
func (t *holdTerms) take(ctx, bounded context.Context, session *client.Session, key string) (*client.Lease, error) {
	options := []client.AcquireOption{client.InBundle(t.bundle)}
	if t.ifExists {
		options = append(options, client.IfExists())
	}
	if expiry := t.expiry(); expiry != nil {
		if !t.command.Flags().Changed("create") {
			return nil, usagef("an expiry is set with a value: add --create, or use put")
		}
		options = append(options, client.Expiring(*expiry))
	}
	if t.aliases.given() {
		if !t.command.Flags().Changed("create") {
			return nil, usagef("aliases and numbers come with a value: add --create, or use put")
		}
		options = append(options, client.Aliased(t.aliases.Aliases))
	}
	switch {
	case t.command.Flags().Changed("create"):
		return session.Create(bounded, key, []byte(t.value), options...)
	case t.request:
		return session.Request(ctx, key)
	case t.wait:
		return session.Acquire(ctx, key, options...)
	}
	return session.TryAcquire(bounded, key, options...)
}
