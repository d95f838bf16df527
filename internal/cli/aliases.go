package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

// aliasTerms is what the flags say of a record's aliases.
type aliasTerms struct{ client.Aliases }

func aliasFlags(command *cobra.Command, removes bool) *aliasTerms {
	t, flags := &aliasTerms{}, command.Flags()
	flags.StringArrayVar(&t.Add, "alias", nil, "give the record this further `key`, by which resolve finds it; may be repeated")
	flags.Func("take", "give the record a free number of this `pool`, such as nyc/ip/1-254, unless it has one; may be repeated", t.addPool)
	if removes {
		flags.StringArrayVar(&t.Remove, "unalias", nil, "take this `alias` or number from the record; may be repeated")
	}
	return t
}

var poolPattern = regexp.MustCompile(`^(.+/)([0-9]+)-([0-9]+)$`)

func (t *aliasTerms) addPool(text string) error {
	parts := poolPattern.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("a pool is PREFIX/FIRST-LAST, such as nyc/ip/1-254")
	}
	first, firstErr := strconv.ParseUint(parts[2], 10, 53)
	last, lastErr := strconv.ParseUint(parts[3], 10, 53)
	if firstErr != nil || lastErr != nil {
		return errors.New("a pool's numbers are below 2^53")
	}
	t.Take = append(t.Take, client.Numbers{Prefix: parts[1], First: first, Last: last})
	return nil
}

func (t *aliasTerms) given() bool { return len(t.Add)+len(t.Remove)+len(t.Take) > 0 }

// putWithAliases reads the record afterwards, to name the numbers that it has got.
func (c *connection) putWithAliases(ctx context.Context, key string, value []byte, fence client.Fence, options []client.WriteOption) error {
	version, err := c.Put(ctx, key, value, fence, options...)
	if err != nil {
		return err
	}
	record, err := c.Get(ctx, key)
	if err != nil {
		// The exit code of that error would say that nothing was saved.
		return codedError{exitUnknown, fmt.Errorf("version %d is saved, but its aliases cannot be read: %w", version, err)}
	}
	object := map[string]any{"version": version, "aliases": append([]string{}, record.Aliases...)}
	return c.print(object, "version=%d aliases=%s", version, strings.Join(record.Aliases, ","))
}
