package kestreltest

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/client"
)

// Machine is where a controller runs: a client with an identity and a network of its own. A fault
// strikes all of its sessions and leases, and takes about a session's TTL to show.
type Machine struct {
	*client.Client
	cluster *Cluster
	network *network
}

// Machine connects a new one to a site. Its certificate is that of [Cluster.Identity].
func (c *Cluster) Machine(site string, prefixes ...string) *Machine {
	c.t.Helper()
	m := &Machine{cluster: c, network: newNetwork()}
	m.Client = c.dial(site, c.Identity(prefixes...), client.WithDialer(m.network.dial))
	// A client that closes waits for its last bytes to leave.
	c.t.Cleanup(func() { m.network.stall(0) })
	return m
}

// Doubt delays all that the cluster sends to the machine, and returns once the lease is in doubt.
// Renewals still arrive, so nobody else gets the record. Call resume within 10 s, before the client
// gives up its connection; it returns once the controller may act again.
func (m *Machine) Doubt(lease *client.Lease) (resume func()) {
	m.cluster.t.Helper()
	// The client counts its patience from the last answer on the connection. A refusal is one too.
	_, _ = m.Get(m.cluster.running, lease.Key())
	m.network.stall(incoming)
	m.awaitState(lease, client.ErrDoubt)
	return func() {
		m.cluster.t.Helper()
		m.network.stall(0)
		m.awaitState(lease, nil)
	}
}

// Lose cuts the machine off until the cluster has ended the lease, and returns once the machine has
// heard of that. Its sessions go on.
func (m *Machine) Lose(lease *client.Lease) {
	m.cluster.t.Helper()
	m.network.stall(incoming | outgoing)
	m.cluster.awaitRecord("the lease of "+lease.Key()+" to expire", lease.Key(), func(r client.Record) bool {
		return r.Owner == "" || r.Fence != lease.Fence()
	})
	m.network.stall(0)
	m.awaitState(lease, client.ErrLost)
}

// Crash ends the machine's sessions without a word to the cluster. Their records are inherited when
// the TTL runs out: see [Cluster.AwaitOwner].
func (m *Machine) Crash() { m.Close() }

func (m *Machine) awaitState(lease *client.Lease, want error) {
	m.cluster.t.Helper()
	m.cluster.await(fmt.Sprintf("the error of %s to be <%v>", lease.Key(), want), func(context.Context) error {
		state := lease.Err()
		if errors.Is(state, want) {
			return nil
		}
		if errors.Is(state, client.ErrLost) || errors.Is(state, client.ErrReleased) {
			m.cluster.must(fmt.Errorf("%s: %w", lease.Key(), state))
		}
		return fmt.Errorf("it is <%s>", fmt.Sprint(state))
	})
}
