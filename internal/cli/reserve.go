package cli

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/reservation"
)

func init() { commands = append(commands, reserveCommand) }

func reserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reserve QUERY NAME=AMOUNT...",
		Short: "Reserve part of a matching host until stopped",
		Long: "Finds a host that matches and has so much left, and holds that part of it. Hosts offer themselves with the label\n" +
			"reserve_in=HOME and attributes NAME_capacity. A signal gives the part back; if the lease is lost, the exit code is 3.\n" +
			"With --pool the part stays booked if this command dies, and passes to a standby of that pool.",
		Example: "  kestrel reserve 'arch = arm64' cores=2 ram=4GiB --order-by cpu",
		Args:    cobra.MinimumNArgs(2),
	}
	var q client.Query
	controller := controllerFlags(command)
	flags := command.Flags()
	flags.StringVar(&q.OrderBy, "order-by", "", "choose among the hosts that are best by this `attribute`")
	flags.BoolVar(&q.Descending, "descending", false, "the largest values are best")
	flags.StringVar(&q.Near, "near", "", "choose among the hosts that are nearest to this `site`")
	return clientCommand(command, func(ctx context.Context, c *connection, args []string) error {
		q.Where = args[0]
		amounts := map[string]int64{}
		for _, pair := range args[1:] {
			name, text, _ := strings.Cut(pair, "=")
			amount, ok := quantity.Parse(text)
			if !ok || amount.Value < 1 || amount.Value > reservation.MaxAmount || amount.Value != math.Trunc(amount.Value) {
				return usagef("%q is not a name and a whole amount from 1 up, such as cores=2 or ram=4GiB", pair)
			}
			if unit := quantity.UnitOf(name + reservation.CapacitySuffix); unit == quantity.Bytes && amount.Unit == quantity.Percent {
				return usagef("%s is %s, but %s is %s", name, unit, text, amount.Unit)
			}
			if amounts[name] != 0 {
				return usagef("%s is given twice", name)
			}
			amounts[name] = int64(amount.Value)
		}
		spoolOutput(command)
		return c.reserve(ctx, *controller, q, amounts)
	})
}

func (c *connection) reserve(ctx context.Context, controller client.Controller, q client.Query, amounts map[string]int64) error {
	events := make(chan client.Event, eventBuffer)
	controller.Notify = func(event client.Event) { events <- event }
	bounded, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	session, err := c.Open(bounded, controller)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer func() { _ = closeSession(session, closeTime(session)) }()
	host, lease, err := session.Place(bounded, q, amounts, nil)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	object := map[string]any{"event": "reserved", "host": host.ID, "site": host.Site, "key": lease.Key(), "fence": lease.Fence()}
	_ = c.print(object, "reserved %s as %s fence=%d", host.ID, lease.Key(), lease.Fence())
	if err := flush(ctx, c.command.OutOrStdout()); err != nil && ctx.Err() == nil {
		return err
	}
	for {
		select {
		case event := <-events:
			if event.Lease != lease || event.Kind == client.Granted {
				continue
			}
			_ = c.printEvent(event.Kind, lease)
			if event.Kind == client.Lost || event.Kind == client.Released {
				return codedError{exitFenced, fmt.Errorf("the reservation of %q is lost", host.ID)}
			}
		case <-ctx.Done():
			farewell, cancel := context.WithTimeout(context.Background(), closeTime(session))
			// If this fails, the reservation ends with the session.
			_ = lease.Delete(farewell)
			cancel()
			return nil
		}
	}
}
