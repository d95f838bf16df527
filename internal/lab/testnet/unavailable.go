//go:build !linux

package testnet

import (
	"net/netip"
	"os/exec"
)

// Other systems have no network namespaces. New fails at its first step, and the rest of this
// file is there for the compiler.

type (
	namespace     struct{}
	routerProcess struct{}
)

func newNamespace(int, int) (*namespace, error)            { return nil, ErrUnavailable }
func (*namespace) enter() (func(), error)                  { return nil, ErrUnavailable }
func (*namespace) divert(_, _ netip.Prefix) error          { return ErrUnavailable }
func (*namespace) exempt(_, _ netip.Prefix) error          { return ErrUnavailable }
func (*namespace) separate(netip.Prefix) error             { return ErrUnavailable }
func (*namespace) clearRules() error                       { return ErrUnavailable }
func (*namespace) disableOffloads() error                  { return ErrUnavailable }
func (*namespace) dropped() (uint64, error)                { return 0, ErrUnavailable }
func (*namespace) limit(int, netip.Addr, Bandwidth) error  { return ErrUnavailable }
func (*namespace) congested() (uint64, error)              { return 0, ErrUnavailable }
func (*namespace) close()                                  {}
func startRouter([]*namespace) (*routerProcess, error)     { return nil, ErrUnavailable }
func (*routerProcess) exchange(*conditions) (Stats, error) { return Stats{}, ErrUnavailable }
func (*routerProcess) stop()                               {}
func queuesPerRegion(int) int                              { return 1 }
func dieWithParent(*exec.Cmd)                              {}
