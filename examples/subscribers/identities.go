package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"example.com/kestrel/client"
)

// A subscriber is also found by the phone number in its profile, and by the address of its session. Both are aliases, so
// no two subscribers have the same, and an address is free again however its session ends.

// addresses has those of 100.64.0.0/10, as numbers.
var addresses = client.Numbers{Prefix: subscribers.Key("addresses") + "/", First: 0x6440_0001, Last: 0x647f_fffe}

func phoneAlias(phone string) string { return subscribers.Key("phone-" + phone) }

// aliases gives a profile's record its phone number in place of the aliases that it has.
func (p Profile) aliases(had []string) (change client.Aliases) {
	if p.Phone != "" {
		change.Add = []string{phoneAlias(p.Phone)}
	}
	change.Remove = slices.DeleteFunc(slices.Clone(had), func(alias string) bool { return slices.Contains(change.Add, alias) })
	return change
}

// addressOf is that of a session's lease. One that an earlier version of this program has started has none.
func addressOf(lease *client.Lease) netip.Addr {
	number, found := lease.Number(addresses)
	if !found {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(number))))
}

// Identify names the subscriber who has a phone number or an address.
func (c *Controller) Identify(ctx context.Context, identity string) (ID, error) {
	alias := phoneAlias(identity)
	if address, err := netip.ParseAddr(identity); err == nil && address.Is4() {
		alias = addresses.Alias(uint64(binary.BigEndian.Uint32(address.AsSlice())))
	}
	record, err := c.kestrel.Resolve(ctx, alias)
	if err != nil {
		return "", err
	}
	return ID(strings.Split(record.Key, "/")[1]), nil
}

func (c *Controller) identify(w http.ResponseWriter, r *http.Request) {
	id, err := c.Identify(r.Context(), r.PathValue("identity"))
	if err != nil {
		fail(w, err)
		return
	}
	fmt.Fprintln(w, id)
}
