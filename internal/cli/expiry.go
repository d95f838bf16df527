package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
)

// expiryFlags adds those that set an expiry, and returns a function that reads them. It returns nil if neither was given.
func expiryFlags(command *cobra.Command) func() *client.Expiry {
	expiry, flags := &client.Expiry{}, command.Flags()
	flags.DurationVar(&expiry.Unowned, "expire-unowned", 0, "delete the record once it has had no owner for this long; 0 is never")
	flags.DurationVar(&expiry.Unwritten, "expire-unwritten", 0, "delete the record once it has had no write for this long; 0 is never")
	return func() *client.Expiry {
		if flags.Changed("expire-unowned") || flags.Changed("expire-unwritten") {
			return expiry
		}
		return nil
	}
}

type jsonExpiry struct {
	UnownedSeconds   int `json:"unowned_seconds"`
	UnwrittenSeconds int `json:"unwritten_seconds"`
}

// describeExpiry gives one as JSON, and as the end of a line of text.
func describeExpiry(expiry client.Expiry) (object jsonExpiry, text string) {
	if expiry.Unowned > 0 {
		text += fmt.Sprint(" expire-unowned=", expiry.Unowned)
	}
	if expiry.Unwritten > 0 {
		text += fmt.Sprint(" expire-unwritten=", expiry.Unwritten)
	}
	return jsonExpiry{int(expiry.Unowned.Seconds()), int(expiry.Unwritten.Seconds())}, text
}

// describeChange is describe for the record of a change, with the cause of a delete.
func describeChange(change client.Change) (jsonRecord, quoted) {
	object, line := describe(change.Record, change.Kind == client.Written)
	if object.Expired = change.Expired; change.Expired != "" {
		line.line += " expired=" + string(change.Expired)
	}
	return object, line
}
